package org.chainmail.relay.store;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.BucketChunk;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.command.Discard;
import org.chainmail.relay.command.Operation;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;
import org.chainmail.wire.relay.Append;

/**
 * Attachment chunks. Between their upload and the message that cites them, no chain shows them and
 * no admin can erase them, so each user may have only so many, and old drafts are discarded.
 *
 * <p>Whether a run lands never depends on these records.
 */
public final class StoredChunks {
  static final byte[] DISCARDED_BYTES = Table.DISCARDED_BYTES.key().toBytes();

  private final StoreFiles files;
  private final Records facts;
  private final LocalChunks local;

  /** A record of {@link Table#UPLOAD}. */
  record Upload(UserId user, Hash founding, Hash digest, boolean draft, long atMillis, int bytes) {
    static Upload decode(byte[] key, byte[] value) {
      return Decoder.whole(
          Bytes.concat(Arrays.copyOfRange(key, 1, key.length), value),
          "upload",
          in ->
              new Upload(
                  new UserId(in.name()), in.hash(), in.hash(), in.bool(), in.u64(), in.u32()));
    }
  }

  StoredChunks(StoreFiles files) {
    this.files = files;
    facts = files.facts();
    local = new LocalChunks(files);
  }

  public Optional<ByteString> chunk(ConversationId conversation, Hash digest) {
    return local.get(conversation, digest);
  }

  boolean isLocal(ConversationId conversation, Hash digest) {
    return local.has(conversation, digest);
  }

  public boolean hasRoomFor(UserId user) {
    AtomicInteger room = new AtomicInteger(Limits.UNCITED_CHUNKS);
    byte[] prefix = Table.UPLOAD.key().name(user.name()).toBytes();
    facts.scan(Table.UPLOAD, prefix, (_, _) -> room.decrementAndGet() > 0);
    return room.get() > 0;
  }

  /** Chunks are kept by conversation, so a file that was uploaded to another is not there. */
  public boolean citesAbsent(Append run) {
    ConversationId conversation = Protos.conversation(run.getConversation());
    return run.getChunksList().stream()
        .anyMatch(digest -> !isStored(conversation, Protos.hash(digest)));
  }

  public boolean citesDiscarded(Append run) {
    ConversationId conversation = Protos.conversation(run.getConversation());
    return run.getChunksList().stream()
        .anyMatch(digest -> wasDiscarded(conversation, Protos.hash(digest)));
  }

  /**
   * Whether an order to erase takes one of a run's chunks, be it carried out yet or not. Each
   * replica does that in its own time, so a later citation might save the chunk on only some.
   */
  public boolean citesErased(Append run, long erasedBefore) {
    Set<Hash> expired =
        citedOnlyBefore(facts, Protos.conversation(run.getConversation()), erasedBefore, _ -> {});
    // In this order, since an erasure turns a citation into a record of the loss.
    return run.getChunksList().stream().map(Protos::hash).anyMatch(expired::contains)
        || citesDiscarded(run);
  }

  /** {@code citations} is given the key of each citation before the index. */
  static Set<Hash> citedOnlyBefore(
      Records facts, ConversationId conversation, long before, Consumer<byte[]> citations) {
    byte[] prefix = Table.CITED_CHUNK.key(conversation).toBytes();
    Set<Hash> expired = new HashSet<>();
    facts.scan(
        Table.CITED_CHUNK,
        prefix,
        (key, _) -> {
          long index = ChainStore.number(Arrays.copyOfRange(key, prefix.length, prefix.length + 8));
          Hash digest = Hash.of(Arrays.copyOfRange(key, prefix.length + 8, key.length));
          if (index < before) {
            expired.add(digest);
            citations.accept(key);
          } else {
            expired.remove(digest); // A later message cites it too.
          }
          return !expired.isEmpty();
        });
    return expired;
  }

  boolean wasDiscarded(ConversationId conversation, Hash digest) {
    return facts.get(Table.DISCARDED_CHUNK, discardedKey(conversation, digest)) != null;
  }

  /** Gives the bytes that the changes do not count. */
  long put(Operation upload, Changes changes) {
    ConversationId conversation = Protos.conversation(upload.getChunk().getConversation());
    byte[] data = upload.getChunk().getData().toByteArray();
    Hash digest = Hash.digest(data);
    noteUpload(upload, conversation, digest, upload.getChunk().getDraft(), data.length, changes);
    return local.put(conversation, digest, data, changes);
  }

  void putInBucket(Operation upload, Changes changes) {
    BucketChunk chunk = upload.getBucketChunk();
    ConversationId conversation = Protos.conversation(chunk.getObject().getConversation());
    Hash digest = Protos.hash(chunk.getObject().getDigest());
    noteUpload(upload, conversation, digest, chunk.getDraft(), chunk.getBytes(), changes);
    objects().put(chunk.getObject(), changes);
  }

  private void noteUpload(
      Operation upload,
      ConversationId conversation,
      Hash digest,
      boolean draft,
      int bytes,
      Changes changes) {
    // A copy of a stored chunk must not turn that into a draft.
    if (!draft || !isStored(conversation, digest)) {
      byte[] record = new Encoder().bool(draft).u64(upload.getAtMillis()).u32(bytes).toBytes();
      changes.put(Table.UPLOAD, key(upload.getUser(), conversation, digest), record);
    }
    changes.delete(Table.DISCARDED_CHUNK, discardedKey(conversation, digest));
  }

  boolean isStored(ConversationId conversation, Hash digest) {
    return objects().holds(conversation, digest) || local.has(conversation, digest);
  }

  /** Empty once its user has cited it. */
  Optional<Upload> upload(UserId user, ConversationId conversation, Hash digest) {
    byte[] key = key(user.name(), conversation, digest);
    return Optional.ofNullable(facts.get(Table.UPLOAD, key)).map(it -> Upload.decode(key, it));
  }

  /** For a chunk that is now in the bucket. */
  void dropLocalCopy(ChunkObject object, int bytes, Changes changes) {
    local.delete(
        Protos.conversation(object.getConversation()), Protos.hash(object.getDigest()), changes);
    countDiscarded(bytes, changes);
  }

  private void countDiscarded(long bytes, Changes changes) {
    if (!files.keepsPayloadsInLogs()) {
      changes.put(
          Table.DISCARDED_BYTES, DISCARDED_BYTES, ChainStore.number(discardedBytes() + bytes));
    }
  }

  private StoredObjects objects() {
    return new StoredObjects(files);
  }

  /** Records that the entry at a state's head cites a chunk. */
  static void cite(UserId sender, ChainState state, Hash digest, Changes changes) {
    Encoder citation = Table.CITED_CHUNK.key(state.conversation()).u64(state.head().index());
    changes.put(Table.CITED_CHUNK, citation.hash(digest).toBytes(), Changes.NOTHING);
    changes.delete(Table.UPLOAD, key(sender.name(), state.conversation(), digest));
  }

  /** A device that cannot read what it hands back cites zeros, which stand for every file there. */
  List<ByteString> citedByLost(Append lost) {
    if (!lost.getChunksList().contains(Protos.bytes(Hash.ZERO))) {
      return lost.getChunksList();
    }
    ConversationId conversation = Protos.conversation(lost.getConversation());
    return citedOnlyBefore(facts, conversation, Long.MAX_VALUE, _ -> {}).stream()
        .map(Protos::bytes)
        .toList();
  }

  /** What a lost correction may keep. An erased chunk's object may still be in the bucket. */
  Set<Hash> citedOrErased(ConversationId conversation) {
    // In this order, since an erasure turns a citation into a record of the loss.
    Set<Hash> all = citedOnlyBefore(facts, conversation, Long.MAX_VALUE, _ -> {});
    facts.scan(
        Table.DISCARDED_CHUNK,
        Table.DISCARDED_CHUNK.key(conversation).toBytes(),
        (key, _) -> {
          all.add(Hash.of(Arrays.copyOfRange(key, key.length - Hash.BYTES, key.length)));
          return true;
        });
    return all;
  }

  /** Those of some digests that no entry cites. Reads all the conversation's citations. */
  Set<Hash> uncitedAmong(ConversationId conversation, List<Hash> digests) {
    Set<Hash> uncited = new HashSet<>(digests);
    facts.scan(
        Table.CITED_CHUNK,
        Table.CITED_CHUNK.key(conversation).toBytes(),
        (key, _) -> {
          uncited.remove(Hash.of(Arrays.copyOfRange(key, key.length - Hash.BYTES, key.length)));
          return !uncited.isEmpty();
        });
    return uncited;
  }

  /**
   * For a restored conversation whose bodies are all erased. Entries are handed back without their
   * citations, so until then any uncited chunk there may be part of a saved message's file.
   */
  void eraseUncited(ConversationId conversation, Changes changes) {
    facts.scan(
        Table.UPLOAD,
        Table.UPLOAD.key().toBytes(),
        (key, value) -> {
          Upload upload = Upload.decode(key, value);
          if (upload.founding.equals(conversation.founding())) {
            changes.delete(Table.UPLOAD, key);
            local.delete(conversation, upload.digest, changes);
            objects().markUnwanted(conversation, upload.digest, changes);
            Garbage.PAYLOADS.markDeletion(files, changes);
          }
          return true;
        });
  }

  void discard(Discard discard, Changes changes) {
    ConversationId conversation = Protos.conversation(discard.getConversation());
    long total = 0;
    for (Discard.Draft draft : discard.getDraftsList()) {
      Hash digest = Protos.hash(draft.getDigest());
      changes.delete(Table.UPLOAD, key(draft.getUser(), conversation, digest));
      if (!draft.getCited()) {
        delete(conversation, digest, changes);
        total += draft.getBytes();
      }
    }
    countDiscarded(total, changes);
  }

  /** It leaves a record, so that no message is saved that cites what is gone. */
  void delete(ConversationId conversation, Hash digest, Changes changes) {
    objects().markUnwanted(conversation, digest, changes);
    local.delete(conversation, digest, changes);
    changes.put(Table.DISCARDED_CHUNK, discardedKey(conversation, digest), Changes.NOTHING);
  }

  /** Since the files were last rewritten. */
  long discardedBytes() {
    byte[] record = facts.get(Table.DISCARDED_BYTES, DISCARDED_BYTES);
    return record == null ? 0 : ChainStore.number(record);
  }

  private static byte[] key(String user, ConversationId conversation, Hash digest) {
    return Table.UPLOAD.key().name(user).hash(conversation.founding()).hash(digest).toBytes();
  }

  private static byte[] discardedKey(ConversationId conversation, Hash digest) {
    return Table.DISCARDED_CHUNK.key(conversation).hash(digest).toBytes();
  }
}
