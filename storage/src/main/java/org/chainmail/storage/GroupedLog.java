package org.chainmail.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;

/**
 * A {@link RecordLog} whose older records are sorted into groups, so that erasing one group's
 * records rewrites only a few files, however long ago and however far apart they were written.
 *
 * <p>Its shelves form a tree, with the log itself at the top. A full shelf passes its oldest
 * records down to sixteen more, by the next four bits of their group. So a group is on four shelves
 * at most. Records keep their addresses, and the files on any way down cover every address once.
 *
 * <p>Any thread may append and read. One at a time may do the rest, and one more may link.
 *
 * <pre>u16 group, and the record unless it was erased</pre>
 */
public final class GroupedLog implements AutoCloseable {
  private static final int BITS_A_STEP = 4;
  private static final int FANOUT = 1 << BITS_A_STEP;

  /** Shelves are numbered row by row. Those of the fourth row pass nothing down. */
  private static final int PASSING_SHELVES = 1 + FANOUT + FANOUT * FANOUT;

  /** In the lower shelves' files, the bits of an address above these name the shelf. */
  private static final int ADDRESS_BITS = 48;

  private static final String LOWER = "_shelved";

  /** A file starts with a record. This stands in where the first address is another shelf's. */
  private static final byte[] FILLER = {0};

  private final RecordLog top;
  private final Segments lower;
  private final long shelfBytes;

  /** For each shelf, the address before which it has passed everything down. */
  private final long[] passedBefore;

  private final ReadWriteLock moving = new ReentrantReadWriteLock();

  /** A record's address, and its group, of which the first twelve bits count. */
  public record Place(long address, short group) {}

  /** See {@link RecordLog#RecordLog}. Finishes or undoes a passing that a crash interrupted. */
  public GroupedLog(Folder folder, String name, long end, long shelfBytes) {
    this.shelfBytes = shelfBytes;
    lower = new Segments(folder, name + LOWER);
    passedBefore = survey(lower, Set.of());
    top = new RecordLog(folder, name, end, shelfBytes / FANOUT);
    RecordLog.check(folder, name, passedBefore[0], end, Set.of());
    for (int shelf = 0; shelf < PASSING_SHELVES; shelf++) {
      dropPassed(shelf);
      for (int below : shelvesBelow(shelf)) {
        lower.delete(on(below, passedBefore[shelf]), on(below + 1, 0));
      }
    }
  }

  /** See {@link RecordLog#check}. */
  public static void check(Folder snapshot, String name, long end, Set<String> toRead) {
    long from = survey(new Segments(snapshot, name + LOWER), toRead)[0];
    RecordLog.check(snapshot, name, from, end, toRead);
  }

  /**
   * Finds how far each shelf has passed its records down, and checks that none is missing. The last
   * of sixteen shelves is written last, so its end says that.
   */
  private static long[] survey(Segments lower, Set<String> toRead) {
    long[] passed = new long[PASSING_SHELVES];
    for (int shelf = PASSING_SHELVES - 1; shelf >= 0; shelf--) {
      int last = shelvesBelow(shelf).getLast();
      NavigableMap<Long, Long> files = filesOn(lower, last);
      passed[shelf] = passedBy(passed, last);
      if (!files.isEmpty()) {
        try (Segment newest = lower.openAt(files.lastKey())) {
          passed[shelf] = Math.max(passed[shelf], newest.listedEnd() - on(last, 0));
        }
      }
      for (int below : shelvesBelow(shelf)) {
        long address = on(below, passedBy(passed, below));
        while (address < on(below, passed[shelf])) {
          address = lower.check(address, toRead);
        }
      }
    }
    return passed;
  }

  private static long passedBy(long[] passed, int shelf) {
    return shelf < PASSING_SHELVES ? passed[shelf] : 0;
  }

  private static List<Integer> shelvesBelow(int shelf) {
    return IntStream.rangeClosed(1, FANOUT).mapToObj(place -> shelf * FANOUT + place).toList();
  }

  /** The one under a shelf that takes a group. */
  private static int below(int shelf, short group) {
    int row = shelf == 0 ? 1 : shelf <= FANOUT ? 2 : 3;
    return shelf * FANOUT + 1 + (group >> (Short.SIZE - row * BITS_A_STEP) & (FANOUT - 1));
  }

  private static long on(int shelf, long address) {
    return ((long) shelf << ADDRESS_BITS) + address;
  }

  private static NavigableMap<Long, Long> filesOn(Segments lower, int shelf) {
    return lower.sizes(on(shelf, 0), on(shelf + 1, 0));
  }

  /** Its owner cuts, flushes and seals it, and may merge its files. */
  public RecordLog top() {
    return top;
  }

  public long append(short group, byte[] record) {
    return top.append(
        ByteBuffer.allocate(Short.BYTES + record.length).putShort(group).put(record).flip());
  }

  /** Gives no bytes for a record that was erased. */
  public ByteBuffer read(Place place) {
    moving.readLock().lock();
    try {
      int shelf = shelfOf(place);
      ByteBuffer record =
          shelf == 0 ? top.read(place.address) : lower.read(on(shelf, place.address));
      return record.position(Short.BYTES);
    } finally {
      moving.readLock().unlock();
    }
  }

  private int shelfOf(Place place) {
    int shelf = 0;
    while (place.address < passedBy(passedBefore, shelf)) {
      shelf = below(shelf, place.group);
    }
    return shelf;
  }

  /** Takes records out of the files. They must be in {@link RecordLog#sealedFiles}, or older. */
  public void erase(List<Place> places) {
    Map<Long, Set<Long>> byFile = new TreeMap<>();
    for (Place place : places) {
      int shelf = shelfOf(place);
      long address = on(shelf, place.address);
      byFile.computeIfAbsent(filesOf(shelf).startOf(address), _ -> new HashSet<>()).add(address);
    }
    byFile.forEach(
        (start, erased) -> {
          RecordLog.Editor editor =
              (address, record) -> erased.contains(address) ? record.limit(Short.BYTES) : record;
          if (start < on(1, 0)) {
            top.rewrite(start, Objects.requireNonNull(top.sealedFiles().higherKey(start)), editor);
          } else {
            lower.rewrite(start, endOf(start), editor);
          }
        });
  }

  private Segments filesOf(int shelf) {
    return shelf == 0 ? top.segments() : lower;
  }

  private long endOf(long lowerFile) {
    try (Segment segment = lower.openAt(lowerFile)) {
      return segment.listedEnd();
    }
  }

  /**
   * Empties one full shelf, and gives false if there was none. The owner must have stored an end
   * that is past the sealed files that it names, as {@link RecordLog#sealedFiles} gave them.
   */
  public boolean passDown(NavigableMap<Long, Long> sealed) {
    for (int shelf = PASSING_SHELVES - 1; shelf >= 0; shelf--) {
      // The log needs its last file to open.
      NavigableMap<Long, Long> files =
          shelf > 0
              ? filesOn(lower, shelf)
              : sealed.headMap(
                  Objects.requireNonNullElse(sealed.lowerKey(sealed.lastKey()), 0L), false);
      long bytes = 0;
      for (Map.Entry<Long, Long> file : files.entrySet()) {
        bytes += file.getValue();
        if (bytes >= shelfBytes) {
          long start = file.getKey();
          pass(shelf, shelf == 0 ? top.segments().startAfter(start) : endOf(start) - on(shelf, 0));
          return true;
        }
      }
    }
    return false;
  }

  private void pass(int shelf, long before) {
    long from = passedBefore[shelf];
    List<Map.Entry<Long, ByteBuffer>> records = new ArrayList<>();
    filesOf(shelf)
        .scan(
            on(shelf, from),
            on(shelf, before),
            (address, record) -> {
              if (record.remaining() > FILLER.length) {
                records.add(Map.entry(address - on(shelf, 0), record));
              }
            });
    for (int below : shelvesBelow(shelf)) {
      List<Map.Entry<Long, ByteBuffer>> share =
          records.stream().filter(it -> below(shelf, it.getValue().getShort(0)) == below).toList();
      try (SegmentDraft draft = lower.createDraft()) {
        if (share.isEmpty() || share.getFirst().getKey() != from) {
          draft.add(on(below, from), ByteBuffer.wrap(FILLER));
        }
        share.forEach(it -> draft.add(on(below, it.getKey()), it.getValue()));
        draft.finish(on(below, before));
      }
      lower.replace(on(below, from), on(below, before), List.of());
    }
    moving.writeLock().lock();
    try {
      passedBefore[shelf] = before;
    } finally {
      moving.writeLock().unlock();
    }
    dropPassed(shelf);
  }

  private void dropPassed(int shelf) {
    filesOf(shelf).delete(on(shelf, 0), on(shelf, passedBefore[shelf]));
  }

  /** From the top down, so that records that move meanwhile are linked twice and never missed. */
  public void linkInto(Path snapshot) {
    top.linkInto(snapshot);
    lower.linkInto(snapshot);
  }

  @Override
  public void close() {
    top.close();
    lower.close();
  }
}
