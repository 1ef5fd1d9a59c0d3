package org.chainmail.wire.monitor;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Says whether a disk's syncs are worth overlapping. Thread-safe. */
public final class SyncTimes {
  /** A quicker sync seldom finds another under way, and so would only pay for waking a thread. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Each sync counts for one part in this many. */
  private static final int SMOOTHING = 8;

  private final AtomicLong usualNanos = new AtomicLong();

  public void record(long tookNanos) {
    usualNanos.accumulateAndGet(tookNanos, (usual, took) -> usual + (took - usual) / SMOOTHING);
  }

  public boolean areSlow() {
    return usualNanos.get() > SLOW_NANOS;
  }
}
