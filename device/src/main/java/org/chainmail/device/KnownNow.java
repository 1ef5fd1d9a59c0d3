package org.chainmail.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Place;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.ConversationId;

/** Writes into a request what its author knows now, which may have changed by its turn. */
record KnownNow(DeviceCore device, DeviceParts parts, Addresses addresses) {
  Request fixedIn(Request request) {
    List<ConversationId> held = addresses.held(request.to());
    if (held.isEmpty()) {
      return request;
    }
    ConversationCore part =
        device.conversation(
            request.seenIn().orElseGet(() -> parts.wardParts.line(held.getLast()).getLast()));
    Optional<Payload> words =
        switch (request.deed()) {
          case Deed.Say say when say.goesByTitle() -> Optional.of(say.words().toPayload());
          case Deed.Call call -> Optional.of(call.words());
          default -> Optional.empty();
        };
    List<Condition> conditions = new ArrayList<>(request.conditions());
    SendOptions options = request.options();
    words
        .flatMap(it -> part.requiring(conditions).aboutItsTitle(it, options))
        .ifPresent(conditions::add);
    long shown = Math.max(0, parts.conversations.get(part.id()).state.shownBeforeStep());
    return sinceNow(
        new Request(
            request.to(),
            request.deed(),
            options.withSeen(options.seen().orElse(shown)),
            Optional.of(part.id()),
            conditions));
  }

  static boolean mayUndo(Request request) {
    return request.deed() instanceof Deed.Tag || request.deed() instanceof Deed.Members;
  }

  /** Whether whatever the device learns of this conversation from now on is news. */
  boolean isUpToDateOn(Address address) {
    List<ConversationId> held = addresses.held(address);
    return !held.isEmpty()
        && parts.readiness.isUpToDate()
        && parts.conversations.get(parts.wardParts.line(held.getLast()).getLast()).gap.isCurrent();
  }

  /** Has a change undo nothing that the device has yet to hear of. */
  Request sinceNow(Request request) {
    List<ConversationId> held = mayUndo(request) ? addresses.held(request.to()) : List.of();
    if (held.isEmpty()) {
      return request;
    }
    ConversationId newest = parts.wardParts.line(held.getLast()).getLast();
    Place head = new Place(newest, Math.max(0, parts.conversations.headIndex(newest)));
    List<Condition> conditions = new ArrayList<>(request.conditions());
    conditions.removeIf(Condition.UndoesNothingSince.class::isInstance);
    conditions.add(new Condition.UndoesNothingSince(head));
    return new Request(
        request.to(), request.deed(), request.options(), request.seenIn(), conditions);
  }
}
