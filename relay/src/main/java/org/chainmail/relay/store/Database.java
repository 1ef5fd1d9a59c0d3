package org.chainmail.relay.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/** One replica's RocksDB. Thread-safe; a call after {@link #close} throws instead of crashing. */
final class Database implements AutoCloseable {
  private static final String INCOMING = "incoming";
  private static final String OUTGOING = "outgoing";

  private final RocksDB rocks;
  private final ColumnFamilyHandle facts;
  private final ColumnFamilyHandle payloads;
  private final Tuning tuning;
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();
  private final CompactRangeOptions rewrite =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  private boolean closed;

  private interface Call<T> {
    T run() throws RocksDBException;
  }

  Database(Path folder, Tuning tuning) throws IOException {
    this.tuning = tuning;
    Files.createDirectories(folder);
    // A crash during a restore leaves a whole copy, which no erasure would ever reach.
    emptied(folder.resolveSibling(INCOMING));
    emptied(folder.resolveSibling(OUTGOING));
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try {
      rocks =
          RocksDB.open(
              tuning.database,
              folder.toString(),
              List.of(
                  new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.facts),
                  new ColumnFamilyDescriptor(
                      "payloads".getBytes(StandardCharsets.US_ASCII), tuning.payloads)),
              families);
    } catch (RocksDBException e) {
      throw new IOException("cannot open " + folder + ": " + e.getMessage(), e);
    }
    facts = families.get(0);
    payloads = families.get(1);
  }

  /** Puts a copy of a snapshot where a closed database was. A crash leaves one whole, or none. */
  static void restore(Path snapshot, Path folder) throws IOException {
    Path incoming = emptied(folder.resolveSibling(INCOMING));
    Files.createDirectories(incoming);
    try (Stream<Path> files = Files.list(snapshot)) {
      for (Path file : files.toList()) {
        Path copy = incoming.resolve(file.getFileName());
        if (Set.of("sst", "blob").contains(MoreFiles.getFileExtension(file))) {
          Files.createLink(copy, file);
        } else {
          Files.write(copy, Files.readAllBytes(file), CREATE_NEW, SYNC);
        }
      }
    }
    PrivateFiles.syncFolder(incoming);
    Path outgoing = Files.move(folder, emptied(folder.resolveSibling(OUTGOING)));
    Files.move(incoming, folder);
    emptied(outgoing);
  }

  private static Path emptied(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return folder;
  }

  byte @Nullable [] get(Table table, byte[] key) {
    return whileOpen(() -> Optional.ofNullable(rocks.get(family(table), key))).orElse(null);
  }

  /** Visits keys with a prefix in order, from {@code start}, until the visitor returns false. */
  void scan(Table table, byte[] prefix, byte[] start, BiPredicate<byte[], byte[]> visitor) {
    iterate(
        table,
        prefix,
        cursor -> {
          cursor.seek(start);
          while (cursor.isValid() && visitor.test(cursor.key(), cursor.value())) {
            cursor.next();
          }
        });
  }

  void scan(Table table, byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
    scan(table, prefix, prefix, visitor);
  }

  /** The last key with a prefix that is not after {@code limit}. */
  Optional<byte[]> floorKey(Table table, byte[] prefix, byte[] limit) {
    List<byte[]> found = new ArrayList<>();
    iterate(
        table,
        prefix,
        cursor -> {
          cursor.seekForPrev(limit);
          if (cursor.isValid()) {
            found.add(cursor.key());
          }
        });
    return found.stream().findFirst();
  }

  private void iterate(Table table, byte[] prefix, Consumer<RocksIterator> use) {
    whileOpen(
        () -> {
          try (Slice lower = new Slice(prefix);
              Slice upper = new Slice(successor(prefix));
              ReadOptions options =
                  new ReadOptions().setIterateLowerBound(lower).setIterateUpperBound(upper);
              RocksIterator cursor = rocks.newIterator(family(table), options)) {
            use.accept(cursor);
            cursor.status();
            return true;
          }
        });
  }

  private static byte[] successor(byte[] prefix) {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xff) {
      last--;
    }
    byte[] next = Arrays.copyOf(prefix, last + 1);
    next[last]++;
    return next;
  }

  /** Makes all the changes or none. They are durable after the next {@link #snapshot}. */
  void write(Changes changes) {
    whileOpen(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Changes.Change change : changes.list()) {
              if (change.value() == null) {
                batch.delete(family(change.table()), change.key());
              } else {
                batch.put(family(change.table()), change.key(), change.value());
              }
            }
            rocks.write(tuning.unlogged, batch);
            return true;
          }
        });
  }

  /** Flushes, and hard-links the files into a new folder. Writes go on meanwhile. */
  void snapshot(Path newFolder) {
    whileOpen(
        () -> {
          try (org.rocksdb.Checkpoint checkpoint = org.rocksdb.Checkpoint.create(rocks)) {
            checkpoint.createCheckpoint(newFolder.toString());
            return true;
          }
        });
  }

  /** The size of the files that {@link #rewritePayloads} would copy. */
  long payloadBytes() {
    return whileOpen(
        () ->
            rocks.getLongProperty(payloads, "rocksdb.live-blob-file-size")
                + rocks.getLongProperty(payloads, "rocksdb.live-sst-files-size"));
  }

  /** Rewrites every payload file without what was overwritten or deleted. Slow. */
  void rewritePayloads() {
    whileOpen(
        () -> {
          collectPayloadGarbage(true);
          compact(payloads, null, null);
          collectPayloadGarbage(false);
          return true;
        });
  }

  /** About the size of the files that {@link #rewrite} would copy. */
  long bytesOf(Table table) {
    byte[] prefix = table.key().toBytes();
    return whileOpen(
        () -> {
          try (Slice start = new Slice(prefix);
              Slice end = new Slice(successor(prefix))) {
            List<Range> whole = List.of(new Range(start, end));
            return rocks
                .getApproximateSizes(family(table), whole, SizeApproximationFlag.INCLUDE_FILES)[0];
          }
        });
  }

  /** Rewrites the files of a table that holds no payloads, without what was deleted. Slow. */
  void rewrite(Table table) {
    byte[] prefix = table.key().toBytes();
    whileOpen(
        () -> {
          compact(facts, prefix, successor(prefix));
          return true;
        });
  }

  private void compact(ColumnFamilyHandle family, byte @Nullable [] start, byte @Nullable [] end)
      throws RocksDBException {
    try {
      rocks.compactRange(family, start, end, rewrite);
    } catch (RocksDBException e) {
      if (rewrite.canceled()) {
        throw closed();
      }
      throw e;
    }
  }

  private void collectPayloadGarbage(boolean on) throws RocksDBException {
    rocks.setOptions(
        payloads,
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(on)
            .setBlobGarbageCollectionAgeCutoff(1)
            .build());
  }

  private static StorageException closed() {
    return new StorageException(StorageException.Cause.CLOSED, "the replica is closed");
  }

  private ColumnFamilyHandle family(Table table) {
    return table.payload ? payloads : facts;
  }

  private <T> T whileOpen(Call<T> call) {
    lifetime.readLock().lock();
    try {
      if (closed) {
        throw closed();
      }
      return call.run();
    } catch (RocksDBException e) {
      throw new StorageException(e);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  @Override
  public void close() {
    rewrite.setCanceled(true);
    lifetime.writeLock().lock();
    try {
      closed = true;
      rocks.close();
    } finally {
      lifetime.writeLock().unlock();
    }
  }
}
