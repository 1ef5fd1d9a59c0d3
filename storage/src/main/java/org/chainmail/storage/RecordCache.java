package org.chainmail.storage;

import java.util.List;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Records in large arrays, under a process's one budget. A million of them are a few hundred
 * objects, which the collector never has to trace or move, and finding one touches two places in
 * memory.
 *
 * <p>Each stripe is a ring of pages with an open-addressed index. A record is overwritten in place
 * while it fits, and appended otherwise. When the ring is full, its oldest page goes. Thread-safe.
 */
public final class RecordCache {
  private static final int STRIPE_BITS = 6;
  private static final int STRIPES = 1 << STRIPE_BITS;

  /** Pages stay under the size that a collector treats specially. */
  private static final int PAGE_BYTES = 128 << 10;

  /** A cell is its owner, its key, its capacity, its record's length, and the record. */
  private static final int KEY_AT = Integer.BYTES;

  private static final int CAPACITY_AT = KEY_AT + Hash.BYTES;
  private static final int LENGTH_AT = CAPACITY_AT + Integer.BYTES;
  private static final int RECORD_AT = LENGTH_AT + Integer.BYTES;

  /** A record grows and shrinks by a few hashes and addresses with each entry. */
  private static final int SLACK_BYTES = 64;

  private static final int LARGEST_BYTES = PAGE_BYTES / 8;

  // Pages are bare arrays, because a buffer around each would be one more place to fetch.
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final Stripe[] stripes = new Stripe[STRIPES];
  private final AtomicInteger owners = new AtomicInteger();
  private final AtomicLong evictions = new AtomicLong();

  /** Users choose conversations' hashes, and must not be able to crowd one part of the index. */
  private final long scatter = new SecureRandom().nextLong() | 1;

  public RecordCache(long bytes) {
    int pages = (int) Math.max(1, bytes / STRIPES / PAGE_BYTES);
    Arrays.setAll(stripes, _ -> new Stripe(pages));
  }

  /** A name for one opening of one store. What an earlier one left is never read, and ages out. */
  public int newOwner() {
    return owners.incrementAndGet();
  }

  /** Changes whenever records are dropped. */
  public long evictions() {
    return evictions.get();
  }

  /** The first {@code mostBytes} of a record, or null. */
  public byte @Nullable [] get(int owner, Hash key, int mostBytes) {
    return stripeOf(key).get(owner, key, mostBytes);
  }

  /** A record that is too large to keep leaves an empty one, which hides the one before. */
  public void put(int owner, Hash key, byte[] record) {
    stripeOf(key).put(owner, key, record.length <= LARGEST_BYTES ? record : new byte[0]);
  }

  /**
   * Keeps what was read from the disk, unless it may be stale: a later write is either here, or has
   * been evicted since {@code evictionsBefore}.
   */
  public void offer(int owner, Hash key, byte[] record, long evictionsBefore) {
    Stripe stripe = stripeOf(key);
    synchronized (stripe) {
      if (evictions() == evictionsBefore && stripe.get(owner, key, 0) == null) {
        put(owner, key, record);
      }
    }
  }

  /**
   * Brings some keys' cells into the processor's cache. These loads do not wait for one another, as
   * those of one lookup after another do. It takes no lock, and whatever it reads is thrown away.
   */
  public void prefetch(List<Hash> keys) {
    long[] words = new long[keys.size()];
    for (int i = 0; i < words.length; i++) {
      Stripe stripe = stripeOf(keys.get(i));
      long[] index = stripe.index;
      words[i] = index[(int) stripe.tagOf(keys.get(i)) & (index.length - 1)];
    }
    int sum = 0;
    for (int i = 0; i < words.length; i++) {
      byte[] @Nullable [] pages = stripeOf(keys.get(i)).pages;
      long cell = words[i] & Stripe.POSITION;
      byte[] page = pages[(int) (cell / PAGE_BYTES % pages.length)];
      sum += page == null ? 0 : page[Stripe.offsetOf(cell)] + page[(Stripe.offsetOf(cell) + 192) % PAGE_BYTES];
    }
    prefetched = sum;
  }

  public static boolean on;
  int prefetched;

  private Stripe stripeOf(Hash key) {
    return stripes[(int) ((key.b() * scatter) >>> (Long.SIZE - STRIPE_BITS))];
  }

  private final class Stripe {
    /** An index word is a tag from the key, above the cell's position. 0 is a free place. */
    private static final int POSITION_BITS = 44;

    private static final long POSITION = (1L << POSITION_BITS) - 1;

    private final byte[] @Nullable [] pages;
    private long[] index = new long[16];
    private int usedPlaces;

    /** Positions only rise. Those before {@code oldest} have been evicted. */
    private long oldest = PAGE_BYTES;

    private long end = PAGE_BYTES;

    Stripe(int pageCount) {
      pages = new byte[pageCount][];
    }

    synchronized byte @Nullable [] get(int owner, Hash key, int mostBytes) {
      long cell = index[placeOf(owner, key)] & POSITION;
      if (cell == 0) {
        return null;
      }
      byte[] page = pageOf(cell);
      int length = (int) INT.get(page, offsetOf(cell) + LENGTH_AT);
      int start = offsetOf(cell) + RECORD_AT;
      return length == 0
          ? null
          : Arrays.copyOfRange(page, start, start + Math.min(length, mostBytes));
    }

    synchronized void put(int owner, Hash key, byte[] record) {
      int place = placeOf(owner, key);
      long cell = index[place] & POSITION;
      boolean isNew = cell == 0;
      if (isNew || (int) INT.get(pageOf(cell), offsetOf(cell) + CAPACITY_AT) < record.length) {
        cell = append(owner, key, record.length + SLACK_BYTES);
        index[place] = tagOf(key) << POSITION_BITS | cell;
      }
      byte[] page = pageOf(cell);
      INT.set(page, offsetOf(cell) + LENGTH_AT, record.length);
      System.arraycopy(record, 0, page, offsetOf(cell) + RECORD_AT, record.length);
      if (isNew && ++usedPlaces > index.length / 4 * 3) {
        rebuildIndex();
      }
    }

    /** The place that holds a key, or else the free one where it would go. */
    private int placeOf(int owner, Hash key) {
      long tag = tagOf(key);
      int place = (int) tag & (index.length - 1);
      while (index[place] != 0
          && !(index[place] >>> POSITION_BITS == tag
              && holds(index[place] & POSITION, owner, key))) {
        place = (place + 1) & (index.length - 1);
      }
      return place;
    }

    private boolean holds(long cell, int owner, Hash key) {
      if (cell < oldest) {
        return false;
      }
      byte[] page = pageOf(cell);
      int at = offsetOf(cell);
      return (int) INT.get(page, at) == owner
          && (long) LONG.get(page, at + KEY_AT) == key.a()
          && (long) LONG.get(page, at + KEY_AT + 8) == key.b()
          && (long) LONG.get(page, at + KEY_AT + 16) == key.c()
          && (long) LONG.get(page, at + KEY_AT + 24) == key.d();
    }

    private long append(int owner, Hash key, int capacity) {
      if (offsetOf(end) + RECORD_AT + capacity > PAGE_BYTES) {
        end += PAGE_BYTES - offsetOf(end);
      }
      if (end - oldest >= (long) pages.length * PAGE_BYTES) {
        oldest += PAGE_BYTES;
        evictions.incrementAndGet();
      }
      long cell = end;
      end += RECORD_AT + capacity;
      int at = offsetOf(cell);
      byte[] page = pageOf(cell);
      INT.set(page, at, owner);
      LONG.set(page, at + KEY_AT, key.a());
      LONG.set(page, at + KEY_AT + 8, key.b());
      LONG.set(page, at + KEY_AT + 16, key.c());
      LONG.set(page, at + KEY_AT + 24, key.d());
      INT.set(page, at + CAPACITY_AT, capacity);
      return cell;
    }

    /** Drops the words of evicted cells, and leaves the index at most half full. */
    private void rebuildIndex() {
      long[] live = Arrays.stream(index).filter(word -> (word & POSITION) >= oldest).toArray();
      index = new long[Math.max(16, Integer.highestOneBit(live.length) * 4)];
      usedPlaces = live.length;
      for (long word : live) {
        int place = (int) (word >>> POSITION_BITS) & (index.length - 1);
        while (index[place] != 0) {
          place = (place + 1) & (index.length - 1);
        }
        index[place] = word;
      }
    }

    private long tagOf(Hash key) {
      return (key.a() * scatter) >>> POSITION_BITS;
    }

    private byte[] pageOf(long cell) {
      int number = (int) (cell / PAGE_BYTES % pages.length);
      byte[] page = pages[number];
      if (page == null) {
        page = new byte[PAGE_BYTES];
        pages[number] = page;
      }
      return page;
    }

    private static int offsetOf(long cell) {
      return (int) (cell % PAGE_BYTES);
    }
  }
}
