package org.chainmail.consensus.placement;

/** How a server's recent delay compares with that of another which could do its work. */
public enum Slowness {
  NONE,

  /** People may notice, but so much may come of an uneven load, and would move with it. */
  MARKED,

  /** Anything is better than waiting for it. */
  GROSS;

  /** Less would not be noticed beside a device's own round trip. */
  public static final int LEAST_MILLIS = 15;

  private static final int GROSS_MILLIS = 150;
  private static final int SLOWER_BY = 4;

  public static Slowness of(long delayMillis, long othersDelayMillis) {
    long excess = excessMillis(delayMillis, othersDelayMillis);
    return excess > GROSS_MILLIS - LEAST_MILLIS ? GROSS : excess > 0 ? MARKED : NONE;
  }

  /** By how much it is too slow, if that is positive. */
  static long excessMillis(long delayMillis, long othersDelayMillis) {
    return delayMillis - SLOWER_BY * othersDelayMillis - LEAST_MILLIS;
  }
}
