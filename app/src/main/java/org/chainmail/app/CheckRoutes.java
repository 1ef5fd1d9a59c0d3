package org.chainmail.app;

import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Objects;
import org.chainmail.app.http.Call;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.content.Transcript;
import org.chainmail.client.heads.Compared;
import org.chainmail.client.heads.Exports;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.Obstacle;

/** Checking a conversation with colleagues, acting on an alarm, and exporting. */
final class CheckRoutes {
  private static final int PHOTO_BYTES = 25 * 1024 * 1024;

  record Pasted(String code) {
    Pasted {
      Objects.requireNonNull(code);
    }
  }

  private final Device device;
  private final Updates updates;
  private final People people;

  CheckRoutes(Device device, Updates updates, People people) {
    this.people = people;
    this.updates = updates;
    this.device = device;
  }

  void addTo(Routes routes) {
    routes.get("code", this::code);
    routes.post(
        "compare",
        (conversation, call) -> call.answer(compare(conversation, call.json(Pasted.class).code)));
    routes.post(
        "compare-photo",
        (conversation, call) ->
            call.answer(compare(conversation, QrCodes.read(call.bytes(PHOTO_BYTES)))));
    routes.get("transcript", this::transcript);
    routes.get("record", this::record);
    routes.get("evidence", this::evidence);
    routes.get("report", this::report);
    routes.post("continue", this::continueInSuccessor);
    routes.post("clear-alarm", this::clearAlarm);
  }

  private void code(Conversation conversation, Call call) throws IOException {
    call.answer(drawn(Await.result(device.heads().code(conversation.id()))));
  }

  private View.Comparison compare(Conversation conversation, String text) {
    if (!HeadCode.parse(text).conversation().equals(conversation.id())) {
      throw Problem.badRequest("That code is for another conversation.");
    }
    Compared compared = Await.result(device.heads().paste(text));
    View.Person colleague = people.of(compared.with());
    String name = colleague.name();
    return new View.Comparison(
        compared.verdictName(),
        compared.verdict() instanceof Comparison.Agreed(Head through) ? through.index() : 0,
        drawn(compared.reply().text()),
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

  private static View.Code drawn(String code) {
    return new View.Code(code, QrCodes.draw(code));
  }

  private void transcript(Conversation conversation, Call call) throws IOException {
    Writer out = new BufferedWriter(new OutputStreamWriter(call.stream(), StandardCharsets.UTF_8));
    Transcript.write(device, conversation.id(), ZoneId.systemDefault(), out);
    out.flush();
  }

  private void record(Conversation conversation, Call call) throws IOException {
    boolean withKeys = Boolean.parseBoolean(call.text("keys"));
    OutputStream out = new BufferedOutputStream(call.stream());
    Exports.write(device, conversation.id(), withKeys, out);
    out.flush();
  }

  private void evidence(Conversation conversation, Call call) throws IOException {
    call.answerFile(
        Standings.latest(Await.result(conversation.summary()).status(), Alarm.Fork.class)
            .orElseThrow(() -> Problem.notFound("This device holds no evidence of a fork here."))
            .evidence()
            .encode());
  }

  /**
   * A broken link has no proof that would convince another, so this device's word is all there is.
   */
  private void report(Conversation conversation, Call call) throws IOException {
    StringBuilder report =
        new StringBuilder(
            "Conversation %s\nSeen by %s\n".formatted(conversation.id(), device.certificate()));
    for (Alarm alarm : Await.result(conversation.summary()).status().alarms()) {
      if (alarm
          instanceof Alarm.BrokenLink(long index, String reason, String node, long atMillis)) {
        report.append(
            "%s: entry %d from node %s was blocked, because %s\n"
                .formatted(Instant.ofEpochMilli(atMillis), index, node, reason));
      }
    }
    call.answerFile(report.toString().getBytes(StandardCharsets.UTF_8));
  }

  private void continueInSuccessor(Conversation conversation, Call call)
      throws IOException, InterruptedException {
    Await.requireOnline(device);
    Send founding = Await.result(conversation.continueInSuccessor());
    Await.saved(founding);
    call.answer(founding.conversation().id().toString());
  }

  private void clearAlarm(Conversation conversation, Call call) throws IOException {
    Await.result(conversation.acknowledgeAlarms());
    Status.State state = Await.result(conversation.summary()).status().state();
    if (state == Status.State.BROKEN_LINK) {
      throw Problem.unavailable("The warning stays until the true message has arrived.");
    }
    if (state == Status.State.FORKED) {
      Await.result(device.putNote(reportedNote(conversation.id()), new byte[] {1}));
      updates.onChanged(conversation.id());
    }
    call.done();
  }

  static String reportedNote(ConversationId id) {
    return "app/fork-reported/" + id;
  }
}
