package org.chainmail.consensus.placement;

/**
 * What a leader would add to each message because its host gives its processors to others. A probe
 * hardly notices that if it comes in short slices, but a message passes a dozen busy threads. It
 * reads no clock. Any thread may ask.
 */
public final class StolenDelay {
  /** Fitted to a leader that lost 53% of its time, and took 107 ms longer than the median one. */
  private static final double SCALE_MILLIS = 180;

  private static final double LARGEST_SHARE = 0.8;
  private static final long WINDOW_NANOS = 800_000_000;

  private double stolenSeconds = Double.NaN;
  private long readNanos;
  private volatile int millis;

  /** Takes the time stolen from the average processor since it started, or NaN. For one thread. */
  public void onReading(double seconds, long nowNanos) {
    if (Double.isNaN(stolenSeconds) || nowNanos - readNanos >= WINDOW_NANOS) {
      double share =
          Math.clamp(1e9 * (seconds - stolenSeconds) / (nowNanos - readNanos), 0, LARGEST_SHARE);
      millis = (int) (SCALE_MILLIS * share * share / (1 - share));
      stolenSeconds = seconds;
      readNanos = nowNanos;
    }
  }

  public int millis() {
    return millis;
  }
}
