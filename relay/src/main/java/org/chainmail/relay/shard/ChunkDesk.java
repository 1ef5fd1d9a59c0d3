package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.peer.ChunkPlace;
import org.chainmail.relay.peer.FileAnswer;
import org.chainmail.relay.peer.FileRequest;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.LateOrders;
import org.chainmail.relay.store.RecentObjects;
import org.chainmail.relay.store.StoredObjects;
import org.chainmail.wire.relay.Chunk;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.GetChunk;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.RelayFrame;

/**
 * Serves the uploads and downloads of chunks while this node leads. With a bucket, it only tells
 * the gateway where the chunk is, or is to go.
 *
 * @param readers runs what reads the disk, and fails it if the term ends
 */
record ChunkDesk(
    int shard,
    ChainStore store,
    Reads reads,
    Sequencer sequencer,
    ShardServices services,
    Readers readers) {
  private static final RelayFrame DONE = RelayFrame.newBuilder().setDone(Done.newBuilder()).build();

  interface Readers {
    <T> CompletableFuture<T> run(Supplier<T> read);
  }

  CompletableFuture<FileAnswer> put(Caller caller, PutChunk chunk) {
    FileRequest request = caller.file();
    if (request != null && !services.usesBucket()) {
      return CompletableFuture.completedFuture(FileAnswer.getDefaultInstance());
    }
    Operation.Builder put =
        Operation.newBuilder().setUser(caller.user().name()).setAtMillis(services.latestMillis());
    if (request == null) {
      put.setChunk(chunk);
    } else {
      put.getBucketChunkBuilder()
          .setDraft(chunk.getDraft())
          .setBytes(request.getBytes())
          .getObjectBuilder()
          .setConversation(chunk.getConversation())
          .setDigest(request.getDigest());
    }
    return readers
        .run(() -> requirePlaceFor(caller.user(), chunk))
        .thenCompose(id -> sequencer.commit(List.of(put.build())).thenApply(_ -> id))
        .thenCompose(
            id ->
                request == null
                    ? CompletableFuture.completedFuture(answer(DONE))
                    : readers.run(() -> placeToPut(id, Protos.hash(request.getDigest()))));
  }

  private ConversationId requirePlaceFor(UserId user, PutChunk chunk) {
    ByteString conversation = chunk.getConversation();
    // After a restore, a former member may hold the last copy of a file.
    var _ = isClosed() ? reads.asReader(user, conversation) : reads.asMember(user, conversation);
    if (LateOrders.coverAllOf(store, Protos.conversation(conversation))) {
      throw new RequestRefused(Failure.Reason.NOT_FOUND, "this part has been erased");
    }
    // What is handed back is never cited, and only the user's budget bounds it.
    if ((chunk.getDraft() || !isClosed()) && !store.chunks().hasRoomFor(user)) {
      throw new RequestRefused(
          Failure.Reason.FORBIDDEN,
          "you already have %d chunks here that no message cites".formatted(Limits.UNCITED_CHUNKS));
    }
    return Protos.conversation(conversation);
  }

  private FileAnswer placeToPut(ConversationId conversation, Hash digest) {
    // First, since a release renames it.
    FileAnswer place = placeOf(store.objects().of(conversation, digest), true);
    if (!store.objects().holds(conversation, digest)) {
      throw RequestRefused.busy("the chunk has just been erased");
    }
    return place.toBuilder()
        .setPlace(
            place.getPlace().toBuilder().addAllSavedBefore(new RecentObjects(store).lastSaved()))
        .build();
  }

  CompletableFuture<FileAnswer> get(Caller caller, GetChunk request) {
    return readers.run(
        () -> {
          ConversationId id =
              reads.asReader(caller.user(), request.getConversation()).conversation();
          Hash digest = Protos.hash(request.getDigest());
          return store
              .chunks()
              .chunk(id, digest)
              .map(data -> RelayFrame.newBuilder().setChunk(Chunk.newBuilder().setData(data)))
              .map(frame -> answer(caller.ifRoom(frame::build).get()))
              .orElseGet(() -> placeToGet(caller, id, digest));
        });
  }

  private FileAnswer placeToGet(Caller caller, ConversationId conversation, Hash digest) {
    boolean isHeld = store.objects().holds(conversation, digest);
    boolean mayBeThere =
        isClosed()
            && services.usesBucket()
            && (store.objects().neverHeardOf(conversation, digest)
                ? !LateOrders.coverAllOf(store, conversation)
                : LateOrders.mayHaveTakenTooSoon(store, conversation, digest));
    if (caller.file() != null && (isHeld || mayBeThere)) {
      return placeOf(store.objects().lastOf(conversation, digest), isHeld);
    }
    throw isHeld
        ? new RequestRefused(Failures.ofFileStore())
        : new RequestRefused(Failure.Reason.NOT_FOUND, "there is no such chunk");
  }

  private static FileAnswer placeOf(ChunkObject object, boolean expected) {
    String key = StoredObjects.keyOf(object);
    return FileAnswer.newBuilder()
        .setPlace(ChunkPlace.newBuilder().setKey(key).setExpected(expected))
        .build();
  }

  private static FileAnswer answer(RelayFrame frame) {
    return FileAnswer.newBuilder().setFrame(frame).build();
  }

  private boolean isClosed() {
    return services.cluster().mayHaveLostData(shard);
  }
}
