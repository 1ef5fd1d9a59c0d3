package org.chainmail.device.sending;

import org.chainmail.protocol.Limits;

/**
 * How many bytes of messages a device gathers into one run. A run that does not get through is
 * halved, down to a single message, so whatever would land alone also lands from a backlog.
 */
final class RunSize {
  /** This much crosses even the slowest link in well under a second. */
  static final int LEAST_BYTES = 4096;

  private static final int FIRST_BYTES = 64 * 1024;

  private int bytes = FIRST_BYTES;

  int bytes() {
    return bytes;
  }

  void onTooLong(int runBytes) {
    bytes = Math.clamp(runBytes / 2, LEAST_BYTES, bytes);
  }

  void onLandedReadily(int runBytes) {
    bytes = Math.clamp(2L * runBytes + LEAST_BYTES, bytes, Limits.BODY_BYTES);
  }
}
