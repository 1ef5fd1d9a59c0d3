package org.chainmail.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.chainmail.storage.Changes.Change;

/**
 * The writes between two cuts of {@link DeferredRecords}. Most are committed before anybody looks
 * for them, so those whose keys start alike are indexed only when a reader asks. Thread-safe.
 */
final class DeferredLayer {
  private static final NavigableMap<byte[], Change> NONE = newIndex();

  private final Map<Byte, Part> parts = new ConcurrentHashMap<>();

  private static NavigableMap<byte[], Change> newIndex() {
    return new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  }

  void add(Change change) {
    parts.computeIfAbsent(change.key()[0], _ -> new Part()).unindexed.add(change);
  }

  /** The last write to each key that has the same first byte as this one. */
  NavigableMap<byte[], Change> near(byte[] key) {
    Part part = parts.get(key[0]);
    return part == null ? NONE : part.indexed();
  }

  /** Adds the last write to each key. */
  void addTo(Changes target) {
    Changes all = new Changes();
    parts.values().forEach(part -> part.inOrder().forEach(all::add));
    List<Change> sorted = all.list();
    for (int i = 0; i < sorted.size(); i++) {
      if (i + 1 == sorted.size() || !Arrays.equals(sorted.get(i).key(), sorted.get(i + 1).key())) {
        target.add(sorted.get(i));
      }
    }
  }

  private static final class Part {
    final Queue<Change> unindexed = new ConcurrentLinkedQueue<>();
    private final NavigableMap<byte[], Change> index = newIndex();

    NavigableMap<byte[], Change> indexed() {
      if (!unindexed.isEmpty()) {
        catchUp();
      }
      return index;
    }

    private synchronized void catchUp() {
      for (Change next = unindexed.peek(); next != null; next = unindexed.peek()) {
        index.put(next.key(), next);
        unindexed.remove(); // Only now, since a reader that finds none here takes no lock.
      }
    }

    /** Writes to one key keep their order. */
    synchronized List<Change> inOrder() {
      List<Change> all = new ArrayList<>(index.values());
      all.addAll(unindexed);
      return all;
    }
  }
}
