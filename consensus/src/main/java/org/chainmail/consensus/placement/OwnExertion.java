package org.chainmail.consensus.placement;

import java.util.concurrent.TimeUnit;

/** Whether a node's delay comes from work that would slow any node. Thread-safe. */
public final class OwnExertion {
  /** A node that has just started loads its stores and compiles its code, however well it is. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Until the probes that a bulk load delayed no longer count. */
  private static final long AFTER_LOAD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long startedNanos;
  private volatile long loadedNanos;

  public OwnExertion(long nowNanos) {
    startedNanos = nowNanos;
    loadedNanos = nowNanos;
  }

  public void onBulkLoad(long nowNanos) {
    loadedNanos = nowNanos;
  }

  public boolean explainsDelay(long nowNanos) {
    return nowNanos - startedNanos < WARM_UP_NANOS || nowNanos - loadedNanos < AFTER_LOAD_NANOS;
  }
}
