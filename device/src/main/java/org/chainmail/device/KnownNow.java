package org.chainmail.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Place;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.ConversationId;

/** Writes into a request what its author knows now, which may have changed by its turn. */
record KnownNow(DeviceCore device, DeviceParts parts, Addresses addresses) {
  /**
   * @param place the request that has kept its place, if any
   */
  Request fixedIn(Request request, Optional<Request> place) {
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
    if (mayUndo(request)) {
      List<ConversationId> ward = part.history().parts();
      place
          .map(KnownNow::placesIn)
          .orElseGet(() -> Stream.of(headOf(held.getLast())))
          .filter(head -> ward.contains(head.part()))
          .findAny()
          .map(Condition.UndoesNothingSince::new)
          .ifPresent(conditions::add);
    }
    return new Request(
        request.to(),
        request.deed(),
        options.withSeen(options.seen().orElse(shown)),
        Optional.of(part.id()),
        conditions);
  }

  static boolean mayUndo(Request request) {
    return request.deed() instanceof Deed.Tag || request.deed() instanceof Deed.Members;
  }

  /** For the place of a change: how far the device has got in whatever the name may mean. */
  List<Condition.UndoesNothingSince> headsUnder(String name) {
    return device.conversationsNamed(name).stream()
        .map(it -> new Condition.UndoesNothingSince(headOf(it.id())))
        .toList();
  }

  private Place headOf(ConversationId part) {
    ConversationId newest = parts.wardParts.line(part).getLast();
    return new Place(newest, Math.max(0, parts.conversations.headIndex(newest)));
  }

  /** How far the device had got when the request was given. */
  static Stream<Place> placesIn(Request request) {
    return request.conditions().stream()
        .flatMap(
            it ->
                it instanceof Condition.UndoesNothingSince(Place place)
                    ? Stream.of(place)
                    : Stream.empty());
  }
}
