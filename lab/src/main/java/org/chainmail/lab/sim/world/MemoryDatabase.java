package org.chainmail.lab.sim.world;

import com.google.common.primitives.Bytes;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.KeySpace;
import org.chainmail.storage.StorageException;
import org.jspecify.annotations.Nullable;

/** Stands in for RocksDB. A crash takes back some of the last writes that were not durable. */
final class MemoryDatabase implements Database {
  /** What outlasts a closing. Each key begins with its family. */
  static final class Files {
    private record Before(byte[] key, byte @Nullable [] value) {}

    private final boolean logged;
    private final NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);

    /** What each write overwrote. The newest of everything is first. */
    private final Deque<List<Before>> unsynced = new ArrayDeque<>();

    Files(boolean logged) {
      this.logged = logged;
    }

    Files copy() {
      Files copy = new Files(logged);
      copy.records.putAll(records);
      return copy;
    }

    void onCrash(boolean powerLost, Dice dice) {
      if (powerLost || !logged) {
        int lost = dice.nextBoolean() ? unsynced.size() : dice.between(0, unsynced.size());
        while (lost-- > 0) {
          unsynced.pop().forEach(before -> set(before.key, before.value));
        }
        unsynced.clear();
      }
    }

    private Before set(byte[] key, byte @Nullable [] value) {
      return new Before(key, value == null ? records.remove(key) : records.put(key, value));
    }
  }

  private final Files files;
  private final BiConsumer<Path, Files> saveSnapshot;
  private boolean closed;

  MemoryDatabase(Files files, BiConsumer<Path, Files> saveSnapshot) {
    this.files = files;
    this.saveSnapshot = saveSnapshot;
  }

  @Override
  public byte @Nullable [] get(KeySpace space, byte[] key) {
    byte[] value = open().records.get(placed(space, key));
    return value == null ? null : value.clone();
  }

  @Override
  public void scan(
      KeySpace space, byte[] prefix, byte[] start, BiPredicate<byte[], byte[]> visitor) {
    byte[] from = Arrays.compareUnsigned(start, prefix) < 0 ? prefix : start;
    List<Map.Entry<byte[], byte[]>> found = new ArrayList<>();
    for (var record : open().records.tailMap(placed(space, from), true).entrySet()) {
      if (!has(space, prefix, record.getKey())) {
        break;
      }
      found.add(Map.entry(record.getKey(), record.getValue()));
    }
    for (var record : found) {
      if (!visitor.test(unplaced(record.getKey()), record.getValue().clone())) {
        return;
      }
    }
  }

  @Override
  public Optional<byte[]> floorKey(KeySpace space, byte[] prefix, byte[] limit) {
    return Optional.ofNullable(open().records.floorKey(placed(space, limit)))
        .filter(key -> has(space, prefix, key))
        .map(MemoryDatabase::unplaced);
  }

  @Override
  public void write(Changes changes) {
    List<Files.Before> overwritten = new ArrayList<>();
    for (Changes.Change change : changes.list()) {
      byte[] value = change.value();
      overwritten.add(
          open().set(placed(change.space(), change.key()), value == null ? null : value.clone()));
    }
    open().unsynced.push(overwritten.reversed());
  }

  @Override
  public void sync() {
    if (open().logged) {
      files.unsynced.clear();
    }
  }

  @Override
  public void snapshot(Path newFolder) {
    open().unsynced.clear();
    saveSnapshot.accept(newFolder, files.copy());
  }

  @Override
  public long familyBytes(KeySpace space) {
    return 0;
  }

  @Override
  public void rewriteFamily(KeySpace space) {}

  @Override
  public long bytesOf(KeySpace space, byte[] prefix) {
    return 0;
  }

  @Override
  public void rewrite(KeySpace space, byte[] prefix) {}

  @Override
  public void mergeSmallFiles(KeySpace space, int allowed) {}

  @Override
  public long blobFiles(KeySpace space) {
    return 0;
  }

  @Override
  public void close() {
    closed = true;
  }

  private Files open() {
    if (closed) {
      throw new StorageException(StorageException.Cause.CLOSED, "the database is closed");
    }
    return files;
  }

  private static byte[] placed(KeySpace space, byte[] key) {
    return Bytes.concat(new byte[] {(byte) space.family()}, key);
  }

  private static byte[] unplaced(byte[] key) {
    return Arrays.copyOfRange(key, 1, key.length);
  }

  private static boolean has(KeySpace space, byte[] prefix, byte[] key) {
    return key[0] == space.family()
        && key.length > prefix.length
        && Arrays.equals(key, 1, 1 + prefix.length, prefix, 0, prefix.length);
  }
}
