package org.chainmail.client;

import java.time.Duration;

/**
 * When a message reached this device, by the hospital's time.
 *
 * @param awaited whether it was pushed to a device that was awake, up to date and able to read it,
 *     so that a delay cannot be put down to that device
 */
public record Arrival(long atMillis, boolean awaited) {
  public static final long TOLERANCE_MILLIS = Duration.ofMinutes(2).toMillis();

  /** Whether a time of writing is close enough to be believed. */
  public boolean bearsOut(long writtenAtMillis) {
    return Math.abs(atMillis - writtenAtMillis) <= TOLERANCE_MILLIS;
  }
}
