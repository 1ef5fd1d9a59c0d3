package org.chainmail.storage;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The files of a {@link RecordLog}, each named by its first address. Thread-safe. */
final class Segments {
  /** Of files that never change once they are in a snapshot. */
  static final String EXTENSION = "segment";

  private static final String DRAFT = ".draft";

  /** A finished draft, named by the addresses of the files that it must replace. */
  private static final String READY = ".ready";

  private static final int MOST_OPEN = 64;

  private final Folder folder;
  private final String prefix;

  /** Each one's size by its start. */
  private final NavigableMap<Long, Long> sizes = new TreeMap<>();

  private final LinkedHashMap<Long, Segment> open = new LinkedHashMap<>(16, 0.75f, true);
  private boolean closed;

  /** Finishes or drops a rewrite that a crash interrupted. */
  Segments(Folder folder, String name) {
    this.folder = folder;
    prefix = name + "-";
    List<String> names = folder.names().stream().filter(n -> n.startsWith(prefix)).toList();
    for (String found : names) {
      if (found.endsWith(EXTENSION)) {
        measure(numberIn(found, 0));
      }
    }
    for (String found : names) {
      if (found.endsWith(READY)) {
        swapIn(found);
      } else if (found.endsWith(DRAFT)) {
        folder.delete(found);
      }
    }
  }

  private long numberIn(String name, int place) {
    return Long.parseLong(name.substring(prefix.length()).split("[-.]", -1)[place]);
  }

  private String nameOf(long start) {
    return String.format(Locale.ROOT, "%s%015d.%s", prefix, start, EXTENSION);
  }

  synchronized NavigableMap<Long, Long> sizes() {
    return new TreeMap<>(sizes);
  }

  synchronized void onGrown(long start, long size) {
    sizes.put(start, size);
  }

  private void measure(long start) {
    try (Folder.File file = folder.open(nameOf(start))) {
      sizes.put(start, file.size());
    }
  }

  synchronized Folder.File create(long start) {
    requireOpen();
    return folder.create(nameOf(start));
  }

  /** Another thread may close it at any time. */
  synchronized Segment shared(long address) {
    Segment segment = open.computeIfAbsent(startOf(address), this::openAt);
    if (open.size() > MOST_OPEN) {
      open.pollFirstEntry().getValue().close();
    }
    return segment;
  }

  /** The caller must close it. */
  synchronized Segment openAt(long address) {
    long start = startOf(address);
    return new Segment(folder, nameOf(start), start);
  }

  /** The start of the file after the one that holds an address, or else the largest number. */
  synchronized long startAfter(long address) {
    return Objects.requireNonNullElse(sizes.higherKey(address), Long.MAX_VALUE);
  }

  private long startOf(long address) {
    requireOpen();
    Long start = sizes.floorKey(address);
    if (start == null) {
      throw new StorageException(StorageException.Cause.DAMAGE, nameOf(address) + " is missing");
    }
    return start;
  }

  /** Deletes the files that start in a range. */
  synchronized void delete(long from, long before) {
    requireOpen();
    for (long start : List.copyOf(sizes.subMap(from, before).keySet())) {
      sizes.remove(start);
      Segment held = open.remove(start);
      if (held != null) {
        held.close();
      }
      folder.delete(nameOf(start));
    }
  }

  synchronized Folder.File createDraft() {
    requireOpen();
    return folder.create(prefix + DRAFT);
  }

  /** Puts the synced draft in place of the files that start in a range. */
  synchronized void replace(long from, long before) {
    requireOpen();
    String ready = prefix + from + "-" + before + READY;
    try {
      folder.rename(prefix + DRAFT, ready);
      swapIn(ready);
    } catch (RuntimeException e) {
      close(); // Files may be missing until the next start, and no snapshot must be made of that.
      throw e;
    }
  }

  private void swapIn(String ready) {
    long from = numberIn(ready, 0);
    folder.syncNames(); // At a start too, since a killed process may not have synced that name.
    delete(from, numberIn(ready, 1));
    folder.syncNames();
    folder.rename(ready, nameOf(from));
    folder.syncNames();
    measure(from);
  }

  synchronized void linkInto(Path snapshot) {
    requireOpen();
    sizes.keySet().forEach(start -> folder.link(nameOf(start), snapshot));
  }

  /** After closing, the folder's path may lead to another store's files. */
  synchronized void requireOpen() {
    if (closed) {
      throw StorageException.closed();
    }
  }

  synchronized void close() {
    closed = true;
    open.values().forEach(Segment::close);
    open.clear();
  }
}
