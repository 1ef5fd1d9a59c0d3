package org.chainmail.relay.store;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.chainmail.storage.Database;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces the rewriting of a replica's files without their {@link Garbage}. For one thread. */
public final class Rewriter {
  private static final Logger LOG = LoggerFactory.getLogger(Rewriter.class);
  private static final long AWAIT_ROOM_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Any user can order an erasure, and must not keep the disk busy by doing so. */
  private static final int REST_PER_REWRITE = 19;

  private final int shard;
  private final LongSupplier spareBytes;
  private final LongSupplier nanoTime;
  private final Map<Garbage, Long> restsUntilNanos = new EnumMap<>(Garbage.class);

  public Rewriter(int shard, LongSupplier spareBytes, LongSupplier nanoTime) {
    this.shard = shard;
    this.spareBytes = spareBytes;
    this.nanoTime = nanoTime;
  }

  /** Call it every few seconds. It may take hours. */
  public void step(ChainStore store) {
    for (Garbage garbage : Garbage.values()) {
      long now = nanoTime.getAsLong();
      if (now - restsUntilNanos.getOrDefault(garbage, now) >= 0 && garbage.isIn(store.database())) {
        restsUntilNanos.put(garbage, clear(garbage, store.database(), now));
      }
    }
  }

  /** Every replica does this at about the same time, so filling the disk would stop them all. */
  private long clear(Garbage garbage, Database database, long startNanos) {
    long neededBytes = garbage.bytesToCopy(database) * 5 / 4;
    if (spareBytes.getAsLong() < neededBytes) {
      LOG.warn(
          "Shard {} needs {} bytes above the floor of free space to clear erased data from its files",
          shard,
          neededBytes);
      return startNanos + AWAIT_ROOM_NANOS;
    }
    garbage.clear(database);
    long endNanos = nanoTime.getAsLong();
    return endNanos + REST_PER_REWRITE * (endNanos - startNanos);
  }
}
