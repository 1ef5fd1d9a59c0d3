package org.chainmail.lab.bench.worker;

import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * The run's time, which is the coordinator's. The offset to it is measured over and over by round
 * trips, as NTP does, so hosts' clocks may differ and drift. Thread-safe.
 */
final class RunClock {
  private static final int TRIPS = 8;

  /** Asks the coordinator for its {@link System#nanoTime}. */
  interface Source {
    long nanos() throws IOException;
  }

  private final LongSupplier local;
  private volatile long offsetNanos;
  private volatile long zeroNanos;
  private volatile long worstUncertaintyNanos;

  RunClock(LongSupplier local) {
    this.local = local;
  }

  /** Call it from one thread, about once a second. */
  void adjust(Source coordinator) throws IOException {
    // The coordinator read its clock between question and answer, which bounds the offset.
    long low = Long.MIN_VALUE;
    long high = Long.MAX_VALUE;
    for (int i = 0; i < TRIPS; i++) {
      long asked = local.getAsLong();
      long remote = coordinator.nanos();
      low = Math.max(low, remote - local.getAsLong());
      high = Math.min(high, remote - asked);
    }
    // An offset that still fits is kept. On the coordinator's own host it is 0, and always fits.
    long offset = offsetNanos >= low && offsetNanos <= high ? offsetNanos : low + (high - low) / 2;
    long uncertainty = offset == 0 ? 0 : Math.max(offset - low, high - offset);
    offsetNanos = offset;
    worstUncertaintyNanos = Math.max(worstUncertaintyNanos, uncertainty);
  }

  void start(long coordinatorNanos) {
    zeroNanos = coordinatorNanos;
    worstUncertaintyNanos = 0;
  }

  long nowMicros() {
    return microsAt(local.getAsLong());
  }

  long microsAt(long localNanos) {
    return (localNanos + offsetNanos - zeroNanos) / 1000;
  }

  /** The most that this clock can have been wrong by, at any adjustment since the start. */
  long uncertaintyMicros() {
    return Math.ceilDiv(worstUncertaintyNanos, 1000);
  }
}
