package org.chainmail.relay.contention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.protocol.Hash;

/**
 * A removal voids every run that is under way, and those from furthest away are the last to be
 * back. So the next removal is held until they can have a place, and then the oldest goes first.
 */
final class RemovalTurns {
  /** A removed member can still read meanwhile, so no removal is held for longer in all. */
  static final long LONGEST_HOLD_NANOS = MILLISECONDS.toNanos(500);

  private record Held(ProposedRun run, long sinceNanos) {}

  private final Map<Hash, Held> held = new LinkedHashMap<>();
  private long nextTurnNanos;

  /** If true, {@link #release} gives the run back later. */
  boolean hold(ProposedRun run, Racer racer, long nowNanos) {
    Held removal = new Held(run, racer.tryingSinceNanos());
    boolean holds = run.replacesEpochs() && !isDue(removal, nowNanos);
    if (holds) {
      held.put(run.device(), removal);
    }
    return holds;
  }

  void leave(ProposedRun run) {
    held.remove(run.device());
  }

  boolean isIdle() {
    return held.isEmpty();
  }

  List<ProposedRun> release(long nowNanos) {
    List<ProposedRun> due =
        held.values().stream()
            .filter(removal -> isDue(removal, nowNanos))
            .sorted(Comparator.comparingLong(Held::sinceNanos))
            .map(Held::run)
            .toList();
    due.forEach(this::leave);
    return due;
  }

  /** A removal has landed, and those whom it voided need this long to come back. */
  void onLanded(long patienceNanos, long nowNanos) {
    nextTurnNanos = nowNanos + patienceNanos;
  }

  private boolean isDue(Held removal, long nowNanos) {
    return nowNanos >= Math.min(nextTurnNanos, removal.sinceNanos + LONGEST_HOLD_NANOS);
  }
}
