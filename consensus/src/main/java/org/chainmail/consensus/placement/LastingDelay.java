package org.chainmail.consensus.placement;

/**
 * The mean of a delay over the last 15 s or so. A node gives work up by its present delay, but is
 * given work by this, since it may look well only for having none. It reads no clock.
 */
public final class LastingDelay {
  private static final double FADING_NANOS = 15e9;

  /** So that the worst spell is forgotten within a minute. */
  private static final int MOST_MILLIS = 500;

  private double meanMillis;
  private long lastMillis;
  private long notedNanos;

  public LastingDelay(long nowNanos) {
    notedNanos = nowNanos;
  }

  /** Takes the delay from now on, and gives the mean so far. */
  public int note(long delayMillis, long nowNanos) {
    meanMillis -= (lastMillis - meanMillis) * Math.expm1((notedNanos - nowNanos) / FADING_NANOS);
    lastMillis = Math.min(delayMillis, MOST_MILLIS);
    notedNanos = nowNanos;
    return (int) meanMillis;
  }
}
