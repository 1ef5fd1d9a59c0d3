package org.chainmail.relay.lodging;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * How long receipts wait for the witnesses. Chat must go on without them, so those that are late by
 * a second, at once or in a row, are not waited for in the next five.
 */
final class WitnessPatience {
  private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MOST_LATE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long EXCUSED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long lateNanos;
  private OptionalLong excusedAtNanos = OptionalLong.empty();

  /** 0 while they are excused. */
  long allowedNanos(long nowNanos) {
    return isExcused(nowNanos) ? 0 : PROMPT_NANOS + MOST_LATE_NANOS - lateNanos;
  }

  /** Gives false if this wait has used the patience up. */
  boolean onWaited(long startNanos, long nowNanos) {
    if (isExcused(nowNanos)) {
      return true; // Another shard's wait has.
    }
    long overNanos = nowNanos - startNanos - PROMPT_NANOS;
    lateNanos = overNanos <= 0 ? 0 : lateNanos + overNanos;
    if (lateNanos < MOST_LATE_NANOS) {
      return true;
    }
    lateNanos = 0;
    excusedAtNanos = OptionalLong.of(nowNanos);
    return false;
  }

  private boolean isExcused(long nowNanos) {
    return excusedAtNanos.isPresent() && nowNanos - excusedAtNanos.getAsLong() < EXCUSED_NANOS;
  }
}
