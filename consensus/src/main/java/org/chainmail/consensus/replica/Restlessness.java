package org.chainmail.consensus.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * How long a leader must have led before it may give way for being slow. Slowness that comes of the
 * load moves with the lead, so each recent change doubles that time. Every replica sees the same
 * terms, and so needs no judge. It reads no clock.
 */
final class Restlessness {
  private static final long REMEMBERED_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** A host's bad spell, the way back, and another. */
  private static final int FREE_CHANGES = 3;

  private static final long FIRST_TENURE_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MOST_DOUBLINGS = 4;

  private final Deque<Long> changedAtNanos = new ArrayDeque<>();
  private long term;

  void onTick(long currentTerm, long nowNanos) {
    if (term != 0 && currentTerm != term) {
      changedAtNanos.add(nowNanos);
    }
    term = currentTerm;
    changedAtNanos.removeIf(at -> nowNanos - at > REMEMBERED_NANOS);
  }

  boolean mayMove(long nowNanos) {
    int extra = changedAtNanos.size() - FREE_CHANGES;
    return extra < 0
        || nowNanos - changedAtNanos.getLast()
            >= FIRST_TENURE_NANOS << Math.min(extra, MOST_DOUBLINGS);
  }
}
