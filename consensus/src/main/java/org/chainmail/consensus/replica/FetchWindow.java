package org.chainmail.consensus.replica;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * How many chunks of a snapshot to ask for at once. A chunk that takes longer than the quickest one
 * did has waited in a queue, as messages then do too. So the window grows until chunks wait, and if
 * even a single one does, it rests between them. Thread-safe.
 */
final class FetchWindow {
  static final int MOST = 8;
  private static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Semaphore open = new Semaphore(1);
  private double wanted = 1;
  private int size = 1;
  private long quickestNanos = Long.MAX_VALUE;

  void enter() {
    open.acquireUninterruptibly();
  }

  /** For a chunk of full size, before it {@link #leave}s. Gives how long to rest until then. */
  synchronized long onFetched(long nanos) {
    quickestNanos = Math.min(quickestNanos, nanos);
    boolean waited = nanos - quickestNanos > TOLERATED_NANOS;
    wanted = Math.clamp(wanted + (waited ? -2 : 1) / wanted, 1, MOST);
    return waited && size == 1 ? nanos / 2 : 0;
  }

  synchronized void leave() {
    int change = Integer.signum((int) wanted - size);
    size += change;
    open.release(1 + change);
  }

  synchronized int size() {
    return size;
  }
}
