package org.chainmail.device.sending;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the runs that a device has on their way to one shard. Each one that lands makes room for
 * the next, so a backlog leaves as fast as the shard takes it and no faster. It waits in the outbox
 * meanwhile, where nothing is repeated and a conversation's messages gather into one run.
 */
public final class RunWindow {
  static final int RUNS = 256;

  /** A run may be dropped without a word. Every repeat renews its place. */
  static final long SENT_MILLIS = 15_000;

  /** A conversation whose turn has come may have nothing to send after all. */
  static final long CALLED_MILLIS = 100;

  /** With more entries than this ahead of a loser, the first that it sees is seldom the last. */
  private static final int MOST_RIVALS_TO_GUESS = 3;

  private static final class Places {
    final Map<ConversationId, Long> heldUntilMillis = new HashMap<>(2);
    final SequencedSet<ConversationId> waiting = new LinkedHashSet<>(0);
  }

  private final Consumer<ConversationId> wake;
  private final Task timer;
  final RunSize size = new RunSize();
  private final Map<Integer, Places> byShard = new HashMap<>();

  /** Kept here, since a conversation is unloaded between its sends. */
  private @Nullable ConversationId crowded;

  public RunWindow(Consumer<ConversationId> wake, Steps steps) {
    this.wake = wake;
    timer = steps.task(() -> onTimer(steps.nowMillis()));
  }

  /** If not, the conversation is woken when its turn comes. */
  boolean admits(ConversationId id, long nowMillis) {
    Places places = byShard.get(id.shard());
    if (places == null
        || places.heldUntilMillis.size() < RUNS
        || places.heldUntilMillis.containsKey(id)) {
      return true;
    }
    places.waiting.add(id);
    timer.at(nowMillis + CALLED_MILLIS);
    return false;
  }

  void onSent(ConversationId id, long nowMillis) {
    Places places = byShard.computeIfAbsent(id.shard(), _ -> new Places());
    places.heldUntilMillis.put(id, nowMillis + SENT_MILLIS);
  }

  void onLostTo(ConversationId id, long rivals) {
    crowded = rivals > MOST_RIVALS_TO_GUESS ? id : null;
  }

  /** Whether the device's last lost race was in this conversation, and against many. */
  boolean isCrowded(ConversationId id) {
    return id.equals(crowded);
  }

  /** The run has landed, or the shard will not take it. */
  void onEnded(ConversationId id, long nowMillis) {
    Places places = byShard.get(id.shard());
    if (places != null) {
      places.heldUntilMillis.remove(id);
      callNext(id.shard(), places, nowMillis);
    }
  }

  void onTimer(long nowMillis) {
    for (Map.Entry<Integer, Places> shard : List.copyOf(byShard.entrySet())) {
      shard.getValue().heldUntilMillis.values().removeIf(until -> until <= nowMillis);
      callNext(shard.getKey(), shard.getValue(), nowMillis);
    }
  }

  private void callNext(int shard, Places places, long nowMillis) {
    while (places.heldUntilMillis.size() < RUNS && !places.waiting.isEmpty()) {
      ConversationId next = places.waiting.removeFirst();
      places.heldUntilMillis.put(next, nowMillis + CALLED_MILLIS);
      wake.accept(next);
    }
    if (!places.waiting.isEmpty()) {
      timer.at(nowMillis + CALLED_MILLIS);
    } else if (places.heldUntilMillis.isEmpty()) {
      byShard.remove(shard);
    }
  }
}
