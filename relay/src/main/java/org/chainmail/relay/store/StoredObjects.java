package org.chainmail.relay.store;

import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.command.ObjectStep;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;

/**
 * Which chunks are in the bucket. An object is named in the log before it is written, so none is
 * ever orphaned, and it is deleted only on the log's word, so an empty or old shard deletes
 * nothing.
 *
 * <p>Each replica erases in its own time, and so only marks an object as unwanted. The leader then
 * <em>releases</em> it through the log. The same chunk gets a new name after that, so no deletion
 * can race a later upload.
 */
public final class StoredObjects {
  /** In the place of a digest: every object of a restored conversation, named in the log or not. */
  static final Hash WHOLE_PART = Hash.ZERO;

  /** A record of {@link Table#OBJECT}. Only the log changes it, and each change is counted. */
  private record State(boolean live, int generation, long changes) {
    static final State NONE = new State(false, 0, 0);

    static State decode(byte[] value) {
      return Decoder.whole(value, "object", in -> new State(in.bool(), in.u32(), in.u64()));
    }

    byte[] encode() {
      return new Encoder().bool(live).u32(generation).u64(changes).toBytes();
    }
  }

  private final StoreFiles files;
  private final Records facts;

  StoredObjects(StoreFiles files) {
    this.files = files;
    facts = files.facts();
  }

  public static String keyOf(ChunkObject object) {
    ConversationId conversation = Protos.conversation(object.getConversation());
    Hash digest = Protos.hash(object.getDigest());
    String folder = "shard-" + conversation.shard() + "/" + conversation.founding() + "/";
    return isWholePart(object) ? folder : folder + digest + "." + object.getGeneration();
  }

  public static boolean isWholePart(ChunkObject object) {
    return Protos.hash(object.getDigest()).equals(WHOLE_PART);
  }

  /** The object that holds a chunk, or that will if it is put. */
  public ChunkObject of(ConversationId conversation, Hash digest) {
    State state = stateOf(conversation, digest);
    return ChunkObject.newBuilder()
        .setConversation(Protos.bytes(conversation))
        .setDigest(Protos.bytes(digest))
        .setGeneration(state.generation)
        .setChanges(state.changes)
        .build();
  }

  /** The object that last held a chunk. One that has been released lasts until its deletion. */
  public ChunkObject lastOf(ConversationId conversation, Hash digest) {
    State state = stateOf(conversation, digest);
    int generation = state.live ? state.generation : Math.max(0, state.generation - 1);
    return of(conversation, digest).toBuilder().setGeneration(generation).build();
  }

  /** A replica that erased late may have marked a chunk that was then sent and cited again. */
  public boolean holds(ConversationId conversation, Hash digest) {
    return stateOf(conversation, digest).live
        && (!isUnwanted(conversation, digest)
            || new StoredChunks(files).uncitedAmong(conversation, List.of(digest)).isEmpty());
  }

  /** Whether an object that was held still is. */
  public boolean isUnchanged(ChunkObject object) {
    ConversationId conversation = Protos.conversation(object.getConversation());
    Hash digest = Protos.hash(object.getDigest());
    return holds(conversation, digest) && of(conversation, digest).equals(object);
  }

  boolean isUnwanted(ConversationId conversation, Hash digest) {
    return facts.get(Table.UNWANTED_OBJECT, key(Table.UNWANTED_OBJECT, conversation, digest))
        != null;
  }

  /** Then a restore may have lost the word of it, and the object may be there all the same. */
  public boolean neverHeardOf(ConversationId conversation, Hash digest) {
    return stateOf(conversation, digest).equals(State.NONE)
        && !digest.equals(WHOLE_PART)
        && !new StoredChunks(files).wasDiscarded(conversation, digest);
  }

  void put(ChunkObject object, Changes changes) {
    State was = stateOf(object);
    State now = new State(true, Math.max(was.generation, object.getGeneration()), was.changes + 1);
    changes.put(Table.OBJECT, key(Table.OBJECT, object), now.encode());
    if (was.live) {
      changes.delete(Table.UNWANTED_OBJECT, key(Table.UNWANTED_OBJECT, object));
    }
  }

  void markUnwanted(ConversationId conversation, Hash digest, Changes changes) {
    if (stateOf(conversation, digest).live) {
      mark(key(Table.UNWANTED_OBJECT, conversation, digest), changes);
    }
  }

  static void markAllUnwanted(ConversationId conversation, Changes changes) {
    mark(key(Table.UNWANTED_OBJECT, conversation, WHOLE_PART), changes);
  }

  private static void mark(byte[] key, Changes changes) {
    changes.put(Table.UNWANTED_OBJECT, key, Changes.NOTHING);
  }

  void apply(ObjectStep step, Changes changes) {
    ChunkObject object = step.getObject();
    State state = stateOf(object);
    switch (step.getKind()) {
      case MOVING -> {
        put(object, changes);
        markIfErasedMeanwhile(object, changes);
      }
      case MOVED -> {
        if (state.live && state.generation == object.getGeneration()) {
          new StoredChunks(files).dropLocalCopy(object, step.getBytes(), changes);
          markIfErasedMeanwhile(object, changes);
        }
      }
      case RELEASED -> {
        if (state.changes == object.getChanges()) {
          State now = new State(false, state.generation + 1, state.changes + 1);
          changes.put(Table.OBJECT, key(Table.OBJECT, object), now.encode());
          changes.delete(Table.UNWANTED_OBJECT, key(Table.UNWANTED_OBJECT, object));
          if (state.live || isWholePart(object)) {
            changes.put(Table.RELEASED_OBJECT, releasedKey(step), step.toByteArray());
          }
        }
      }
      case DELETED -> changes.delete(Table.RELEASED_OBJECT, releasedKey(step));
      case UNRECOGNIZED ->
          throw new IllegalStateException("the log holds a step of a later release");
    }
  }

  private void markIfErasedMeanwhile(ChunkObject object, Changes changes) {
    if (facts.get(Table.DISCARDED_CHUNK, key(Table.DISCARDED_CHUNK, object)) != null) {
      mark(key(Table.UNWANTED_OBJECT, object), changes);
    }
  }

  private State stateOf(ChunkObject object) {
    return stateOf(Protos.conversation(object.getConversation()), Protos.hash(object.getDigest()));
  }

  private State stateOf(ConversationId conversation, Hash digest) {
    byte[] value = facts.get(Table.OBJECT, key(Table.OBJECT, conversation, digest));
    return value == null ? State.NONE : State.decode(value);
  }

  private static byte[] releasedKey(ObjectStep step) {
    return Table.RELEASED_OBJECT
        .key()
        .u64(step.getAtMillis())
        .raw(key(Table.OBJECT, step.getObject()))
        .u32(step.getObject().getGeneration())
        .toBytes();
  }

  static byte[] key(Table table, ChunkObject object) {
    return key(
        table, Protos.conversation(object.getConversation()), Protos.hash(object.getDigest()));
  }

  private static byte[] key(Table table, ConversationId conversation, Hash digest) {
    return table.key(conversation).hash(digest).toBytes();
  }
}
