package org.chainmail.lab.bench.worker;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Notices when an event loop comes late for a timer. Bytes that it reads next have waited in their
 * socket for the generator, and not on the network. Confined to that loop.
 */
final class LoopWatch {
  private static final long BEAT_NANOS = 2_000_000;

  private boolean running;
  private long dueNanos;
  private long lastDueNanos;
  private boolean wasLate;

  void start(EventLoop loop, BooleanSupplier isOver) {
    long now = System.nanoTime();
    wasLate = running && now - dueNanos > BEAT_NANOS;
    lastDueNanos = dueNanos;
    dueNanos = now + BEAT_NANOS;
    running = !isOver.getAsBoolean();
    if (running) {
      var _ = loop.schedule(() -> start(loop, isOver), BEAT_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** Since when the loop has been away from its sockets, or the time given if it has kept up. */
  long busySince(long nowNanos) {
    if (running && wasLate) {
      return lastDueNanos;
    }
    return running && nowNanos - dueNanos > BEAT_NANOS ? dueNanos : nowNanos;
  }
}
