package org.chainmail.consensus.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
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

  /** How long a site's devices take to move, and its replicas to catch up. */
  private static final long UPHEAVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Deque<Long> changedAtNanos = new ArrayDeque<>();
  private long term;
  private boolean siteIsAway;
  private OptionalLong upheavalAtNanos = OptionalLong.empty();

  void onTick(long currentTerm, long nowNanos) {
    if (term != 0 && currentTerm != term) {
      changedAtNanos.add(nowNanos);
    }
    term = currentTerm;
    changedAtNanos.removeIf(at -> nowNanos - at > REMEMBERED_NANOS);
  }

  /** With the number of gateways whose links this node has given up. */
  void onReach(long lost, int gateways, long nowNanos) {
    boolean away = lost > 1 && 4 * lost >= gateways;
    if (away != siteIsAway) {
      upheavalAtNanos = OptionalLong.of(nowNanos);
    }
    siteIsAway = away;
  }

  /**
   * Just after a site has gone or come back, whoever leads a busy shard is slow, and a new leader
   * would have to bring every gateway level besides.
   */
  boolean isInUpheaval(long nowNanos) {
    return upheavalAtNanos.isPresent() && nowNanos - upheavalAtNanos.getAsLong() < UPHEAVAL_NANOS;
  }

  boolean mayMove(long nowNanos) {
    int extra = changedAtNanos.size() - FREE_CHANGES;
    return extra < 0
        || nowNanos - changedAtNanos.getLast()
            >= FIRST_TENURE_NANOS << Math.min(extra, MOST_DOUBLINGS);
  }
}
