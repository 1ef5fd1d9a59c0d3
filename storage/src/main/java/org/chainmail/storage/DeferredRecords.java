package org.chainmail.storage;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.chainmail.storage.Changes.Change;
import org.jspecify.annotations.Nullable;

/**
 * Shows writes to readers at once, but keeps them from a database until it is told to commit them.
 * So the database never holds a record that rests on files which are not yet synced. No two key
 * spaces may share a key, and no key or prefix is empty. Thread-safe.
 */
public final class DeferredRecords implements Records {
  private record Layers(DeferredLayer committing, DeferredLayer open) {}

  private final Records database;
  private volatile Layers layers = new Layers(new DeferredLayer(), new DeferredLayer());
  private volatile long openBytes;

  public DeferredRecords(Records database) {
    this.database = database;
  }

  @Override
  public synchronized void write(Changes changes) {
    changes.list().forEach(layers.open::add);
    openBytes += changes.bytes() + Changes.BYTES_IN_MEMORY_EACH * changes.count();
  }

  /** The memory that the writes since the last {@link #cut} take. */
  public long openBytes() {
    return openBytes;
  }

  /** Sets the writes so far apart for {@link #commit}, which must follow before the next cut. */
  public synchronized void cut() {
    layers = new Layers(layers.open, new DeferredLayer());
    openBytes = 0;
  }

  /** Writes what was cut and some more changes to the database, all or none. */
  public void commit(Changes more) {
    layers.committing.addTo(more);
    database.write(more);
    synchronized (this) {
      layers = new Layers(new DeferredLayer(), layers.open);
    }
  }

  @Override
  public byte @Nullable [] get(KeySpace space, byte[] key) {
    Layers now = layers;
    Change change = now.open.near(key).get(key);
    change = change == null ? now.committing.near(key).get(key) : change;
    return change == null ? database.get(space, key) : change.value();
  }

  @Override
  public void scan(
      KeySpace space, byte[] prefix, byte[] start, BiPredicate<byte[], byte[]> visitor) {
    // Taken before the database is read, so that a commit meanwhile hides nothing.
    Deque<Change> deferred = deferred(prefix, start);
    AtomicBoolean goesOn = new AtomicBoolean(true);
    database.scan(
        space,
        prefix,
        start,
        (key, value) -> {
          boolean replaced = false;
          while (goesOn.get()
              && !deferred.isEmpty()
              && Arrays.compareUnsigned(deferred.getFirst().key(), key) <= 0) {
            replaced = Arrays.equals(deferred.getFirst().key(), key);
            goesOn.set(visit(deferred.removeFirst(), visitor));
          }
          goesOn.set(goesOn.get() && (replaced || visitor.test(key, value)));
          return goesOn.get();
        });
    while (goesOn.get() && !deferred.isEmpty()) {
      goesOn.set(visit(deferred.removeFirst(), visitor));
    }
  }

  private static boolean visit(Change change, BiPredicate<byte[], byte[]> visitor) {
    return change.value() == null || visitor.test(change.key(), change.value());
  }

  /** Only for keys that are never deleted. */
  @Override
  public Optional<byte[]> floorKey(KeySpace space, byte[] prefix, byte[] limit) {
    Deque<Change> deferred = deferred(prefix, prefix);
    deferred.removeIf(change -> Arrays.compareUnsigned(change.key(), limit) > 0);
    Optional<byte[]> stored = database.floorKey(space, prefix, limit);
    return deferred.isEmpty()
        ? stored
        : stored
            .filter(key -> Arrays.compareUnsigned(key, deferred.getLast().key()) > 0)
            .or(() -> Optional.of(deferred.getLast().key()));
  }

  private Deque<Change> deferred(byte[] prefix, byte[] start) {
    Layers now = layers;
    NavigableMap<byte[], Change> found = new TreeMap<>(Arrays::compareUnsigned);
    for (DeferredLayer layer : List.of(now.committing, now.open)) {
      for (Change change : layer.near(prefix).tailMap(start, true).values()) {
        byte[] key = change.key();
        if (key.length < prefix.length
            || !Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
          break;
        }
        found.put(key, change);
      }
    }
    return new ArrayDeque<>(found.values());
  }
}
