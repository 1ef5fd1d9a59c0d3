package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Database;
import org.chainmail.storage.KeySpace;
import org.chainmail.wire.Protos;

/** The kinds of record in a shard's database. Each one's letter starts its keys. */
enum Table implements KeySpace {
  /** No key: the format version and the applied position. */
  META('A', false),
  /** Conversation: its {@link ChainSummary}, and its state if that is small. */
  SUMMARY('s', false),
  /** Conversation: a recent state that is too large to write with every entry. */
  LARGE_STATE('S', false),
  /** Conversation, index: the link and the entry. */
  ENTRY('e', true),
  /** Conversation, index: a checkpoint's snapshot. */
  CHECKPOINT('c', true),
  /** User, conversation: the last index that the user may read. */
  READER('u', false),
  /** Conversation, user, index of an entry that seats the user: nothing. */
  SEAT('a', false),
  /** Conversation, index of a linked entry: for the first, the roster before it. */
  ROSTER_LINK('r', false),
  /** Conversation, device, epoch, granter: a wrapped key. */
  WRAP('w', false),
  /** Conversation, device: its wish for keys. */
  WISH('q', false),
  /** Conversation, digest: part of an attachment. */
  CHUNK('b', true),
  /** Conversation, index, digest of a chunk that the entry cites: nothing. */
  CITED_CHUNK('B', false),
  /**
   * User, conversation, digest of a chunk that the user has yet to cite: see {@link StoredChunks}.
   */
  UPLOAD('p', false),
  /** Conversation, digest of a draft chunk that was discarded: nothing. */
  DISCARDED_CHUNK('d', false),
  /** No key: the size of the discarded chunks that the files still hold. */
  DISCARDED_BYTES('D', false),
  /** Conversation, user: a read mark. */
  MARK('m', false),
  /** Conversation: the index from which ordered erasure has yet to be carried out. */
  ERASURE('x', false),
  /** A {@link Garbage} and its stage: present while the files still hold what was erased. */
  UNRECLAIMED('X', false),
  /** No key: how many of the authority's revocations {@link WrapPurge} has carried out. */
  PURGED_REVOCATIONS('R', false);

  private final char letter;
  private final boolean payload;

  Table(char letter, boolean payload) {
    this.letter = letter;
    this.payload = payload;
  }

  @Override
  public int family() {
    return payload ? 1 : 0;
  }

  Encoder key() {
    return new Encoder(1 + Hash.BYTES + 8).u8(letter);
  }

  /** The slot is left out, since it is the shard's own. */
  Encoder key(ConversationId conversation) {
    return key().hash(conversation.founding());
  }

  byte[] key(ConversationId conversation, long index) {
    return key(conversation).u64(index).toBytes();
  }

  /** The values under some prefixes, as far as they fit a frame, whatever members have stored. */
  List<ByteString> valuesForReply(Database database, List<byte[]> prefixes) {
    List<ByteString> values = new ArrayList<>();
    AtomicLong room = new AtomicLong(Limits.FRAME_BYTES / 4);
    for (byte[] prefix : prefixes) {
      database.scan(
          this,
          prefix,
          (_, value) -> room.addAndGet(-value.length) >= 0 && values.add(Protos.bytes(value)));
    }
    return values;
  }

  static byte[] readerKey(UserId user, ConversationId conversation) {
    return READER.key().name(user.name()).hash(conversation.founding()).toBytes();
  }
}
