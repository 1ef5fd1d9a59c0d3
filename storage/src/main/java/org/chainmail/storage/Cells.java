package org.chainmail.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Hands out pieces of large pages, so that a million records are a few thousand objects, which the
 * collector never has to trace. Pages come from the heap while a shared budget lasts. Later ones
 * are mapped from scratch files, so that too many records slow a node down and do not stop it.
 *
 * <p>One thread at a time takes and frees, and any may use a cell that it has been shown.
 */
final class Cells {
  /** A cell's number is its page's, above its offset. It is never 0. */
  static final int NUMBER_BITS = 40;

  private static final int OFFSET_BITS = 17;

  /** Under the size that a collector treats specially. */
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;

  private static final int SCRATCH_BYTES = 64 << 20;

  private final Folder folder;
  private final AtomicLong heapBudget;
  private long heapBytes;
  private long takenBytes;
  private ByteBuffer scratch = ByteBuffer.allocate(0);

  private volatile ByteBuffer[] pages = new ByteBuffer[16];
  private int lastPage;
  private long nextCell;
  private int room;

  /** The first free cell of each capacity. Each holds the number of the next, or 0. */
  private final Map<Integer, Long> free = new HashMap<>();

  Cells(Folder folder, AtomicLong heapBudget) {
    this.folder = folder;
    this.heapBudget = heapBudget;
  }

  /** There are few capacities, so that a freed cell soon finds a taker. */
  static int capacityFor(int bytes) {
    int step = Math.max(64, Integer.highestOneBit(bytes) / 4);
    return Math.ceilDiv(bytes, step) * step;
  }

  long takenBytes() {
    return takenBytes;
  }

  long take(int capacity) {
    takenBytes += capacity;
    long cell = free.getOrDefault(capacity, 0L);
    if (cell != 0) {
      free.put(capacity, pageOf(cell).getLong(offsetOf(cell)));
      return cell;
    }
    if (capacity > PAGE_BYTES / 8) {
      return newPage(capacity);
    }
    if (capacity > room) {
      nextCell = newPage(PAGE_BYTES);
      room = PAGE_BYTES;
    }
    room -= capacity;
    nextCell += capacity;
    return nextCell - capacity;
  }

  void free(long cell, int capacity) {
    takenBytes -= capacity;
    pageOf(cell).putLong(offsetOf(cell), free.getOrDefault(capacity, 0L));
    free.put(capacity, cell);
  }

  ByteBuffer pageOf(long cell) {
    return pages[(int) (cell >>> OFFSET_BITS)];
  }

  /** One byte of a cell, or 0 if the number is no cell's. */
  byte peek(long cell, int offset) {
    ByteBuffer[] all = pages;
    int number = (int) (cell >>> OFFSET_BITS);
    ByteBuffer page = number < all.length ? all[number] : null;
    int at = offsetOf(cell) + offset;
    return page != null && at < page.limit() ? page.get(at) : 0;
  }

  static int offsetOf(long cell) {
    return (int) (cell & (PAGE_BYTES - 1));
  }

  private long newPage(int bytes) {
    ByteBuffer[] all = ++lastPage < pages.length ? pages : Arrays.copyOf(pages, 2 * lastPage);
    all[lastPage] = heapBudget.get() >= bytes ? onHeap(bytes) : mapped(bytes);
    pages = all;
    return (long) lastPage << OFFSET_BITS;
  }

  private ByteBuffer onHeap(int bytes) {
    heapBudget.addAndGet(-bytes);
    heapBytes += bytes;
    return ByteBuffer.allocate(bytes);
  }

  private ByteBuffer mapped(int bytes) {
    if (scratch.remaining() < bytes) {
      scratch = folder.mapScratch(Math.max(bytes, SCRATCH_BYTES));
    }
    ByteBuffer page = scratch.slice(scratch.position(), bytes);
    scratch.position(scratch.position() + bytes);
    return page;
  }

  /** Its owner is about to let go of it. */
  void returnBudget() {
    heapBudget.addAndGet(heapBytes);
    heapBytes = 0;
  }
}
