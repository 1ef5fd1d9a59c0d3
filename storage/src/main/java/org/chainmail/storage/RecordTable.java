package org.chainmail.storage;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Records by their keys, all in memory and none saved. Finding one touches two places in memory,
 * and it is overwritten in place while it fits. Any thread may read, and one at a time writes.
 */
public final class RecordTable {
  /** The keys fall into this many parts, the same in every table. */
  public static final int PARTS = 4096;

  /** A cell is its key, its capacity, its record's length, and the record. */
  private static final int CAPACITY_AT = Hash.BYTES;

  private static final int LENGTH_AT = CAPACITY_AT + Integer.BYTES;
  private static final int RECORD_AT = LENGTH_AT + Integer.BYTES;

  /** A record grows and shrinks by a few hashes with each entry. */
  private static final int SLACK_BYTES = 80;

  private static final int SMALL_INDEX_BYTES = 256;

  private static final long CELL = (1L << Cells.NUMBER_BITS) - 1;

  private final Cells cells;

  private final Part[] parts = new Part[PARTS];
  private long indexBytes;

  /** Users choose conversations' hashes, and must not be able to crowd one place of an index. */
  private final long scatter = new SecureRandom().nextLong() | 1;

  /** Keeps the compiler from dropping the loads of {@link #fetch}. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  /** An open-addressed index. Each word is a tag from the key above a cell's number, or 0. */
  private static final class Part {
    volatile ByteBuffer index = ByteBuffer.allocate(2 * Long.BYTES);

    /** That holds the index, or 0 while it is small. */
    long cell;

    int count;

    int places() {
      return index.limit() / Long.BYTES;
    }

    long word(int place) {
      return index.getLong(place * Long.BYTES);
    }

    void set(int place, long word) {
      index.putLong(place * Long.BYTES, word);
    }

    long[] words() {
      long[] words = new long[places()];
      index.asLongBuffer().get(words);
      return words;
    }
  }

  /** Takes heap from a budget in bytes, and then scratch files in the folder. */
  public RecordTable(Folder folder, AtomicLong heapBudget) {
    cells = new Cells(folder, heapBudget);
    Arrays.setAll(parts, _ -> new Part());
  }

  /** The first {@code mostBytes} of a record, or null. */
  public byte @Nullable [] get(Hash key, int mostBytes) {
    Part part = partOf(key);
    synchronized (part) {
      long cell = part.word(placeOf(part, key)) & CELL;
      if (cell == 0) {
        return null;
      }
      byte[] record = new byte[Math.min(mostBytes, intAt(cell, LENGTH_AT))];
      cells.pageOf(cell).get(Cells.offsetOf(cell) + RECORD_AT, record);
      return record;
    }
  }

  /** A record in its place, valid until the next put, or null. For the writer. */
  public @Nullable ByteBuffer view(Hash key) {
    Part part = partOf(key);
    long cell = part.word(placeOf(part, key)) & CELL;
    return cell == 0 ? null : recordIn(cell);
  }

  /** Leaves the buffer as it is. Gives whether the key had a record. */
  public boolean put(Hash key, ByteBuffer record) {
    int length = record.remaining();
    Part part = partOf(key);
    synchronized (part) {
      int place = placeOf(part, key);
      long cell = part.word(place) & CELL;
      boolean replaces = cell != 0;
      if (cell == 0 || intAt(cell, CAPACITY_AT) < RECORD_AT + length) {
        long outgrown = cell;
        cell = newCell(key, length);
        part.set(place, tagOf(key) << Cells.NUMBER_BITS | cell);
        if (outgrown != 0) {
          cells.free(outgrown, intAt(outgrown, CAPACITY_AT));
        } else if (++part.count > part.places() / 2) {
          grow(part);
        }
      }
      int at = Cells.offsetOf(cell);
      ByteBuffer page = cells.pageOf(cell).putInt(at + LENGTH_AT, length);
      page.put(at + RECORD_AT, record, record.position(), length);
      return replaces;
    }
  }

  /** Gives the length of the record that it had, or -1. */
  public int remove(Hash key) {
    Part part = partOf(key);
    synchronized (part) {
      int place = placeOf(part, key);
      long cell = part.word(place) & CELL;
      if (cell == 0) {
        return -1;
      }
      int length = intAt(cell, LENGTH_AT);
      cells.free(cell, intAt(cell, CAPACITY_AT));
      part.count--;
      closeGap(part, place);
      return length;
    }
  }

  /** Moves up each word that a search would no longer reach. */
  private static void closeGap(Part part, int emptied) {
    int mask = part.places() - 1;
    int gap = emptied;
    for (int at = (gap + 1) & mask; part.word(at) != 0; at = (at + 1) & mask) {
      int home = (int) (part.word(at) >>> Cells.NUMBER_BITS);
      if (((at - home) & mask) >= ((at - gap) & mask)) {
        part.set(gap, part.word(at));
        gap = at;
      }
    }
    part.set(gap, 0);
  }

  /** What the records take, with their room to grow. For the writer. */
  public long usedBytes() {
    return cells.takenBytes() - indexBytes;
  }

  /** Visits the records of one part, each valid only during its call. For the writer. */
  public void forEachIn(int part, BiConsumer<Hash, ByteBuffer> visitor) {
    long[] words = parts[part].words();
    fetch(words);
    for (long word : words) {
      long cell = word & CELL;
      if (cell != 0) {
        visitor.accept(keyOf(cell), recordIn(cell));
      }
    }
  }

  /**
   * Brings some records into the processor's cache, all at once. It takes no locks, which would
   * make each load wait for the last, and so must be ready for any word in an index.
   */
  public void prefetch(List<Hash> keys) {
    long[] words = new long[keys.size()];
    for (int i = 0; i < words.length; i++) {
      ByteBuffer index = partOf(keys.get(i)).index;
      int place = (int) tagOf(keys.get(i)) & (index.capacity() / Long.BYTES - 1);
      words[i] = index.getLong(place * Long.BYTES);
    }
    fetch(words);
  }

  /** No load here waits for another, so their waits for memory overlap. */
  private void fetch(long[] words) {
    int sum = 0;
    for (long word : words) {
      sum +=
          cells.peek(word & CELL, 0) + cells.peek(word & CELL, 64) + cells.peek(word & CELL, 124);
    }
    fetched = sum;
  }

  /** Nothing more may be put. */
  public void returnBudget() {
    cells.returnBudget();
  }

  private long newCell(Hash key, int length) {
    int capacity = Cells.capacityFor(RECORD_AT + length + SLACK_BYTES);
    long cell = cells.take(capacity);
    int at = Cells.offsetOf(cell);
    ByteBuffer page = cells.pageOf(cell);
    page.putLong(at, key.a()).putLong(at + 8, key.b());
    page.putLong(at + 16, key.c()).putLong(at + 24, key.d());
    page.putInt(at + CAPACITY_AT, capacity);
    return cell;
  }

  private Part partOf(Hash key) {
    return parts[(int) key.b() & (PARTS - 1)];
  }

  /** The place that holds a key, or else the free one where it would go. */
  private int placeOf(Part part, Hash key) {
    int mask = part.places() - 1;
    long tag = tagOf(key);
    for (int place = (int) tag & mask; ; place = (place + 1) & mask) {
      long word = part.word(place);
      if (word == 0 || (word >>> Cells.NUMBER_BITS == tag && keyOf(word & CELL).equals(key))) {
        return place;
      }
    }
  }

  /** A large index is a cell too, so that no number of records outgrows the heap's budget. */
  private void grow(Part part) {
    long[] words = part.words();
    int bytes = 2 * part.index.limit();
    long outgrown = part.cell;
    if (bytes <= SMALL_INDEX_BYTES) {
      part.index = ByteBuffer.allocate(bytes);
    } else {
      part.cell = cells.take(bytes);
      indexBytes += bytes;
      part.index = cells.pageOf(part.cell).slice(Cells.offsetOf(part.cell), bytes);
      part.index.put(0, new byte[bytes]);
    }
    int mask = part.places() - 1;
    for (long word : words) {
      int place = (int) (word >>> Cells.NUMBER_BITS) & mask;
      while (word != 0 && part.word(place) != 0) {
        place = (place + 1) & mask;
      }
      part.set(place, part.word(place) | word);
    }
    if (outgrown != 0) {
      cells.free(outgrown, bytes / 2);
      indexBytes -= bytes / 2;
    }
  }

  private long tagOf(Hash key) {
    return (key.a() * scatter) >>> Cells.NUMBER_BITS;
  }

  private Hash keyOf(long cell) {
    ByteBuffer page = cells.pageOf(cell);
    int at = Cells.offsetOf(cell);
    return new Hash(
        page.getLong(at), page.getLong(at + 8), page.getLong(at + 16), page.getLong(at + 24));
  }

  private ByteBuffer recordIn(long cell) {
    return cells.pageOf(cell).slice(Cells.offsetOf(cell) + RECORD_AT, intAt(cell, LENGTH_AT));
  }

  private int intAt(long cell, int offset) {
    return cells.pageOf(cell).getInt(Cells.offsetOf(cell) + offset);
  }
}
