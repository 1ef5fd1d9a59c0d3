package org.chainmail.client;

/**
 * One moment by two clocks.
 *
 * @param hospitalMillis by the authority's, as far as the device knows; messages are dated by it
 * @param errorMillis how far the device's own is known to be ahead, or zero; tell the user
 * @param earliestMillis the hospital's time, less what the authority's clock was lately put forward
 */
public record DeviceTime(long hospitalMillis, long errorMillis, long earliestMillis) {
  public DeviceTime(long hospitalMillis, long errorMillis) {
    this(hospitalMillis, errorMillis, hospitalMillis);
  }
}
