package org.chainmail.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that {@link Database#write} makes together. */
public final class Changes {
  public static final byte[] NOTHING = {};

  /** What holding one change takes, besides its key and value. */
  static final long BYTES_IN_MEMORY_EACH = 100;

  /** A null value deletes the key. */
  public record Change(KeySpace space, byte[] key, byte @Nullable [] value) {}

  private static final Comparator<Change> BY_KEY =
      Comparator.comparing(Change::key, Arrays::compareUnsigned);

  private final List<Change> changes = new ArrayList<>();
  private long bytes;

  /** One put. */
  public static Changes of(KeySpace space, byte[] key, byte[] value) {
    Changes one = new Changes();
    one.put(space, key, value);
    return one;
  }

  public void put(KeySpace space, byte[] key, byte[] value) {
    add(new Change(space, key, value));
  }

  void add(Change change) {
    changes.add(change);
    bytes += change.value == null ? 0 : change.key.length + change.value.length;
  }

  /** Of all that has been put so far. */
  public long bytes() {
    return bytes;
  }

  public void delete(KeySpace space, byte[] key) {
    add(new Change(space, key, null));
  }

  public int count() {
    return changes.size();
  }

  /** In key order, which halves the search in a memtable. Writes to one key keep their order. */
  public List<Change> list() {
    changes.sort(BY_KEY);
    return changes;
  }
}
