package org.chainmail.consensus.link;

/**
 * How much this node delays messages by standing still, as on a host that starves it. A stop costs
 * its length squared, since a longer one holds more messages, each for longer. {@link
 * Responsiveness} misses that while most of its probes get through. It reads no clock. Thread-safe.
 */
final class Stoppages {
  private static final double MILLI = 1e6;

  /** No stop counts for more, so that one of any length is forgiven. */
  private static final double LONGEST_MILLIS = 60;

  private static final double FORGIVEN = LONGEST_MILLIS * LONGEST_MILLIS;
  private static final double FADING_NANOS = 1e9;

  /** The result is about what the slowest 1% of the messages wait, if they pass here twice. */
  private static final double SQUARED_FOR_EACH_MILLI = 45;

  private double squaredMillis;
  private long notedNanos;

  Stoppages(long nowNanos) {
    notedNanos = nowNanos;
  }

  /** The network thread has just lost this long. Gives whether others should hear of it at once. */
  synchronized boolean onStoodStill(long lostNanos, long nowNanos) {
    double lostMillis = Math.clamp(lostNanos / MILLI, 0, LONGEST_MILLIS);
    squaredMillis = faded(nowNanos) + lostMillis * lostMillis;
    notedNanos = nowNanos;
    return lostMillis >= LONGEST_MILLIS / 2 && squaredMillis > 2 * FORGIVEN;
  }

  synchronized long delayNanos(long nowNanos) {
    return (long) (MILLI * Math.max(0, faded(nowNanos) - FORGIVEN) / SQUARED_FOR_EACH_MILLI);
  }

  private double faded(long nowNanos) {
    return squaredMillis * Math.exp(Math.min(0, notedNanos - nowNanos) / FADING_NANOS);
  }
}
