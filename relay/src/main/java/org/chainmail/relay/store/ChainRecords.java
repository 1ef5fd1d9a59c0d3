package org.chainmail.relay.store;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Database;
import org.jspecify.annotations.Nullable;

/**
 * Each conversation's {@link ChainRecord}, kept in memory as far as the node's budget goes. Most
 * messages and every sync meet a conversation that nobody has touched for minutes. Records stay
 * encoded and are overwritten in place, so that a million of them give the collector no work.
 *
 * <p>Any thread may read, and one at a time writes.
 */
final class ChainRecords implements AutoCloseable {
  /** The key, the map's node and the array's header. */
  private static final int OVERHEAD_BYTES = 88;

  /** A record grows and shrinks by a hash or two with each entry. */
  private static final int SLACK_BYTES = 72;

  private static final int WARMED_AT_A_TIME = 200_000;
  private static final byte[] ALL = Table.CHAIN.key().toBytes();

  /** Shared equally by the replicas of a node. */
  static final class Memory {
    private final long bytes;
    private final AtomicInteger replicas = new AtomicInteger();

    Memory(long bytes) {
      this.bytes = bytes;
    }

    private long share() {
      return bytes / Math.max(1, replicas.get());
    }
  }

  private final Database database;
  private final Memory memory;

  /** Each array is a record's length, the record, and room to grow. It is its own lock. */
  private final ConcurrentHashMap<Hash, byte[]> held = new ConcurrentHashMap<>();

  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();
  private Iterator<Hash> nextToEvict = Collections.emptyIterator();
  private volatile boolean hasEvicted;
  private byte @Nullable [] warmFrom = ALL;

  ChainRecords(Database database, Memory memory) {
    this.database = database;
    this.memory = memory;
    memory.replicas.incrementAndGet();
  }

  /** The first {@code mostBytes} of a record, or null if there is no such conversation. */
  byte @Nullable [] get(ConversationId conversation, int mostBytes) {
    byte[] cell = held.get(conversation.founding());
    if (cell == null) {
      if (!hasRoom()) {
        return stored(conversation);
      }
      // Under the map's lock, so that a write cannot come between the read and its keeping.
      cell =
          held.computeIfAbsent(
              conversation.founding(),
              _ -> Optional.ofNullable(stored(conversation)).map(this::cellOf).orElse(null));
    }
    if (cell == null) {
      return null;
    }
    synchronized (cell) {
      int length = Math.min(Ints.fromByteArray(cell), mostBytes);
      return Arrays.copyOfRange(cell, Integer.BYTES, Integer.BYTES + length);
    }
  }

  byte @Nullable [] stored(ConversationId conversation) {
    return database.get(Table.CHAIN, Table.CHAIN.key(conversation).toBytes());
  }

  /** Follows the record's write to the database. */
  void onStored(ConversationId conversation, byte[] record) {
    byte[] cell = held.get(conversation.founding());
    if (cell != null && cell.length >= Integer.BYTES + record.length) {
      synchronized (cell) {
        fill(cell, record);
      }
      return;
    }
    release(held.put(conversation.founding(), cellOf(record)));
    while (!hasRoom() && !held.isEmpty()) {
      evictOne();
    }
  }

  /** In the order of their hashes, which is as good as at random. */
  private void evictOne() {
    hasEvicted = true;
    if (!nextToEvict.hasNext()) {
      nextToEvict = held.keySet().iterator();
    }
    release(held.remove(nextToEvict.next()));
  }

  /** Loads more of what the database holds, so that a node is warm soon after it starts. */
  void warm() {
    byte[] from = warmFrom;
    if (from == null) {
      return;
    }
    warmFrom = null;
    int enough = held.size() + WARMED_AT_A_TIME;
    database.scan(
        Table.CHAIN,
        ALL,
        from,
        (key, record) -> {
          // The scan shows the past. What was written since is here, unless it has been evicted.
          held.computeIfAbsent(
              Hash.of(Arrays.copyOfRange(key, ALL.length, key.length)),
              _ -> hasEvicted ? null : cellOf(record));
          boolean wanted = hasRoom() && !hasEvicted;
          warmFrom = wanted && held.size() >= enough ? key : null;
          return wanted && warmFrom == null;
        });
  }

  private boolean hasRoom() {
    return heldBytes.get() < memory.share();
  }

  private byte[] cellOf(byte[] record) {
    byte[] cell = new byte[Integer.BYTES + record.length + SLACK_BYTES];
    fill(cell, record);
    heldBytes.addAndGet(OVERHEAD_BYTES + cell.length);
    return cell;
  }

  private static void fill(byte[] cell, byte[] record) {
    ByteBuffer.wrap(cell).putInt(record.length).put(record);
  }

  private void release(byte @Nullable [] cell) {
    if (cell != null) {
      heldBytes.addAndGet(-OVERHEAD_BYTES - cell.length);
    }
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      memory.replicas.decrementAndGet();
    }
  }
}
