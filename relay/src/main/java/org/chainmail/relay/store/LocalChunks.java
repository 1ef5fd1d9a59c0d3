package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;

/**
 * The bytes of the chunks on this replica's own disk: in a log, or where {@link Relocation} has yet
 * to move them, in the database. Change them only within one of the store's writes.
 *
 * <pre>u8 1 and the chunk, or u8 0 once it is erased</pre>
 */
final class LocalChunks {
  private static final byte ERASED = 0;
  private static final byte PRESENT = 1;

  private final StoreFiles files;
  private final Records facts;

  LocalChunks(StoreFiles files) {
    this.files = files;
    facts = files.facts();
  }

  static ByteBuffer erasedRecord() {
    return ByteBuffer.wrap(new byte[] {ERASED});
  }

  /** The database first, since a chunk that moves leaves it last. */
  Optional<ByteString> get(ConversationId conversation, Hash digest) {
    byte[] unmoved = facts.get(Table.CHUNK, key(Table.CHUNK, conversation, digest));
    if (unmoved != null) {
      return Optional.of(UnsafeByteOperations.unsafeWrap(unmoved));
    }
    return addressOf(conversation, digest)
        .map(files.chunks()::read)
        .filter(record -> record.get() == PRESENT)
        .map(UnsafeByteOperations::unsafeWrap);
  }

  boolean has(ConversationId conversation, Hash digest) {
    return facts.get(Table.CHUNK, key(Table.CHUNK, conversation, digest)) != null
        || addressOf(conversation, digest).isPresent();
  }

  /** Gives the bytes that the changes do not count. */
  long put(ConversationId conversation, Hash digest, byte[] data, Changes changes) {
    if (!files.keepsPayloadsInLogs()) {
      changes.put(Table.CHUNK, key(Table.CHUNK, conversation, digest), data);
      return 0;
    }
    if (!has(conversation, digest)) { // No erasure would find a second copy.
      append(conversation.founding(), digest, data, changes);
    }
    return data.length;
  }

  private void append(Hash founding, Hash digest, byte[] data, Changes changes) {
    long address =
        files.chunks().append(ByteBuffer.allocate(1 + data.length).put(PRESENT).put(data).flip());
    byte[] key = Table.CHUNK_ADDRESS.key().hash(founding).hash(digest).toBytes();
    changes.put(Table.CHUNK_ADDRESS, key, ChainStore.number(address));
  }

  void delete(ConversationId conversation, Hash digest, Changes changes) {
    changes.delete(Table.CHUNK, key(Table.CHUNK, conversation, digest));
    addressOf(conversation, digest)
        .ifPresent(
            address -> {
              changes.delete(Table.CHUNK_ADDRESS, key(Table.CHUNK_ADDRESS, conversation, digest));
              Erased.markChunk(address, changes);
            });
  }

  /** Moves the chunk that has this key in the database to the log, unless it has gone. */
  void move(byte[] key) {
    byte[] data = facts.get(Table.CHUNK, key);
    if (data != null) {
      Changes added = new Changes();
      append(Table.hashAt(key, 0), Table.hashAt(key, 1), data, added);
      facts.write(added);
      Changes dropped = new Changes();
      dropped.delete(Table.CHUNK, key);
      facts.write(dropped);
    }
  }

  private Optional<Long> addressOf(ConversationId conversation, Hash digest) {
    byte[] key = key(Table.CHUNK_ADDRESS, conversation, digest);
    return Optional.ofNullable(facts.get(Table.CHUNK_ADDRESS, key)).map(ChainStore::number);
  }

  private static byte[] key(Table table, ConversationId conversation, Hash digest) {
    return table.key(conversation).hash(digest).toBytes();
  }
}
