package org.chainmail.page;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.Consumer;
import org.chainmail.client.Alarm;
import org.chainmail.client.Status;
import org.chainmail.client.heads.Compared;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.content.Parts;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.Obstacle;

/** Checking a conversation with colleagues, acting on an alarm, and exporting. */
record CheckRoutes(Session session, Updates updates, People people) {
  void addTo(Routes routes) {
    routes.get("code", this::code);
    routes.post(
        "compare",
        (conversation, call) -> compare(conversation, call.request().json().text("code"), call));
    routes.post("compare-photo", this::comparePhoto);
    routes.get("transcript", this::transcript);
    routes.get("record", this::record);
    routes.get("evidence", this::evidence);
    routes.get("report", this::report);
    routes.post("continue", this::continueInSuccessor);
    routes.post("retire", this::retire);
    routes.post("clear-alarm", this::clearAlarm);
  }

  private void code(ConversationCore conversation, Call call) {
    draw(session.device().heads().code(conversation.id()), call, call::answer);
  }

  private void comparePhoto(ConversationCore conversation, Call call) {
    byte[] photo = call.request().bytes(Request.MOST_BYTES);
    session.host().readQr(photo, call.patiently(code -> compare(conversation, code, call)));
  }

  private void compare(ConversationCore conversation, String text, Call call) {
    if (!conversation.history().parts().contains(HeadCode.parse(text).conversation())) {
      throw Problem.badRequest("That code is for another conversation.");
    }
    Consumer<Compared> answer =
        compared ->
            draw(compared.reply().text(), call, reply -> call.answer(view(compared, reply)));
    session.device().heads().paste(text, call.then(answer));
  }

  private Shown.Comparison view(Compared compared, Shown.Code reply) {
    Shown.Person colleague = people.of(compared.with());
    String name = colleague.name();
    return new Shown.Comparison(
        compared.verdictName(),
        compared.verdict() instanceof Comparison.Agreed(Head through) ? through.index() : 0,
        reply,
        compared.finished(),
        colleague,
        compared.relation().name().toLowerCase(Locale.ROOT),
        toneOf(compared),
        compared.headline(name),
        compared.advice(name));
  }

  private static String toneOf(Compared compared) {
    return switch (compared.verdict()) {
      case Comparison.Agreed _ when compared.relation() == Compared.Relation.COLLEAGUE -> "good";
      case Comparison.Forked _ -> "alarm";
      case Comparison.Incomparable(Obstacle why) when why.isAlarming() -> "alarm";
      default -> "calm";
    };
  }

  private void draw(String code, Call call, Consumer<Shown.Code> next) {
    session.host().drawQr(code, call.patiently(rows -> next.accept(new Shown.Code(code, rows))));
  }

  private void transcript(ConversationCore conversation, Call call) {
    stream(conversation.history().transcript(session.host()::localTime), call);
  }

  private void record(ConversationCore conversation, Call call) {
    stream(
        conversation.history().exportWard(Boolean.parseBoolean(call.request().text("keys"))), call);
  }

  static void stream(Parts file, Call call) {
    if (file.isWhole()) {
      call.answerFile(new byte[0]);
    } else {
      file.next(call.patiently(part -> call.part(part, () -> stream(file, call))));
    }
  }

  private void evidence(ConversationCore conversation, Call call) {
    call.answerFile(
        Standings.latest(Routes.summaryOf(conversation).status(), Alarm.Fork.class)
            .orElseThrow(() -> Problem.notFound("This device holds no evidence of a fork here."))
            .evidence()
            .encode());
  }

  /**
   * A broken link has no proof that would convince another, so this device's word is all there is.
   */
  private void report(ConversationCore conversation, Call call) {
    StringBuilder report =
        new StringBuilder(
            "Conversation %s\nSeen by %s\n"
                .formatted(conversation.id(), session.device().signer().certificate()));
    for (Alarm alarm : Routes.summaryOf(conversation).status().alarms()) {
      if (alarm
          instanceof Alarm.BrokenLink(long index, String reason, String node, long atMillis)) {
        report.append(
            "%s: entry %d from node %s was blocked, because %s\n"
                .formatted(session.host().localTime(atMillis), index, node, reason));
      }
    }
    call.answerFile(report.toString().getBytes(StandardCharsets.UTF_8));
  }

  private void continueInSuccessor(ConversationCore conversation, Call call) {
    session.requireOnline();
    conversation.continueInSuccessor(
        session.device().newSendId(), call.untilSaved(id -> call.answer(id.toString())));
  }

  private void retire(ConversationCore conversation, Call call) {
    session.requireOnline();
    conversation.retire(session.device().newSendId(), call.untilSaved(_ -> call.done()));
  }

  private void clearAlarm(ConversationCore conversation, Call call) {
    conversation.acknowledgeAlarms();
    Status.State state = Routes.summaryOf(conversation).status().state();
    if (state == Status.State.BROKEN_LINK) {
      throw Problem.unavailable("The warning stays until the true message has arrived.");
    }
    if (state == Status.State.FORKED) {
      session.device().putNote(reportedNote(conversation.id()), new byte[] {1});
      updates.onChanged(conversation.id());
    }
    call.done();
  }

  static String reportedNote(ConversationId id) {
    return "app/fork-reported/" + id;
  }
}
