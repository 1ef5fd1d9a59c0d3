package org.chainmail.page;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.people.Board;
import org.chainmail.client.text.Legible;
import org.chainmail.device.Boards;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.ConversationId;

/** Posting notices, counting their answers, and acknowledging them. */
record BoardRoutes(Session session, Consumer<ConversationId> onChanged) {
  private static final int NOTICES_SHOWN = 5;
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  void addTo(Routes routes) {
    routes.add("GET boards", this::list);
    routes.add("POST notices", this::postOnceCaughtUp);
    routes.add("POST notice-count", this::count);
    routes.post("acknowledge-notices", this::acknowledge);
  }

  private void list(Call call) {
    call.answer(
        boards().own().entrySet().stream().map(it -> view(it.getKey(), it.getValue())).toList());
  }

  private Shown.Board view(Board board, List<Summary> channels) {
    return new Shown.Board(
        Legible.line(board.audience()),
        channels.getFirst().id().toString(),
        channels.stream().mapToInt(it -> Boards.readersOf(it).size()).sum(),
        boards().recent(board).stream().limit(NOTICES_SHOWN).map(BoardRoutes::view).toList());
  }

  private static Shown.Posted view(Message notice) {
    return new Shown.Posted(
        notice.content().flatMap(Boards::idIn).orElseThrow().toString(),
        Excerpt.of(notice),
        notice.atMillis());
  }

  /** Only a device that has caught up knows every channel. */
  private void postOnceCaughtUp(Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    session
        .device()
        .catchUp(
            call.then(_ -> awaitReceipts(asked, post(asked), call, call.whenSaved(call::answer))));
  }

  private List<SendId> post(Fields asked) {
    return boards().post(boardIn(asked), SendId.parse(asked.text("id")), asked.text("text"));
  }

  private void awaitReceipts(Fields asked, List<SendId> sends, Call call, Callback<Boolean> saved) {
    List<Outcome> outcomes =
        sends.stream().map(it -> session.device().outcome(it).orElse(Outcome.PENDING)).toList();
    if (outcomes.contains(new Outcome.Refused(Refusal.POSTED_ALREADY))) {
      // A repeat leaves those channels out.
      call.after(LOOK_AGAIN, () -> awaitReceipts(asked, post(asked), call, saved));
      return;
    }
    for (Outcome outcome : outcomes) {
      if (outcome instanceof Outcome.Refused(Refusal why)) {
        throw Problem.unavailable(
            "It has not reached everyone. %s Posting it again reaches only the rest."
                .formatted(Outboxes.inPlainWords(why)));
      }
    }
    if (outcomes.stream().allMatch(it -> it instanceof Outcome.Saved)) {
      saved.accept(true);
    } else {
      call.after(LOOK_AGAIN, () -> awaitReceipts(asked, sends, call, saved));
    }
  }

  private void count(Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    boards()
        .count(
            boardIn(asked),
            SendId.parse(asked.text("id")),
            call.patiently(
                it ->
                    call.answer(
                        new Shown.NoticeCount(
                            it.readers(), it.unsent(), it.read(), it.acknowledged()))));
  }

  private void acknowledge(ConversationCore part, Call call) {
    session.requireOnline();
    boards()
        .acknowledge(
            part.id(),
            call.request().json().number("through"),
            call.then(
                _ -> {
                  onChanged.accept(part.id());
                  call.done();
                }));
  }

  private Board boardIn(Fields asked) {
    Summary channel =
        Routes.summaryOf(
            session.device().conversation(ConversationId.parse(asked.text("channel"))));
    return Board.inTitle(channel.title())
        .orElseThrow(() -> Problem.notFound("That is no audience for notices."));
  }

  private Boards boards() {
    return session.device().boards();
  }
}
