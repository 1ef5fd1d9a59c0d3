package org.chainmail.relay.store;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.chainmail.storage.Database;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces the rewriting of a replica's files without their {@link Garbage}, or into fewer. For one thread. */
public final class Rewriter {
  private static final Logger LOG = LoggerFactory.getLogger(Rewriter.class);
  private static final long AWAIT_ROOM_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Any user can order an erasure, and must not keep the disk busy by doing so. */
  private static final int REST_PER_REWRITE = 19;

  /** The newest files are the most read, and a copy of them would not be in the system's cache. */
  static final int SMALL_FILES_ALLOWED = 128;

  private static final long MERGE_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MERGE_ROOM_BYTES = 4L << 30;

  /** Merging blob files copies them all, so it waits until that is this little for each. */
  private static final long COPIED_A_BLOB_FILE_BYTES = 4 << 20;

  private final int shard;
  private final LongSupplier spareBytes;
  private final LongSupplier nanoTime;
  private final Map<Garbage, Long> restsUntilNanos = new EnumMap<>(Garbage.class);
  private long nextMergeNanos;

  public Rewriter(int shard, LongSupplier spareBytes, LongSupplier nanoTime) {
    this.shard = shard;
    this.spareBytes = spareBytes;
    this.nanoTime = nanoTime;
    nextMergeNanos = nanoTime.getAsLong() + MERGE_EVERY_NANOS;
  }

  /** Call it every few seconds. It may take hours. */
  public void step(ChainStore store) {
    for (Garbage garbage : Garbage.values()) {
      long now = nanoTime.getAsLong();
      if (now - restsUntilNanos.getOrDefault(garbage, now) >= 0 && garbage.isIn(store.database())) {
        restsUntilNanos.put(garbage, clear(garbage, store.database(), now));
      }
    }
    long now = nanoTime.getAsLong();
    if (now - nextMergeNanos >= 0) {
      nextMergeNanos = now + MERGE_EVERY_NANOS;
      mergeFiles(store.database());
    }
  }

  /** Every flush adds files, and each start, flush and snapshot takes longer for every one. */
  private void mergeFiles(Database database) {
    if (spareBytes.getAsLong() >= MERGE_ROOM_BYTES) {
      database.mergeSmallFiles(Table.ENTRY, SMALL_FILES_ALLOWED);
    }
    long bytes = database.familyBytes(Table.CHUNK);
    if (database.blobFiles(Table.CHUNK) > SMALL_FILES_ALLOWED + bytes / COPIED_A_BLOB_FILE_BYTES
        && spareBytes.getAsLong() >= MERGE_ROOM_BYTES + bytes) {
      database.rewriteFamily(Table.CHUNK);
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
