package org.chainmail.device.step;

/**
 * How long a device has watched for something. Its owner looks twice a second while the device
 * could learn of it, so a longer pause is a time offline or asleep, and does not count.
 */
public final class Patience {
  private static final long LONGEST_PAUSE_MILLIS = 1000;

  private long lookedAtMillis;
  private long spentMillis;

  public Patience(long nowMillis) {
    lookedAtMillis = nowMillis;
  }

  /** Notes a look, and gives the time so far. */
  public long spend(long nowMillis) {
    spentMillis += Math.min(nowMillis - lookedAtMillis, LONGEST_PAUSE_MILLIS);
    lookedAtMillis = nowMillis;
    return spentMillis;
  }
}
