package org.chainmail.client.engine;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.chainmail.protocol.ConversationId;

/**
 * Bounds the runs that a device has on their way to one shard. Each one that lands makes room for
 * the next, so a backlog leaves as fast as the shard takes it and no faster. It waits in the outbox
 * meanwhile, where nothing is repeated and a conversation's messages gather into one run.
 */
final class Pacer {
  static final int RUNS = 256;

  /** A run may be dropped without a word. Every repeat renews its place. */
  static final long SENT_MILLIS = 15_000;

  /** A conversation whose turn has come may have nothing to send after all. */
  static final long CALLED_MILLIS = 100;

  private static final class Places {
    final Map<ConversationId, Long> heldUntilMillis = new HashMap<>(2);
    final SequencedSet<ConversationId> waiting = new LinkedHashSet<>(0);
  }

  private final Consumer<ConversationId> wake;
  private final LongConsumer setTimer;
  private final Map<Integer, Places> bySlot = new HashMap<>();

  /** {@code setTimer} is given the times at which {@link #onTimer} is due. */
  Pacer(Consumer<ConversationId> wake, LongConsumer setTimer) {
    this.wake = wake;
    this.setTimer = setTimer;
  }

  /** If not, the conversation is woken when its turn comes. */
  boolean admits(ConversationId id, long nowMillis) {
    Places places = bySlot.get(id.slot());
    if (places == null
        || places.heldUntilMillis.size() < RUNS
        || places.heldUntilMillis.containsKey(id)) {
      return true;
    }
    places.waiting.add(id);
    setTimer.accept(nowMillis + CALLED_MILLIS);
    return false;
  }

  void onSent(ConversationId id, long nowMillis) {
    Places places = bySlot.computeIfAbsent(id.slot(), _ -> new Places());
    places.heldUntilMillis.put(id, nowMillis + SENT_MILLIS);
  }

  /** The run has landed, or the shard will not take it. */
  void onEnded(ConversationId id, long nowMillis) {
    Places places = bySlot.get(id.slot());
    if (places != null) {
      places.heldUntilMillis.remove(id);
      callNext(id.slot(), places, nowMillis);
    }
  }

  void onTimer(long nowMillis) {
    for (Map.Entry<Integer, Places> slot : List.copyOf(bySlot.entrySet())) {
      slot.getValue().heldUntilMillis.values().removeIf(until -> until <= nowMillis);
      callNext(slot.getKey(), slot.getValue(), nowMillis);
    }
  }

  private void callNext(int slot, Places places, long nowMillis) {
    while (places.heldUntilMillis.size() < RUNS && !places.waiting.isEmpty()) {
      ConversationId next = places.waiting.removeFirst();
      places.heldUntilMillis.put(next, nowMillis + CALLED_MILLIS);
      wake.accept(next);
    }
    if (!places.waiting.isEmpty()) {
      setTimer.accept(nowMillis + CALLED_MILLIS);
    } else if (places.heldUntilMillis.isEmpty()) {
      bySlot.remove(slot);
    }
  }
}
