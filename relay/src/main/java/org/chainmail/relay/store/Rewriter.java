package org.chainmail.relay.store;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.chainmail.storage.Database;
import org.chainmail.storage.GroupedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the rewriting of a replica's files: without their {@link Garbage} and what is {@link
 * Erased}, into the right sizes, or for a {@link Relocation}. For one thread.
 */
public final class Rewriter {
  private static final Logger LOG = LoggerFactory.getLogger(Rewriter.class);
  private static final long AWAIT_ROOM_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Any user can order an erasure, and must not keep the disk busy by doing so. */
  private static final int REST_PER_REWRITE = 19;

  /** All shelves of a row fill at about the same time. */
  private static final int PASSES_A_STEP = 4;

  static final int BLOB_FILES_ALLOWED = 128;

  private static final long MERGE_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MERGE_ROOM_BYTES = 4L << 30;

  /** Merging blob files copies them all, so it waits until that is this little for each. */
  private static final long COPIED_A_BLOB_FILE_BYTES = 4 << 20;

  private final int shard;
  private final LongSupplier spareBytes;
  private final LongSupplier nanoTime;
  private final Map<Enum<?>, Long> restsUntilNanos = new HashMap<>();
  private boolean maySplit = true;
  private long nextMergeNanos;

  public Rewriter(int shard, LongSupplier spareBytes, LongSupplier nanoTime) {
    this.shard = shard;
    this.spareBytes = spareBytes;
    this.nanoTime = nanoTime;
    nextMergeNanos = nanoTime.getAsLong() + MERGE_EVERY_NANOS;
  }

  /** Call it every few seconds. It may take hours. */
  public void step(ChainStore store) {
    StoreFiles files = store.files();
    for (Erased erased : Erased.values()) {
      long now = nanoTime.getAsLong();
      if (hasRested(erased, now) && erased.isIn(files)) {
        restsUntilNanos.put(erased, restAfter(now, erased.clear(files, this::hasRoomFor)));
      }
    }
    for (Garbage garbage : Garbage.values()) {
      long now = nanoTime.getAsLong();
      if (hasRested(garbage, now)) {
        clear(garbage, files, now);
      }
    }
    if (files.keepsPayloadsInLogs()) {
      sortFiles(files);
    }
    long now = nanoTime.getAsLong();
    if (now - nextMergeNanos >= 0) {
      nextMergeNanos = now + MERGE_EVERY_NANOS;
      maySplit = true; // A snapshot from another replica may have brought more.
      mergeFiles(files);
    }
  }

  private boolean hasRested(Enum<?> task, long nowNanos) {
    return nowNanos - restsUntilNanos.getOrDefault(task, nowNanos) >= 0;
  }

  private void clear(Garbage garbage, StoreFiles files, long nowNanos) {
    Relocation relocation = new Relocation(files, garbage);
    if (!relocation.isUnderWay() && !garbage.isIn(files)) {
      return;
    }
    if (!hasRoomFor(garbage.bytesToCopy(files))) {
      restsUntilNanos.put(garbage, restAfter(nowNanos, false));
    } else if (relocation.isUnderWay()) {
      relocation.step();
      if (!relocation.isUnderWay()) {
        LOG.info("Shard {} has moved its {} to the files of level 4", shard, garbage.contents);
      }
    } else {
      garbage.clear(files);
      restsUntilNanos.put(garbage, restAfter(nowNanos, true));
    }
  }

  /** So that a later erasure or revocation has little to rewrite. */
  private void sortFiles(StoreFiles files) {
    GroupedLog wraps = files.wraps();
    for (int passes = 0;
        passes < PASSES_A_STEP
            && spareBytes.getAsLong() >= files.chunks().fileBytes()
            && wraps.passDown(files.sealedFiles(wraps.top(), -1)); ) {
      passes++;
    }
    if (maySplit && spareBytes.getAsLong() >= MERGE_ROOM_BYTES) {
      maySplit = FileSizes.splitOneLarge(files, files.entries().log());
    }
  }

  /** Each start and snapshot takes longer for every file. */
  private void mergeFiles(StoreFiles files) {
    if (spareBytes.getAsLong() >= MERGE_ROOM_BYTES) {
      files.lastingLogs().forEach(log -> FileSizes.mergeSmall(files, log));
    }
    Database database = files.database();
    long bytes = database.familyBytes(Table.CHUNK);
    if (database.blobFiles(Table.CHUNK) > BLOB_FILES_ALLOWED + bytes / COPIED_A_BLOB_FILE_BYTES
        && spareBytes.getAsLong() >= MERGE_ROOM_BYTES + bytes) {
      database.rewriteFamily(Table.CHUNK);
    }
  }

  /** Every replica does this at about the same time, so filling the disk would stop them all. */
  private boolean hasRoomFor(long copiedBytes) {
    long neededBytes = copiedBytes * 5 / 4;
    boolean hasRoom = spareBytes.getAsLong() >= neededBytes;
    if (!hasRoom) {
      LOG.warn(
          "Shard {} needs {} bytes above the floor of free space to clear erased data from its files",
          shard,
          neededBytes);
    }
    return hasRoom;
  }

  private long restAfter(long startNanos, boolean hadRoom) {
    long endNanos = nanoTime.getAsLong();
    return endNanos + (hadRoom ? REST_PER_REWRITE * (endNanos - startNanos) : AWAIT_ROOM_NANOS);
  }
}
