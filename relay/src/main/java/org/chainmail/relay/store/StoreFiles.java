package org.chainmail.relay.store;

import com.google.common.collect.ImmutableMap;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.chainmail.protocol.Level;
import org.chainmail.storage.Database;
import org.chainmail.storage.DeferredRecords;
import org.chainmail.storage.Folder;
import org.chainmail.storage.GroupedLog;
import org.chainmail.storage.RecordLog;
import org.chainmail.storage.Records;
import org.chainmail.storage.SavedTable;
import org.chainmail.storage.StorageException;
import org.chainmail.storage.SyncTrail;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's entries, conversations, chunks, wraps and other facts, and the one rule that keeps
 * them in step on the disk: writes gather in memory, and a {@link #sync} makes the logs durable and
 * only then writes the facts, in one batch with the logs' ends. A start drops whatever lies past
 * those ends, and the replicated log supplies it again. Thread-safe.
 */
final class StoreFiles implements AutoCloseable {
  static final String CHUNKS = "chunks";
  static final String WRAPS = "wraps";

  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);

  private final Database database;
  private final SyncTrail trail;
  private final DeferredRecords facts;
  private final EntryLog entries;
  private final RecordLog chunks;
  private final GroupedLog wraps;
  private final ChainTable chains;
  private final SavedTable table;
  private final long mostUnsyncedBytes;

  /** Taken before {@link #writing}. */
  private final Object syncing = new Object();

  /** Fair, so that a command waits for the copy of one part of the table at most. */
  private final Lock writing = new ReentrantLock(true);

  private StoreMark synced;
  private volatile Level level;
  private volatile long position;
  private volatile long entryCount;

  /** After a failure, what is in memory may be half of a command, and must never be saved. */
  private volatile @Nullable RuntimeException failure;

  /** Takes the database over only if it returns. */
  StoreFiles(Database database, Folder folder, StoreMark mark, Tuning tuning) {
    this.database = database;
    database.sync(); // The mark may be one that a killed process wrote and did not sync.
    trail = trailOf(database);
    facts = new DeferredRecords(database);
    entries = new EntryLog(folder, mark.entriesEnd(), tuning.fileBytes);
    chunks = new RecordLog(folder, CHUNKS, mark.chunksEnd(), tuning.fileBytes);
    wraps = new GroupedLog(folder, WRAPS, mark.wrapsEnd(), tuning.shelfBytes);
    chains = new ChainTable(folder, tuning.tableHeapBytes, mark.table());
    table = chains.saved();
    mostUnsyncedBytes = tuning.mostUnsyncedBytes;
    synced = mark;
    level = mark.level();
    position = mark.position();
    entryCount = mark.entryCount();
  }

  /** Throws {@link StorageException} if the database has lost earlier writes. */
  static SyncTrail trailOf(Records database) {
    return new SyncTrail(
        database,
        ImmutableMap.of(
            Table.TRAIL_OF_FACTS, Table.TRAIL_OF_FACTS.key().toBytes(),
            Table.TRAIL_OF_PAYLOADS, Table.TRAIL_OF_PAYLOADS.key().toBytes()));
  }

  /** Without the facts that are not yet synced. */
  Database database() {
    return database;
  }

  Records facts() {
    return facts;
  }

  EntryLog entries() {
    return entries;
  }

  RecordLog chunks() {
    return chunks;
  }

  GroupedLog wraps() {
    return wraps;
  }

  /** Those whose files stay, and so may be merged. */
  List<RecordLog> lastingLogs() {
    return List.of(entries.log(), chunks, wraps.top());
  }

  boolean keepsPayloadsInLogs() {
    return StoreMark.keepsPayloadsInLogs(level);
  }

  ChainTable chains() {
    return chains;
  }

  Level level() {
    return level;
  }

  /** Within a write. */
  void raiseLevel(Level next) {
    if (level.isBelow(next)) {
      level = next;
    }
  }

  long position() {
    return position;
  }

  long entryCount() {
    return entryCount;
  }

  /** Runs the changes that bring the store to a position. Touches the disk only if it lags. */
  void write(long newPosition, Runnable changes) {
    amend(
        () -> {
          changes.run();
          position = newPosition;
        });
  }

  /** Likewise for changes that the replica makes by itself. No command or sync comes between. */
  void amend(Runnable changes) {
    whileWriting(
        () -> {
          changes.run();
          return true;
        });
    if (unsyncedBytes() > mostUnsyncedBytes) {
      sync();
    }
  }

  /** Within a write, adds a packed entry to the log and to its conversation's record. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the writer changes it.
  void append(ChainRecord chain, ByteBuffer packed) {
    entries.append(chain, packed, ++entryCount);
  }

  /** Returns once every write that had begun has ended. */
  void awaitWrites() {
    whileWriting(() -> true);
  }

  private long unsyncedBytes() {
    return entries.log().unflushedBytes()
        + chunks.unflushedBytes()
        + wraps.top().unflushedBytes()
        + table.log().unflushedBytes()
        + facts.openBytes();
  }

  boolean isFillingUp() {
    return unsyncedBytes() > mostUnsyncedBytes / 4;
  }

  /** Makes all writes so far durable. */
  void sync() {
    synchronized (syncing) {
      unlessFailed(
          () -> {
            if (position != synced.position() || unsyncedBytes() > 0) {
              commit();
            }
            return true;
          });
    }
  }

  private void commit() {
    while (whileWriting(table::copyNextPart)) {}
    StoreMark mark =
        whileWriting(
            () -> {
              facts.cut();
              return new StoreMark(
                  false,
                  level,
                  position,
                  entryCount,
                  entries.log().cut(),
                  table.cut(),
                  chunks.cut(),
                  wraps.top().cut());
            });
    lastingLogs().forEach(RecordLog::flush);
    table.log().flush();
    facts.commit(trail.extend(mark.asChanges()));
    database.sync();
    if (mark.table().start() != synced.table().start()) {
      table.log().dropBefore(mark.table().start());
    }
    synced = mark;
  }

  /** For {@link Conversion}: frees the logs' memory, but a crash still drops what they hold. */
  void spillIfFull() {
    for (RecordLog log : List.of(entries.log(), table.log())) {
      if (log.unflushedBytes() > mostUnsyncedBytes / 2) {
        log.cut();
        log.flush();
      }
    }
  }

  /** The files of a log that may be rewritten, after sealing the one that holds an address. */
  NavigableMap<Long, Long> sealedFiles(RecordLog log, long sealThrough) {
    synchronized (syncing) {
      sync();
      if (sealThrough >= log.sealedFiles().lastKey()) {
        log.seal();
      }
      return log.sealedFiles();
    }
  }

  /** Writes go on meanwhile, in memory. */
  void snapshot(Path newFolder) {
    synchronized (syncing) {
      sync();
      database.snapshot(newFolder);
      entries.log().linkInto(newFolder);
      chunks.linkInto(newFolder);
      wraps.linkInto(newFolder);
      table.log().linkInto(newFolder);
    }
  }

  private <T> T whileWriting(Supplier<T> work) {
    writing.lock();
    try {
      return unlessFailed(work);
    } finally {
      writing.unlock();
    }
  }

  private <T> T unlessFailed(Supplier<T> work) {
    RuntimeException earlier = failure;
    if (earlier != null) {
      throw earlier;
    }
    try {
      return work.get();
    } catch (RuntimeException | Error e) {
      failure = e instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(e);
      throw e;
    }
  }

  @Override
  public void close() {
    synchronized (syncing) {
      try {
        if (failure == null) {
          sync();
        }
      } catch (StorageException e) {
        LOG.warn("A store's last writes will be applied again at its next start: {}", e.toString());
      } finally {
        abandon();
      }
    }
  }

  /** Closes without saving. */
  void abandon() {
    writing.lock();
    try {
      failure = StorageException.closed();
      entries.log().close();
      chunks.close();
      wraps.close();
      table.close();
    } finally {
      writing.unlock();
      database.close();
    }
  }
}
