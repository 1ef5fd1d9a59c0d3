package org.chainmail.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
import org.chainmail.wire.NativeFolder;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A RocksDB. Thread-safe; a call after {@link #close} throws instead of crashing. */
public final class RocksDatabase implements Database {
  private static final String INCOMING = "incoming";
  private static final String OUTGOING = "outgoing";

  /**
   * How a database is laid out and written.
   *
   * @param logged false for a caller with a log of its own: its writes are durable only after the
   *     next {@link #snapshot}
   * @param groupBytes the length of the families' prefix extractor, or 0. A scan of a shorter
   *     prefix is slow.
   */
  public record Layout(
      DBOptions options, List<ColumnFamilyDescriptor> families, boolean logged, int groupBytes) {}

  private record Scratch(ByteBuffer key, ByteBuffer value) {}

  private static final int SCRATCH_BYTES = 4096;
  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(
          () ->
              new Scratch(
                  ByteBuffer.allocateDirect(SCRATCH_BYTES),
                  ByteBuffer.allocateDirect(SCRATCH_BYTES)));

  private final RocksDB rocks;
  private final WriteOptions writing;
  private final int groupBytes;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();
  private final CompactRangeOptions rewrite =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  private boolean closed;

  private interface Call<T> {
    T run() throws RocksDBException;
  }

  public RocksDatabase(Path folder, Layout layout) throws IOException {
    groupBytes = layout.groupBytes;
    Files.createDirectories(folder);
    try {
      rocks = RocksDB.open(layout.options, folder.toString(), layout.families, families);
      writing = new WriteOptions().setDisableWAL(!layout.logged);
    } catch (RocksDBException e) {
      throw new IOException(
          "cannot open " + folder + ": " + e.getMessage(), new StorageException(e));
    }
  }

  /** Before any other use of RocksDB. */
  public static void loadLibrary() {
    try {
      NativeLibraryLoader.getInstance()
          .loadLibrary(NativeFolder.ofThisProcess().map(Path::toString).orElse(null));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack RocksDB's native library", e);
    }
    RocksDB.loadLibrary();
  }

  private RocksDatabase(Layout layout, RocksDB rocks, List<ColumnFamilyHandle> families) {
    this.rocks = rocks;
    this.families.addAll(families);
    groupBytes = layout.groupBytes;
    writing = new WriteOptions();
  }

  /** See {@link Databases#openSnapshot}. */
  public static RocksDatabase openSnapshot(Path folder, Layout layout, Set<String> toCheck)
      throws IOException {
    RocksDatabase snapshot;
    try (Options defaults = new Options()) {
      // An earlier release's snapshot lacks the last families.
      int count = Math.max(1, RocksDB.listColumnFamilies(defaults, folder.toString()).size());
      List<ColumnFamilyDescriptor> wanted = layout.families.stream().limit(count).toList();
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      RocksDB rocks = RocksDB.openReadOnly(layout.options, folder.toString(), wanted, handles);
      snapshot = new RocksDatabase(layout, rocks, handles);
    } catch (RocksDBException e) {
      throw new StorageException(
          StorageException.Cause.DAMAGE, folder + " does not open: " + e.getMessage());
    }
    try {
      for (String name : toCheck) {
        snapshot.check(folder.resolve(name));
      }
      return snapshot;
    } catch (IOException | RuntimeException e) {
      snapshot.close();
      throw e;
    }
  }

  private void check(Path file) throws IOException {
    switch (MoreFiles.getFileExtension(file)) {
      case "sst" -> whileOpen(() -> checkTable(file));
      case "blob" -> {
        if (!BlobFile.isIntact(file, whileOpen(this::familiesWithBlobs))) {
          throw new StorageException(StorageException.Cause.DAMAGE, file + " fails its checksum");
        }
      }
      default -> {} // Opening has read the rest.
    }
  }

  private static boolean checkTable(Path file) throws RocksDBException {
    try (Options defaults = new Options();
        SstFileReader reader = new SstFileReader(defaults)) {
      reader.open(file.toString());
      reader.verifyChecksum();
      return true;
    }
  }

  private List<Integer> familiesWithBlobs() throws RocksDBException {
    List<Integer> ids = new ArrayList<>();
    for (ColumnFamilyHandle family : families) {
      if (rocks.getLongProperty(family, "rocksdb.num-blob-files") > 0) {
        ids.add(family.getID());
      }
    }
    return ids;
  }

  /** A crash during a {@link #restore} leaves a whole copy, which no erasure would ever reach. */
  public static void deleteUnfinishedRestore(Path folder) throws IOException {
    emptied(folder.resolveSibling(INCOMING));
    emptied(folder.resolveSibling(OUTGOING));
  }

  /** See {@link Databases#restore}. */
  public static void restore(Path snapshot, Path folder) throws IOException {
    Path incoming = emptied(folder.resolveSibling(INCOMING));
    Files.createDirectories(incoming);
    try (Stream<Path> files = Files.list(snapshot)) {
      for (Path file : files.toList()) {
        Path copy = incoming.resolve(file.getFileName());
        if (Set.of("sst", "blob", Segments.EXTENSION).contains(MoreFiles.getFileExtension(file))) {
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

  @Override
  public byte @Nullable [] get(KeySpace space, byte[] key) {
    return whileOpen(() -> Optional.ofNullable(rocks.get(family(space), key))).orElse(null);
  }

  @Override
  public void scan(
      KeySpace space, byte[] prefix, byte[] start, BiPredicate<byte[], byte[]> visitor) {
    iterate(
        space,
        prefix,
        cursor -> {
          cursor.seek(start);
          while (cursor.isValid() && visitor.test(cursor.key(), cursor.value())) {
            cursor.next();
          }
        });
  }

  @Override
  public Optional<byte[]> floorKey(KeySpace space, byte[] prefix, byte[] limit) {
    List<byte[]> found = new ArrayList<>();
    iterate(
        space,
        prefix,
        cursor -> {
          cursor.seekForPrev(limit);
          if (cursor.isValid()) {
            found.add(cursor.key());
          }
        });
    return found.stream().findFirst();
  }

  private void iterate(KeySpace space, byte[] prefix, Consumer<RocksIterator> use) {
    whileOpen(
        () -> {
          try (Slice lower = new Slice(prefix);
              Slice upper = new Slice(successor(prefix));
              ReadOptions options =
                  new ReadOptions()
                      .setIterateLowerBound(lower)
                      .setIterateUpperBound(upper)
                      .setTotalOrderSeek(prefix.length < groupBytes)
                      .setPrefixSameAsStart(groupBytes > 0 && prefix.length >= groupBytes);
              RocksIterator cursor = rocks.newIterator(family(space), options)) {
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

  @Override
  public void write(Changes changes) {
    whileOpen(
        () -> {
          try (WriteBatch batch =
              new WriteBatch(Ints.saturatedCast(changes.bytes() + 16L * changes.count()))) {
            for (Changes.Change change : changes.list()) {
              if (change.value() == null) {
                batch.delete(family(change.space()), change.key());
              } else {
                put(batch, family(change.space()), change.key(), change.value());
              }
            }
            rocks.write(writing, batch);
            return true;
          }
        });
  }

  /** Through a direct buffer, since RocksDB allocates native memory for each array that it gets. */
  private static void put(WriteBatch batch, ColumnFamilyHandle family, byte[] key, byte[] value)
      throws RocksDBException {
    if (Math.max(key.length, value.length) > SCRATCH_BYTES) {
      batch.put(family, key, value);
    } else {
      Scratch scratch = SCRATCH.get();
      batch.put(
          family, scratch.key.clear().put(key).flip(), scratch.value.clear().put(value).flip());
    }
  }

  @Override
  public void sync() {
    whileOpen(
        () -> {
          rocks.syncWal();
          return true;
        });
  }

  @Override
  public void snapshot(Path newFolder) {
    whileOpen(
        () -> {
          try (org.rocksdb.Checkpoint checkpoint = org.rocksdb.Checkpoint.create(rocks)) {
            checkpoint.createCheckpoint(newFolder.toString());
            return true;
          }
        });
  }

  @Override
  public long familyBytes(KeySpace space) {
    return whileOpen(
        () ->
            rocks.getLongProperty(family(space), "rocksdb.live-blob-file-size")
                + rocks.getLongProperty(family(space), "rocksdb.live-sst-files-size"));
  }

  @Override
  public void rewriteFamily(KeySpace space) {
    whileOpen(
        () -> {
          collectBlobGarbage(space, true);
          compact(space, null, null);
          collectBlobGarbage(space, false);
          return true;
        });
  }

  @Override
  public long bytesOf(KeySpace space, byte[] prefix) {
    return whileOpen(
        () -> {
          try (Slice start = new Slice(prefix);
              Slice end = new Slice(successor(prefix))) {
            List<Range> whole = List.of(new Range(start, end));
            return rocks
                .getApproximateSizes(family(space), whole, SizeApproximationFlag.INCLUDE_FILES)[0];
          }
        });
  }

  @Override
  public void rewrite(KeySpace space, byte[] prefix) {
    whileOpen(
        () -> {
          compact(space, prefix, successor(prefix));
          return true;
        });
  }

  @Override
  public void deleteAll(KeySpace space, byte[] prefix) {
    whileOpen(
        () -> {
          rocks.deleteRange(family(space), writing, prefix, successor(prefix));
          return true;
        });
  }

  @Override
  public long blobFiles(KeySpace space) {
    return whileOpen(() -> rocks.getLongProperty(family(space), "rocksdb.num-blob-files"));
  }

  private void compact(KeySpace space, byte @Nullable [] start, byte @Nullable [] end)
      throws RocksDBException {
    try {
      rocks.compactRange(family(space), start, end, rewrite);
    } catch (RocksDBException e) {
      if (rewrite.canceled()) {
        throw StorageException.closed();
      }
      throw e;
    }
  }

  private void collectBlobGarbage(KeySpace space, boolean on) throws RocksDBException {
    rocks.setOptions(
        family(space),
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(on)
            .setBlobGarbageCollectionAgeCutoff(1)
            .build());
  }

  private ColumnFamilyHandle family(KeySpace space) {
    return families.get(space.family());
  }

  private <T> T whileOpen(Call<T> call) {
    lifetime.readLock().lock();
    try {
      if (closed) {
        throw StorageException.closed();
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
      writing.close();
    } finally {
      lifetime.writeLock().unlock();
    }
  }
}
