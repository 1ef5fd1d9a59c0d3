package org.chainmail.witness;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** Tells any thread whether an event loop still comes round promptly. */
final class Pulse {
  private static final long EVERY_NANOS = 50_000_000;
  private static final long LATE_NANOS = 3 * EVERY_NANOS;

  private final EventLoop loop;
  private volatile long beatNanos;

  Pulse(EventLoop loop) {
    this.loop = loop;
    beat();
    var _ = loop.scheduleWithFixedDelay(this::beat, 0, EVERY_NANOS, TimeUnit.NANOSECONDS);
  }

  private void beat() {
    beatNanos = loop.ticker().nanoTime();
  }

  boolean isPrompt() {
    return loop.ticker().nanoTime() - beatNanos < LATE_NANOS;
  }
}
