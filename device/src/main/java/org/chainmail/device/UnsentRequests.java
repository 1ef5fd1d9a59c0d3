package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.text.Legible;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Attempt;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.device.queue.Waiting;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;

/** Tells of requests that wait in the {@link RequestQueue}, or that ended there. */
record UnsentRequests(DeviceCore device, DeviceParts parts) {
  static final String TOO_LATE = "there was no connection in time";
  static final String SLOW_FILE =
      "Nothing was sent, because its file could not be read in time, and held up another command.";
  static final String GIVER_ENDED =
      "its program ended before it had supplied a file or looked a name up";
  static final String ELSEWHERE = "Another command on this device gave it up. Nothing was sent.";
  private static final int LISTED_CHARS = 2000;

  /** Empty while the device does not hold the conversation of a role or a colleague. */
  Optional<ConversationId> partOf(Request request) {
    return request.to() instanceof Address.Part(ConversationId id)
        ? Optional.of(id)
        : parts.queue.addresses().held(request.to()).reversed().stream().findFirst();
  }

  /** As the outbox would list it. A team call is shown as that, and a place is nothing yet. */
  Optional<Outgoing> standIn(Waiting waiting, ConversationId part) {
    Request request = waiting.request();
    SendOptions options = request.options();
    Optional<Outgoing.Intent> intent =
        switch (request.deed()) {
          case Deed.Call _, Deed.KeepPlace _ -> Optional.empty();
          case Deed.Say say -> Optional.of(post(listed(say), options));
          case Deed.Withdraw(long index) ->
              Optional.of(post(Payload.ofText("[withdraws #" + index + "]"), options));
          case Deed.Post(Payload payload) -> Optional.of(post(payload, options));
          case Deed.Tag(Optional<Patient> patient) -> {
            String title = Patient.titleWithout(parts.conversations.get(part).state.view().title());
            yield Optional.of(
                new Outgoing.Retitle(Patient.retitled(title.isEmpty() ? "…" : title, patient)));
          }
          case Deed.Retitle(String title) -> Optional.of(new Outgoing.Retitle(title));
          case Deed.Members change ->
              Optional.of(
                  new Outgoing.Change(new Control.Members(change.removed(), change.seats())));
          case Deed.Change(Control control) -> Optional.of(new Outgoing.Change(control));
        };
    long written = waiting.wallMillis() - options.age().toMillis();
    long expires = written + options.expiry().toMillis();
    return intent.map(
        it ->
            new Outgoing(request.id(), part, it, written, expires, false, null, Outcome.PENDING)
                .requiring(request.conditions()));
  }

  private static Payload listed(Deed.Say say) {
    String cites =
        say.reply().map(it -> "[replies to #" + it + "] ").orElse("")
            + say.correct().map(it -> "[corrects #" + it + "] ").orElse("")
            + say.file().map(it -> "[file " + it + "] ").orElse("");
    return cites.isEmpty() ? say.words().toPayload() : Payload.ofText(cites + shortened(say));
  }

  private static String shortened(Deed.Say say) {
    String all = say.words().describe();
    return all.length() <= LISTED_CHARS
        ? all
        : all.substring(0, all.offsetByCodePoints(0, LISTED_CHARS / 2)) + "…";
  }

  private static Outgoing.Intent post(Payload payload, SendOptions options) {
    long seen = options.seen().orElse(0);
    return new Outgoing.Post(payload, seen, options.skipped(), options.strict(), List.of());
  }

  /** Its id stays refused, unless the outbox could not say what it was or where it was to go. */
  void refuse(Attempt attempt, Refusal why) {
    Deed deed = attempt.request().deed();
    boolean isWhole =
        !(deed instanceof Deed.Withdraw
            || deed.needsItsCaller()
            || (deed instanceof Deed.Say say && say.cites()));
    partOf(attempt.request())
        .filter(_ -> isWhole)
        .flatMap(part -> standIn(attempt.waiting(), part))
        .ifPresentOrElse(
            send ->
                parts.conversations.get(send.conversation()).outbox().refuse(send, why, attempt),
            () ->
                fail(
                    attempt,
                    new ChainmailException(why == Refusal.EXPIRED ? TOO_LATE : why.explanation())));
  }

  /** Whoever gave it may have stopped watching it, and no outbox lists it. */
  void fail(Attempt attempt, ChainmailException why) {
    Request request = attempt.request();
    String reason = String.valueOf(why.getMessage());
    parts.steps.afterCommit(() -> attempt.onFailed(why));
    if (request.deed() instanceof Deed.Call(SendId team, var _)
        && request.to() instanceof Address.Role role) {
      device.teamCalls().onFailed(team, role.id().orElseThrow(), reason);
    }
    if (!attempt.isWatched() && !(request.deed() instanceof Deed.KeepPlace)) {
      notify(request, notSent(request, reason));
    }
  }

  void onCopied(Request request) {
    if (!(request.deed() instanceof Deed.KeepPlace)) {
      notify(
          request,
          Legible.line(
              "%s was waiting when this device was copied. Look there before you repeat it."
                  .formatted(nameOf(request))));
    }
  }

  static String notSent(Request request, String why) {
    return Legible.line(
        "%s was NOT SENT: %s%s".formatted(nameOf(request), why, why.endsWith(".") ? "" : "."));
  }

  private static String nameOf(Request request) {
    String what =
        switch (request.deed()) {
          case Deed.Call _ -> "call to";
          case Deed.Say say -> "message “" + shortened(say) + "” to";
          case Deed.Post(Payload payload) ->
              "message “" + Content.in(payload).map(Content::describe).orElse("") + "” to";
          case Deed.Withdraw(long index) -> "withdrawal of #" + index + " in";
          case Deed.Tag _ -> "change of patient in";
          case Deed.Members _ -> "change of members in";
          default -> "change to";
        };
    return "Your " + what + " " + request.to().describe();
  }

  private void notify(Request request, String text) {
    parts.listeners.notice(
        new Notice(noticeOf(request.id()), Notice.Kind.UNSENT, text, parts.steps.wallMillis()));
  }

  /** For a request that is given again. */
  void withdrawNotice(SendId id) {
    if (Notices.in(parts.store).stream().anyMatch(it -> it.id().equals(noticeOf(id)))) {
      Notices.dismiss(parts.store, noticeOf(id));
    }
  }

  private static String noticeOf(SendId id) {
    return "call-" + id;
  }
}
