package org.chainmail.client.sqlite;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells damage from a torn write. SQLite drops its log from the first bad frame on, which is right
 * only if that frame was never synced. So the store counts its commits, and a file beside it
 * repeats the count after each. Only a commit that holds an unsaved send waits for that file, since
 * an older count is still true.
 */
final class CommitCount implements AutoCloseable {
  static final String SUFFIX = ".commits";
  private static final Logger LOG = LoggerFactory.getLogger(CommitCount.class);
  private static final int RECORD_BYTES = Long.BYTES + Integer.BYTES;
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

  private final SqliteConnection db;
  private final byte[] fileIdentity;
  private final RandomAccessFile file;
  private final AtomicBoolean syncDue = new AtomicBoolean();
  private long changedRows;
  private boolean syncsAtOnce;

  /** Throws a {@code StoreFailure} if the store lacks a commit that it had synced. */
  CommitCount(SqliteConnection db, Path store, byte[] fileIdentity) throws IOException {
    this.db = db;
    this.fileIdentity = fileIdentity;
    Path beside = store.resolveSibling(store.getFileName() + SUFFIX);
    if (!Files.exists(beside)) {
      PrivateFiles.writeUnlessPresent(beside, new byte[RECORD_BYTES]);
    }
    long synced = decode(Files.readAllBytes(beside)); // First, as another process may commit.
    db.run("CREATE TABLE IF NOT EXISTS commits (id INTEGER PRIMARY KEY, count INTEGER NOT NULL)");
    long held = db.number("SELECT coalesce(max(count), 0) FROM commits");
    if (held < synced) {
      throw db.damaged(new IOException("it has lost its last " + (synced - held) + " commits"));
    }
    file = new RandomAccessFile(beside.toFile(), "rw");
  }

  void syncWithTheNext() {
    syncsAtOnce = true;
  }

  synchronized boolean isSynced() {
    return !syncDue.get();
  }

  /** Ends the open transaction. One that changed nothing is not counted, and so costs no sync. */
  void commit() {
    long changed = db.number("SELECT total_changes()");
    if (changed == changedRows) {
      db.run("COMMIT");
      return;
    }
    long count =
        db.number(
            "INSERT INTO commits VALUES (0, 1) ON CONFLICT DO UPDATE SET count = count + 1 RETURNING count");
    changedRows = changed + 1;
    db.run("COMMIT");
    repeat(count);
  }

  private void repeat(long count) {
    try {
      file.seek(0);
      file.write(ByteBuffer.allocate(RECORD_BYTES).putLong(count).putInt(checksum(count)).array());
    } catch (IOException e) {
      LOG.debug("An older count stays", e);
    }
    boolean wasDue = syncDue.getAndSet(true);
    if (syncsAtOnce) {
      syncsAtOnce = false;
      sync();
    } else if (!wasDue) {
      SOON.execute(this::sync);
    }
  }

  private synchronized void sync() {
    try {
      if (syncDue.getAndSet(false)) {
        file.getFD().sync();
      }
    } catch (IOException e) {
      LOG.debug("An older count may come back", e);
    }
  }

  /** 0 if the record is torn, or is a copy's, whose files may have been read at different times. */
  private long decode(byte[] record) {
    ByteBuffer in = ByteBuffer.wrap(record);
    return record.length == RECORD_BYTES && in.getInt(Long.BYTES) == checksum(in.getLong(0))
        ? in.getLong(0)
        : 0;
  }

  private int checksum(long count) {
    return Hashing.crc32c().newHasher().putBytes(fileIdentity).putLong(count).hash().asInt();
  }

  @Override
  public synchronized void close() {
    syncDue.set(false);
    try {
      file.close();
    } catch (IOException e) {
      LOG.debug("An older count may come back", e);
    }
  }
}
