package org.chainmail.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.UnsentChange;
import org.chainmail.client.content.Place;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/** The changes of members that others made while a pipe's request waited its turn. */
final class LaterChanges {
  /**
   * Where a ward stood as a request came. Changes have no dates, and the device may have been
   * behind, so only the relay can tell which of the others' are later.
   *
   * @param pending this device's changes that had yet to land
   * @param held the last index of each part on this device
   * @param saved the same once it had caught up, or empty if it could not
   */
  record Start(
      Conversation named,
      List<SendId> pending,
      Map<ConversationId, Long> held,
      CompletableFuture<Map<ConversationId, Long>> saved) {}

  private final Device device;

  /** This pipe's changes, which all came before the request whose turn it is. */
  private final Set<Place> own = new HashSet<>();

  private final List<SendId> unplaced = new ArrayList<>();

  LaterChanges(Device device) {
    this.device = device;
  }

  /** For any thread. */
  static Start start(Device device, Conversation named) {
    ConversationId id = named.id();
    // The outbox first, because a change may leave it at any moment.
    List<SendId> pending =
        named.unsentChanges().join().stream()
            .filter(it -> it.outcome().equals(Outcome.PENDING))
            .map(UnsentChange::id)
            .toList();
    return new Start(
        named,
        pending,
        device.thread().call(core -> heads(core, id)).join(),
        named
            .catchUp()
            .thenCompose(_ -> device.thread().call(core -> heads(core, id)))
            .exceptionally(_ -> Map.of()));
  }

  private static Map<ConversationId, Long> heads(DeviceCore core, ConversationId first) {
    Map<ConversationId, Long> heads = new HashMap<>();
    Optional<Summary> part = core.conversation(first).summary();
    while (part.isPresent()) {
      heads.put(part.get().id(), part.get().head().index());
      part = part.get().successor().flatMap(next -> core.conversation(next).summary());
    }
    return heads;
  }

  void onQueued(Send change) {
    unplaced.add(change.id());
  }

  /** Once the ward is up to date, and has no pending change. */
  List<RosterStep> since(@Nullable Start start, DeviceAction action)
      throws InterruptedException, ExecutionException {
    if (start == null) {
      return List.of();
    }
    unplaced.removeIf(this::hasEnded);
    Set<Place> earlier = new HashSet<>();
    start.pending.forEach(id -> placeOf(device.outcome(id).join()).ifPresent(earlier::add));
    Map<ConversationId, Long> saved = action.await(start.saved);
    Hash here = device.certificate().device().id();
    List<RosterStep> later = new ArrayList<>();
    for (Conversation part : Successors.onFrom(device, start.named)) {
      ConversationId id = part.id();
      long savedThrough = saved.getOrDefault(id, -1L);
      // This device's later change can land before the relay has answered.
      long heldThrough = start.held.isEmpty() ? savedThrough : start.held.getOrDefault(id, -1L);
      for (RosterStep step : stepsAfter(id, heldThrough)) {
        Place place = new Place(id, step.index());
        boolean isLater =
            step.device().equals(here)
                ? !own.contains(place) && !earlier.contains(place)
                : step.index() > savedThrough;
        if (isLater) {
          later.add(step);
        }
      }
    }
    return later;
  }

  private boolean hasEnded(SendId change) {
    Optional<Outcome> outcome = device.outcome(change).join();
    placeOf(outcome).ifPresent(own::add);
    return !outcome.equals(Optional.of(Outcome.PENDING));
  }

  private static Optional<Place> placeOf(Optional<Outcome> outcome) {
    return outcome.orElse(null) instanceof Outcome.Saved saved
        ? Optional.of(new Place(saved.receipt().conversation(), saved.index()))
        : Optional.empty();
  }

  private List<RosterStep> stepsAfter(ConversationId part, long index) {
    return device
        .thread()
        .call(core -> core.conversation(part).history().rosterStepsAfter(index))
        .join();
  }
}
