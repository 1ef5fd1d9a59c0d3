package org.chainmail.consensus.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Spaces out transfers to a rate, without blocking a thread. Thread-safe. */
final class TransferPacer {
  private final LongSupplier bytesASecond;
  private long freeAtNanos = System.nanoTime();

  TransferPacer(LongSupplier bytesASecond) {
    this.bytesASecond = bytesASecond;
  }

  /** An executor that waits until it is the turn of this many bytes. */
  synchronized Executor turnFor(long bytes, Executor executor) {
    long nowNanos = System.nanoTime();
    long waitNanos = Math.max(0, freeAtNanos - nowNanos);
    freeAtNanos = nowNanos + waitNanos + TimeUnit.SECONDS.toNanos(bytes) / bytesASecond.getAsLong();
    return waitNanos == 0
        ? executor
        : CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, executor);
  }
}
