package org.chainmail.relay.gateway;

/**
 * Makes files give way to messages: a gateway's chunks start as far apart as its messages are
 * delayed. A device sends a file's next chunk only once the last is answered, so that slows all the
 * work that files cause. See journal/files-give-way.md. Thread-safe.
 */
final class FilePace {
  /** Files keep 8 MB a second, however late messages are. */
  static final long LONGEST_GAP_NANOS = 30_000_000;

  /** After about this long a device sends the whole chunk again. */
  static final long LONGEST_WAIT_NANOS = 1_500_000_000;

  /** No device stays away for longer. */
  private static final long LONGEST_ABSENCE_NANOS = 30_000_000_000L;

  private long nextTurnNanos;
  private long lastReturnNanos;

  FilePace(long nowNanos) {
    nextTurnNanos = nowNanos;
    lastReturnNanos = nowNanos;
  }

  synchronized boolean isFull(long nowNanos) {
    return nextTurnNanos - nowNanos > LONGEST_WAIT_NANOS;
  }

  /** Gives how long the chunk must wait. */
  synchronized long takeTurn(long messageDelayNanos, long nowNanos) {
    long waitNanos = Math.max(0, nextTurnNanos - nowNanos);
    nextTurnNanos = nowNanos + waitNanos + Math.min(messageDelayNanos, LONGEST_GAP_NANOS);
    return waitNanos;
  }

  /**
   * Gives how long a chunk that found no room should stay away. Each try brings all its bytes
   * again, so a crowd must come back no faster than it can be served.
   */
  synchronized long turnAway(long nowNanos) {
    long absenceNanos =
        Math.clamp(
            lastReturnNanos - nowNanos + LONGEST_GAP_NANOS,
            LONGEST_GAP_NANOS,
            LONGEST_ABSENCE_NANOS);
    lastReturnNanos = nowNanos + absenceNanos;
    return absenceNanos;
  }
}
