package org.chainmail.relay.store;

import java.util.Arrays;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Database;
import org.chainmail.storage.RecordCache;
import org.jspecify.annotations.Nullable;

/**
 * Each conversation's {@link ChainRecord}, from memory as far as the node's budget goes: most
 * messages and every sync meet a conversation that nobody has touched for minutes. Any thread may
 * read, and one at a time writes.
 */
final class ChainRecords {
  private static final byte[] ALL = Table.CHAIN.key().toBytes();

  private final Database database;
  private final RecordCache cache;
  private final int owner;
  private boolean warmed;

  ChainRecords(Database database, RecordCache cache) {
    this.database = database;
    this.cache = cache;
    owner = cache.newOwner();
  }

  /**
   * At least the first {@code wantedBytes} of a record, or null if there is no such conversation.
   */
  byte @Nullable [] get(ConversationId conversation, int wantedBytes) {
    byte[] record = cache.get(owner, conversation.founding(), wantedBytes);
    if (record == null) {
      long evictions = cache.evictions();
      record = stored(conversation);
      if (record != null) {
        cache.offer(owner, conversation.founding(), record, evictions);
      }
    }
    return record;
  }

  void prefetch(java.util.List<Hash> keys) {
 if (RecordCache.on) cache.prefetch(keys);
 }
  byte @Nullable [] stored(ConversationId conversation) {
    return database.get(Table.CHAIN, key(conversation));
  }

  static byte[] key(ConversationId conversation) {
    return new Encoder(ALL.length + Hash.BYTES).raw(ALL).hash(conversation.founding()).toBytes();
  }

  /** Follows the record's write to the database. */
  void onStored(ConversationId conversation, byte[] record) {
    cache.put(owner, conversation.founding(), record);
  }

  /** Loads the records once, until memory is full: a scan costs far less than a read of each. */
  void warm() {
    if (warmed) {
      return;
    }
    warmed = true;
    long evictions = cache.evictions();
    database.scan(
        Table.CHAIN,
        ALL,
        (key, record) -> {
          Hash founding = Hash.of(Arrays.copyOfRange(key, ALL.length, key.length));
          cache.offer(owner, founding, record, evictions);
          return cache.evictions() == evictions;
        });
  }
}
