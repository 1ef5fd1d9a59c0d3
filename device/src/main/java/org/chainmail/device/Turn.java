package org.chainmail.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Sight;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.queue.Attempt;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;

/**
 * Takes a request to its conversation's outbox, once all that were given before it are there.
 *
 * @param found where its address leads
 * @param isRepeat whether the outbox has its id already
 */
record Turn(
    DeviceCore device,
    DeviceParts parts,
    Attempt attempt,
    Addresses.Found found,
    boolean isRepeat,
    Overtaking overtaking) {

  /** Throws {@link Attempt.NotYet}, or why the request fails, unless it is done. */
  static void take(
      Attempt attempt,
      boolean isRepeat,
      DeviceCore device,
      DeviceParts parts,
      Overtaking overtaking) {
    Request request = attempt.request();
    boolean starts =
        request.deed() instanceof Deed.Call
            || (request.deed() instanceof Deed.Say say && !say.cites());
    Addresses.Found found = parts.queue.addresses().await(attempt, starts, isRepeat);
    new Turn(device, parts, attempt, found, isRepeat, overtaking).take(request.deed());
  }

  private void take(Deed deed) {
    switch (deed) {
      case Deed.Say say -> send(new Composing(this).awaitMessage(say));
      case Deed.Withdraw(long index) -> send(new Composing(this).awaitWithdrawal(index));
      case Deed.Call(var _, Payload words) -> send(words);
      case Deed.Post(Payload payload) -> send(payload);
      case Deed.Tag(Optional<Patient> patient) -> {
        awaitCurrent();
        changing().requiring(new Condition.NoRepeat()).tag(patient, id(), attempt);
      }
      case Deed.Members change -> new Reseating(this).change(change);
      case Deed.Change(Control control) -> once(handle(named())).change(control, id(), attempt);
      case Deed.Retitle(String title) -> once(handle(named())).retitle(title, id(), attempt);
      case Deed.KeepPlace _ -> throw new Attempt.NotYet();
    }
  }

  SendId id() {
    return attempt.request().id();
  }

  ConversationId named() {
    return found.citable().getLast();
  }

  ConversationCore newest() {
    return handle(parts.wardParts.line(named()).getLast());
  }

  /** A repeat changes nothing, so it makes do with what the device holds. */
  void awaitCurrent() {
    if (!isRepeat || newest().summary().isEmpty()) {
      attempt.<Summary>await("current", handle(named())::catchUp);
    }
  }

  Place awaitSince() {
    EarlierChanges earlier = new EarlierChanges(parts, attempt, named());
    return isRepeat ? earlier.known() : earlier.await();
  }

  ConversationCore changing() {
    List<Condition> conditions = new ArrayList<>(attempt.request().conditions());
    conditions.removeIf(Condition.UndoesNothingSince.class::isInstance);
    conditions.add(new Condition.UndoesNothingSince(awaitSince()));
    return once(handle(newest().id(), conditions));
  }

  /** A disk that is rolled back can bring back a change that has been made, which carries no id. */
  private ConversationCore once(ConversationCore handle) {
    return parts.queue.isOwn(attempt) ? handle : handle.requiring(new Condition.NoRepeat());
  }

  ConversationCore handle(ConversationId part) {
    return handle(part, attempt.request().conditions());
  }

  private ConversationCore handle(ConversationId part, List<Condition> conditions) {
    return device
        .conversation(part)
        .inTurnAfter(attempt.waited())
        .requiring(conditions)
        .requiring(found.conditions());
  }

  private void send(Payload payload) {
    Request request = attempt.request();
    SendOptions options = request.options();
    ConversationId part =
        request.seenIn().filter(newest().history().parts()::contains).orElse(null);
    if (part == null) {
      part = newest().id();
      options = options.skipped().contains(0) ? options : withNothingRead(part, options);
    }
    if (options.age().isPositive() && !isRepeat && !Content.isRemark(payload)) {
      options =
          overtaking.awaitDeclared(part, payload, options, options.age().plus(attempt.waited()));
    }
    handle(part).send(payload, options, attempt);
  }

  /** A strict send may still pass what is no news to its author. */
  private SendOptions withNothingRead(ConversationId part, SendOptions options) {
    ConversationState state = parts.conversations.get(part).state;
    boolean passes = options.strict() && !Crossings.hasNewsFor(parts.user(), 0, state);
    boolean missed =
        parts.wardParts.before(part).stream()
            .anyMatch(
                it -> Crossings.hasNewsFor(parts.user(), 0, parts.conversations.get(it).state));
    return new Sight(passes ? Math.max(0, state.shownBeforeStep()) : 0, Spans.NONE, missed)
        .declareIn(options);
  }
}
