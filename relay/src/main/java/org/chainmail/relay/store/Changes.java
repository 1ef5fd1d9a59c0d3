package org.chainmail.relay.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that {@link Database#write} makes together. */
final class Changes {
  static final byte[] NOTHING = {};

  /** A null value deletes the key. */
  record Change(Table table, byte[] key, byte @Nullable [] value) {}

  private static final Comparator<Change> BY_KEY =
      Comparator.comparing(Change::key, Arrays::compareUnsigned);

  private final List<Change> changes = new ArrayList<>();
  private long bytes;

  void put(Table table, byte[] key, byte[] value) {
    changes.add(new Change(table, key, value));
    bytes += key.length + value.length;
  }

  /** Of all that has been put so far. */
  long bytes() {
    return bytes;
  }

  void delete(Table table, byte[] key) {
    changes.add(new Change(table, key, null));
  }

  /** In key order, which halves the search in a memtable. Writes to one key keep their order. */
  List<Change> list() {
    changes.sort(BY_KEY);
    return changes;
  }
}
