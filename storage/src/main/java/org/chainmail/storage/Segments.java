package org.chainmail.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The files of a {@link RecordLog}, each named by its first address. Thread-safe. */
final class Segments {
  /** Of files that never change once they are in a snapshot. */
  static final String EXTENSION = "segment";

  private static final String DRAFT = ".draft";

  /** A finished draft, named by the addresses of the files that it must replace. */
  private static final String READY = ".ready";

  /** A later part of a file that is being split. It counts once the first part is ready. */
  private static final String PIECE = ".piece";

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
    List<Long> pieces =
        names.stream().filter(n -> n.endsWith(PIECE)).map(n -> numberIn(n, 0)).toList();
    names.stream().filter(n -> n.endsWith(DRAFT)).forEach(folder::delete);
    names.stream()
        .filter(n -> n.endsWith(READY))
        .findAny()
        .ifPresentOrElse(
            ready -> swapIn(ready, pieces),
            () -> pieces.forEach(start -> folder.delete(prefix + start + PIECE)));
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

  /** Of the files that start in a range. */
  synchronized NavigableMap<Long, Long> sizes(long from, long before) {
    return new TreeMap<>(sizes.subMap(from, before));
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

  ByteBuffer read(long address) {
    while (true) {
      Segment segment = shared(address);
      try {
        return segment.read(address);
      } catch (StorageException e) {
        if (e.kind() != StorageException.Cause.CLOSED) { // Else it was replaced, or made room.
          throw e;
        }
      }
    }
  }

  /** Visits the records from one address until another is reached. Gives the next record's. */
  long scan(long from, long before, RecordLog.Visitor visitor) {
    long address = from;
    while (address < before) {
      long limit;
      Segment opened;
      synchronized (this) { // Or a merge or split in between could move the file's end.
        limit = Math.min(before, startAfter(address));
        opened = openAt(address);
      }
      try (Segment segment = opened) {
        address = segment.scan(address, limit, visitor);
      }
    }
    return address;
  }

  /** Gives the end of the rewritten file that must start here. Reads it all if it is named. */
  long check(long start, Set<String> toRead) {
    if (startOf(start) != start) {
      throw missing(start);
    }
    try (Segment segment = openAt(start)) {
      if (toRead.contains(segment.name())) {
        segment.checkRecordsBefore(segment.listedEnd());
      }
      return segment.listedEnd();
    }
  }

  /** Another thread may close it at any time. */
  private synchronized Segment shared(long address) {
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

  synchronized long startOf(long address) {
    requireOpen();
    Long start = sizes.floorKey(address);
    if (start == null) {
      throw missing(address);
    }
    return start;
  }

  private StorageException missing(long start) {
    return new StorageException(StorageException.Cause.DAMAGE, nameOf(start) + " is missing");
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

  /** Replaces some neighbouring files with one. */
  void rewrite(long from, long before, RecordLog.Editor editor) {
    try (SegmentDraft draft = createDraft()) {
      scan(from, before, (address, record) -> draft.add(address, editor.edit(address, record)));
      draft.finish(before);
    }
    replace(from, before, List.of());
  }

  /** Replaces one file with several of about a size. */
  void split(long from, long before, long pieceBytes) {
    List<Long> pieces = new ArrayList<>();
    SegmentDraft[] draft = {createDraft()};
    try {
      scan(
          from,
          before,
          (address, record) -> {
            if (draft[0].bytes() >= pieceBytes) {
              draft[0].finish(address);
              draft[0].close();
              draft[0] = createDraft(address + PIECE);
              pieces.add(address);
            }
            draft[0].add(address, record);
          });
      draft[0].finish(before);
    } finally {
      draft[0].close();
    }
    folder.syncNames();
    replace(from, pieces.isEmpty() ? before : pieces.getFirst(), pieces);
  }

  SegmentDraft createDraft() {
    return createDraft(DRAFT);
  }

  private synchronized SegmentDraft createDraft(String ending) {
    requireOpen();
    return new SegmentDraft(this, folder.create(prefix + ending));
  }

  /** Puts the finished draft in place of the files that start in a range, and adds any pieces. */
  synchronized void replace(long from, long before, List<Long> pieces) {
    requireOpen();
    String ready = prefix + from + "-" + before + READY;
    try {
      folder.rename(prefix + DRAFT, ready);
      swapIn(ready, pieces);
    } catch (RuntimeException e) {
      close(); // Files may be missing until the next start, and no snapshot must be made of that.
      throw e;
    }
  }

  private void swapIn(String ready, List<Long> pieces) {
    long from = numberIn(ready, 0);
    folder.syncNames(); // At a start too, since a killed process may not have synced that name.
    delete(from, numberIn(ready, 1));
    for (long start : pieces) {
      folder.rename(prefix + start + PIECE, nameOf(start));
      measure(start);
    }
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
