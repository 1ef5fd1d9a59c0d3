package org.chainmail.connectors.operations;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Which conversations continue which. Anyone can cite a predecessor, so a citation counts only if
 * that conversation has stopped and one of its admins made it, or if it follows a restore.
 */
public final class Successors {
  private final Device device;
  private final Map<ConversationId, Summary> predecessors = new HashMap<>();
  private final Map<ConversationId, List<Summary>> successors = new HashMap<>();

  public Successors(Device device, List<Summary> all) {
    this.device = device;
    Map<ConversationId, Summary> stopped = new HashMap<>();
    all.stream()
        .filter(old -> isStopped(old) || old.restore().isPresent())
        .forEach(old -> stopped.put(old.id(), old));
    Map<ConversationId, Summary> byId = Maps.uniqueIndex(all, Summary::id);
    for (Summary old : all) {
      old.successor().map(byId::get).ifPresent(next -> link(old, next));
    }
    for (Summary next : all) {
      Summary old = next.predecessor().map(cited -> stopped.get(cited.conversation())).orElse(null);
      if (old != null && next.charter().restored().isEmpty() && isFoundedByAdmin(next, old)) {
        link(old, next);
      }
    }
  }

  private void link(Summary old, Summary next) {
    predecessors.put(next.id(), old);
    successors.computeIfAbsent(old.id(), _ -> new ArrayList<>()).add(next);
  }

  /** The conversation, and those that it leads on to after restores, the newest last. */
  public static List<Conversation> onFrom(Device device, Conversation first) {
    return Stream.iterate(
            Optional.of(first),
            Optional::isPresent,
            last -> last.flatMap(Successors::stored).flatMap(Summary::successor).map(first::part))
        .map(Optional::orElseThrow)
        .toList();
  }

  /** Every part of the history that restores have divided, the oldest first. */
  public static List<Conversation> partsOf(Device device, Conversation any) {
    return Stream.iterate(
            Optional.of(onFrom(device, any).getLast()),
            Optional::isPresent,
            part -> part.flatMap(next -> before(device, next)))
        .map(Optional::orElseThrow)
        .toList()
        .reversed();
  }

  /** The restored conversation that leads on to this one, if the device has it. */
  public static Optional<Conversation> before(Device device, Conversation next) {
    return stored(next)
        .flatMap(summary -> summary.charter().restored())
        .map(restored -> next.part(restored.predecessor()))
        .filter(old -> stored(old).flatMap(Summary::successor).equals(Optional.of(next.id())));
  }

  /** Where a reader goes on who has been given this part through an index. */
  public static Optional<ConversationId> after(Device device, ConversationId part, long given) {
    return device.thread().call(core -> core.conversation(part).history().partAfter(given)).join();
  }

  /** A warning, if this part continues one that the device has not got to its end. */
  public static Optional<String> gapBefore(Device device, Conversation part) {
    return stored(part)
        .filter(_ -> before(device, part).isEmpty())
        .flatMap(summary -> summary.charter().restored())
        .map(
            restored ->
                "MESSAGES MISSING: this continues %s after a restore, and this device lacks the end of that. It may come later, or if you have left, when you are added again."
                    .formatted(restored.predecessor()));
  }

  public static boolean isStopped(Summary summary) {
    return summary.status().isStopped();
  }

  public List<Summary> of(Summary old) {
    return successors.getOrDefault(old.id(), List.of());
  }

  /** Whether the user is out of this successor, and in another of the same conversation. */
  public static boolean isRetired(Summary next, List<Summary> all, UserId user) {
    Optional<ConversationId> old = next.predecessor().map(Control.Predecessor::conversation);
    return old.isPresent()
        && !next.members().containsKey(user)
        && all.stream()
            .filter(other -> other.predecessor().map(Control.Predecessor::conversation).equals(old))
            .anyMatch(other -> other.members().containsKey(user));
  }

  public Optional<Summary> predecessorOf(Summary next) {
    return Optional.ofNullable(predecessors.get(next.id()));
  }

  private boolean isFoundedByAdmin(Summary next, Summary old) {
    return next.oldest() == 0
        && device.conversation(next.id()).entries(0, 1).join().stream()
            .anyMatch(founding -> old.isAdmin(founding.entry().sender().subject()));
  }

  /**
   * As {@link #onFrom}, with each part caught up, since that is how a device learns of the next.
   */
  public static List<Conversation> fetchedOnFrom(Caller action, Device device, Conversation named)
      throws InterruptedException, ExecutionException {
    List<Conversation> parts = List.of(named);
    Conversation fetched = null;
    while (!parts.getLast().equals(fetched)) {
      fetched = parts.getLast();
      action.await(fetched.catchUp());
      parts = onFrom(device, named);
    }
    return parts;
  }

  /** Empty if the device has not heard of the conversation. */
  public static Optional<Summary> stored(Conversation conversation) {
    return conversation
        .summary()
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
