package org.chainmail.page;

import java.util.Comparator;
import java.util.List;
import org.chainmail.client.Summary;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** The records keeper's calls. */
record RecordRoutes(Session session, People people, Titles titles) {
  private static final int MOST_FOUND = 50;
  private static final int MEMBERS_NAMED = 4;

  void addTo(Routes routes) {
    routes.add("GET records", this::find);
    routes.post("hold", this::hold);
    routes.get("extract", this::extract);
  }

  private void find(Call call) {
    Request asked = call.request();
    session
        .device()
        .findRecords(
            asked.text("text"),
            asked.optionalText("person").map(UserId::new),
            call.patiently(
                found ->
                    call.answer(
                        new Shown.Findings(
                            found.all().stream()
                                .sorted(Comparator.comparing(Summary::title))
                                .limit(MOST_FOUND)
                                .map(this::view)
                                .toList(),
                            Math.max(0, found.all().size() - MOST_FOUND)))));
  }

  private Shown.Kept view(Summary summary) {
    List<UserId> members =
        summary.members().keySet().stream().filter(user -> !summary.isOnlyKeeper(user)).toList();
    return new Shown.Kept(
        summary.id().toString(),
        titles.of(summary),
        people.of(members.subList(0, Math.min(members.size(), MEMBERS_NAMED))),
        members.size(),
        summary.charter().held());
  }

  private void hold(ConversationCore conversation, Call call) {
    session.requireOnline();
    conversation.change(
        new Control.Hold(call.request().json().flag("held")),
        session.device().newSendId(),
        call.untilSaved(_ -> call.done()));
  }

  private void extract(ConversationCore conversation, Call call) {
    session.requireOnline();
    CheckRoutes.stream(
        conversation.extract(call.request().number("from"), call.request().number("until")), call);
  }
}
