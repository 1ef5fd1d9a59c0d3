package org.chainmail.page;

import java.util.LinkedHashMap;
import java.util.Map;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.people.Reached;
import org.chainmail.client.people.TeamCall;
import org.chainmail.client.text.Legible;
import org.chainmail.device.Attention;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.UserId;

/** Reaching people, and being left in peace. */
record PagerRoutes(Session session, Readings readings, Citing citing, People people) {
  void addTo(Routes routes) {
    routes.post("mute", this::mute);
    routes.get("reached", this::reached);
    routes.add("POST off-duty", this::goOffDuty);
    routes.add("POST absences", this::absences);
    routes.add("POST in-use", this::setInUse);
    routes.add("POST team-calls", this::callTeam);
    routes.add("GET team-calls", this::teamCalls);
  }

  private void mute(ConversationCore conversation, Call call) {
    session.requireOnline();
    attention()
        .setMuted(
            conversation.id(), call.request().json().flag("muted"), call.then(_ -> call.done()));
  }

  private void goOffDuty(Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    attention()
        .goOffDuty(
            asked.number("until"),
            asked.optionalText("cover").map(UserId::new),
            call.then(_ -> call.done()));
  }

  private void absences(Call call) {
    session.requireOnline();
    attention()
        .absences(
            call.request().json().texts("users").stream().map(UserId::new).toList(),
            call.then(found -> call.answer(found.stream().map(People::view).toList())));
  }

  private void setInUse(Call call) {
    attention().setInUse(call.request().json().flag("inUse"));
    call.done();
  }

  private Attention attention() {
    return session.device().attention();
  }

  private void reached(ConversationCore part, Call call) {
    session.requireOnline();
    citing.withMessage(
        part,
        call.request().number("index"),
        call,
        urgent ->
            session
                .device()
                .reaching()
                .of(
                    urgent,
                    readings
                        .of(part.id())
                        .annotationsSince(urgent.index(), Routes.summaryOf(part))
                        .callOf(urgent),
                    call.then(all -> call.answer(all.stream().map(this::view).toList()))));
  }

  private void callTeam(Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    Map<UserId, String> roles = new LinkedHashMap<>();
    asked.objects("roles").forEach(it -> roles.put(new UserId(it.text("id")), it.text("name")));
    session
        .device()
        .teamCalls()
        .start(SendId.parse(asked.text("id")), roles, Content.of(asked.text("text")));
    call.done();
  }

  private void teamCalls(Call call) {
    call.answer(session.device().teamCalls().recent().stream().map(this::view).toList());
  }

  private Shown.Reach view(Reached reached) {
    return new Shown.Reach(
        people.of(reached.user()), Shown.word(reached.stage()), reached.describe());
  }

  private Shown.TeamCall view(TeamCall team) {
    return new Shown.TeamCall(
        team.id().toString(),
        team.text(),
        team.atMillis(),
        team.legs().stream().map(this::view).toList());
  }

  private Shown.Leg view(TeamCall.Leg leg) {
    return new Shown.Leg(
        Legible.line(leg.name()),
        leg.call().map(it -> it.conversation().toString()).orElse(null),
        leg.call().map(Message::index).orElse(0L),
        leg.call().flatMap(Message::content).map(Excerpt::wordsOf).orElse(""),
        people.of(leg.called()),
        people.of(leg.coming()),
        leg.failure().map(Legible::line).orElse(null),
        people.of(leg.unwoken()),
        leg.isWithdrawn());
  }
}
