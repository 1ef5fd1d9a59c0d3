package org.chainmail.lab.sim.devices;

import org.chainmail.wire.relay.DeviceFrame;

/** What a device has told the relay of its page. One that stays in use says so once a minute. */
final class Watch {
  /** Short of a minute, for a clock that runs fast. */
  private static final long LEAST_GAP_MILLIS = 55_000;

  private boolean watching;
  private long saidAtMillis;

  /** For every frame, in order. */
  boolean isRenewedBy(DeviceFrame frame, long nowMillis) {
    if (!frame.hasWatching()) {
      return false;
    }
    boolean isDue = watching && nowMillis - saidAtMillis >= LEAST_GAP_MILLIS;
    watching = frame.getWatching();
    saidAtMillis = nowMillis;
    return isDue && watching;
  }
}
