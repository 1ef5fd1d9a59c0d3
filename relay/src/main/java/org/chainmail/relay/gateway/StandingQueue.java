package org.chainmail.relay.gateway;

/**
 * How long everything waits in a gateway's own network and event loop. A burst delays some probes,
 * and only a queue that never empties delays them all, so this is the least delay of several in a
 * row (Nichols and Jacobson, "Controlling Queue Delay"). Not thread-safe.
 */
final class StandingQueue {
  private static final int PROBES = 12;

  /** Longer than a race, or a pause of the host, holds a loop up. */
  private static final long SHORTEST_NANOS = 400_000_000;

  /** A loop that sends fewer probes than that in this time has few packets to save. */
  private static final long FRESH_NANOS = 1_000_000_000;

  private static final long PATH_KEPT_NANOS = 60_000_000_000L;

  private long pathNanos = Long.MAX_VALUE;
  private long pathBeforeNanos = Long.MAX_VALUE;
  private long pathSinceNanos;
  private long leastNanos = Long.MAX_VALUE;
  private int probes;
  private long measuredAtNanos;
  private long delayNanos;

  StandingQueue(long nowNanos) {
    pathSinceNanos = nowNanos;
    measuredAtNanos = nowNanos;
  }

  /** A probe was under way for this long, not counting its stay at the leader. */
  void onTransit(long tookNanos, long nowNanos) {
    if (nowNanos - pathSinceNanos > PATH_KEPT_NANOS) {
      pathSinceNanos = nowNanos;
      pathBeforeNanos = pathNanos;
      pathNanos = Long.MAX_VALUE;
    }
    pathNanos = Math.min(pathNanos, tookNanos);
    leastNanos = Math.min(leastNanos, tookNanos);
    if (++probes >= PROBES && nowNanos - measuredAtNanos >= SHORTEST_NANOS) {
      long standing = leastNanos - Math.min(pathNanos, pathBeforeNanos);
      // It falls slowly, since what is done about it hides it.
      delayNanos = isFresh(nowNanos) ? Math.max(standing, delayNanos / 2) : 0;
      measuredAtNanos = nowNanos;
      leastNanos = Long.MAX_VALUE;
      probes = 0;
    }
  }

  long delayNanos(long nowNanos) {
    return isFresh(nowNanos) ? delayNanos : 0;
  }

  private boolean isFresh(long nowNanos) {
    return nowNanos - measuredAtNanos < FRESH_NANOS;
  }
}
