package org.chainmail.relay.store;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.KeySpace;
import org.chainmail.storage.Records;
import org.chainmail.storage.SyncTrail;

/** The kinds of record in a shard's database. Each one's letter starts its keys. */
@SuppressWarnings("EnumOrdinal")
enum Table implements KeySpace {
  /** No key: the {@link StoreMark}. */
  META('A', Family.FACTS),
  /** The start of a certificate's id: the certificate, which packed entries leave out. */
  CERTIFICATE('C', Family.FACTS),
  /** Conversation, index: a checkpoint's snapshot. */
  CHECKPOINT('c', Family.PAYLOADS),
  /** User, conversation: the last index that the user may read. */
  READER('u', Family.FACTS),
  /** Conversation, user, index of an entry that seats the user: nothing. */
  SEAT('a', Family.FACTS),
  /** Conversation, index of a linked entry: for the first, the roster before it. */
  ROSTER_LINK('r', Family.FACTS),
  /** A predecessor, and unless it was restored a founder: the id of the one successor. */
  SUCCESSOR('n', Family.FACTS),
  /** A restored conversation, and a user who reads all of it by a seat in a later part: nothing. */
  LATE_READER('L', Family.FACTS),
  /** The hashes of two users, or of a user and a role: the id of their one conversation. */
  SOLE('o', Family.FACTS),
  /**
   * A restored conversation: of its successors' orders to erase it, the one that reaches furthest.
   */
  LATE_ORDER('l', Family.FACTS),
  /** A restored conversation: the newest hold in a later part that its shard has been told of. */
  LATE_HOLD('H', Family.FACTS),
  /** Conversation, device, epoch, granter: see {@link WrapRecords}. */
  WRAP('w', Family.FACTS),
  /** Conversation, device: its wish for keys. */
  WISH('q', Family.FACTS),
  /** Conversation, digest: part of an attachment, as it was stored below level 4. */
  CHUNK('b', Family.PAYLOADS),
  /** Conversation, digest: where the log of {@link LocalChunks} holds part of an attachment. */
  CHUNK_ADDRESS('k', Family.FACTS),
  /** Conversation, index, digest of a chunk that the entry cites: nothing. */
  CITED_CHUNK('B', Family.FACTS),
  /**
   * User, conversation, digest of a chunk that the user has yet to cite: see {@link StoredChunks}.
   */
  UPLOAD('p', Family.FACTS),
  /** Conversation, digest of a draft chunk that was discarded: nothing. */
  DISCARDED_CHUNK('d', Family.FACTS),
  /** No key: the size of the discarded chunks that the database's files still hold. */
  DISCARDED_BYTES('D', Family.FACTS),
  /** Conversation, digest of a chunk in the bucket: see {@link StoredObjects}. */
  OBJECT('O', Family.FACTS),
  /** Conversation, digest of an object whose chunk has been erased or discarded: nothing. */
  UNWANTED_OBJECT('U', Family.FACTS),
  /** The time, and an object that is yet to be deleted: the step that released it. */
  RELEASED_OBJECT('V', Family.FACTS),
  /** No key: see {@link RecentObjects}. Release 0.5.0 passes it over. */
  RECENT_OBJECTS('N', Family.FACTS),
  /** Conversation, user: a read mark. */
  MARK('m', Family.FACTS),
  /** Conversation: the index from which ordered erasure has yet to be carried out. */
  ERASURE('x', Family.FACTS),
  /** An entry's address: present while a file still holds its erased body. */
  ERASED_BODY('z', Family.FACTS),
  /** A chunk's address: likewise. */
  ERASED_CHUNK('y', Family.FACTS),
  /** A wrap's address: likewise, its group. */
  ERASED_WRAP('Z', Family.FACTS),
  /** A table's letter: the key at which its {@link Relocation} goes on, or nothing once done. */
  RELOCATION('M', Family.FACTS),
  /** A {@link Garbage} and its stage: present while the files still hold what was erased. */
  UNRECLAIMED('X', Family.FACTS),
  /** No key: how many of the authority's revocations {@link WrapPurge} has carried out. */
  PURGED_REVOCATIONS('R', Family.FACTS),
  /** A number of the {@link SyncTrail}: nothing. */
  TRAIL_OF_FACTS('t', Family.FACTS),
  /** The same, in the other family. */
  TRAIL_OF_PAYLOADS('T', Family.PAYLOADS),

  // Those of formats 1 and 2, which Conversion reads and empties.
  OLD_SUMMARY('s', Family.FACTS),
  OLD_ENTRY('e', Family.PAYLOADS),
  OLD_LARGE_STATE('S', Family.FACTS),
  OLD_CHAIN('h', Family.OLD_CHAINS),
  OLD_PACKED_ENTRY('E', Family.OLD_ENTRIES),
  OLD_ADDRESSES('i', Family.FACTS);

  /** RocksDB's column families, in the order in which {@link Tuning} lists them. */
  enum Family {
    FACTS,
    PAYLOADS,
    OLD_ENTRIES,
    OLD_CHAINS
  }

  private final char letter;
  private final Family family;

  static final int REPLY_BYTES = Limits.FRAME_BYTES / 4;

  Table(char letter, Family family) {
    this.letter = letter;
    this.family = family;
  }

  @Override
  public int family() {
    return family.ordinal();
  }

  Encoder key() {
    return new Encoder(1 + Hash.BYTES + 8).u8(letter);
  }

  /** The id's shard is left out, since it is the database's own. */
  Encoder key(ConversationId conversation) {
    return key().hash(conversation.founding());
  }

  byte[] key(ConversationId conversation, long index) {
    return key(conversation).u64(index).toBytes();
  }

  /**
   * Those of the values under some prefixes that fit a reply, whatever members have stored. Only
   * for what a device asks for again until it has it.
   */
  <T extends MessageLite> List<T> someValues(
      Records facts, List<byte[]> prefixes, BiFunction<byte[], byte[], Optional<T>> read) {
    List<T> values = new ArrayList<>();
    AtomicLong room = new AtomicLong(REPLY_BYTES);
    for (byte[] prefix : prefixes) {
      facts.scan(
          this,
          prefix,
          (key, value) ->
              read.apply(key, value)
                  .map(it -> room.addAndGet(-it.getSerializedSize()) >= 0 && values.add(it))
                  .orElse(true));
    }
    return values;
  }

  /** One of the hashes that follow a key's letter. */
  static Hash hashAt(byte[] key, int place) {
    int from = 1 + place * Hash.BYTES;
    return Hash.of(Arrays.copyOfRange(key, from, from + Hash.BYTES));
  }

  static byte[] readerKey(UserId user, ConversationId conversation) {
    return READER.key().name(user.name()).hash(conversation.founding()).toBytes();
  }
}
