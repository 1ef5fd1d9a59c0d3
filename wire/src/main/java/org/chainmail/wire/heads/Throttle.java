package org.chainmail.wire.heads;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Runs a task at once when idle, and at most once a period when busy, so that what gathers in
 * between shares one write. For use on its event loop only.
 */
public final class Throttle {
  private final EventLoop loop;
  private final long periodNanos;
  private final Runnable task;
  private long lastRunNanos;
  private boolean scheduled;

  public Throttle(EventLoop loop, Duration period, Runnable task) {
    this.loop = loop;
    this.periodNanos = period.toNanos();
    this.task = task;
    this.lastRunNanos = loop.ticker().nanoTime() - periodNanos;
  }

  /** The task runs after this call, never within it. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer only hands the task over.
  public void request() {
    if (scheduled || loop.isShuttingDown()) {
      return;
    }
    scheduled = true;
    long waitNanos = lastRunNanos + periodNanos - loop.ticker().nanoTime();
    if (waitNanos <= 0) {
      loop.execute(this::run);
    } else {
      // A scheduled task's exception would vanish in its future; an executed one's is logged.
      loop.schedule(() -> loop.execute(this::run), waitNanos, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * As {@link #request}, but without waiting for the period, unless a run is already on its way.
   */
  public void requestAtOnce() {
    lastRunNanos = loop.ticker().nanoTime() - periodNanos;
    request();
  }

  private void run() {
    scheduled = false;
    lastRunNanos = loop.ticker().nanoTime();
    task.run();
  }
}
