package org.chainmail.consensus.replica;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.consensus.peer.FetchChunk;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.storage.Snapshot;

/** Serves this replica's snapshots to replicas that are too far behind for its log. */
final class SnapshotServer {
  private final ReplicaContext context;
  private final AtomicBoolean verifying = new AtomicBoolean();

  SnapshotServer(ReplicaContext context) {
    this.context = context;
  }

  CompletableFuture<PeerReply> fetch(FetchChunk chunk) {
    return CompletableFuture.supplyAsync(() -> read(chunk), context.services().workers());
  }

  /** A bad copy may come from a bad original, which would otherwise be offered for ever. */
  void verify(long index) {
    if (verifying.compareAndSet(false, true)) {
      context
          .services()
          .workers()
          .execute(
              () -> {
                Snapshot snapshot = context.store().snapshots().hold(index);
                if (snapshot != null) {
                  context.attempt(() -> snapshot.verify(context.snapshotCheck()));
                  context.store().snapshots().release(snapshot);
                }
                verifying.set(false);
              });
    }
  }

  private PeerReply read(FetchChunk chunk) {
    Snapshot snapshot = context.store().snapshots().hold(chunk.getSnapshot());
    if (snapshot == null) {
      throw context.refusal("no longer has that snapshot");
    }
    try {
      return PeerReply.newBuilder()
          .setData(snapshot.readChunk(chunk.getFile(), chunk.getOffset()))
          .build();
    } catch (IOException e) {
      context.fail(e);
      throw context.refusal("cannot read its snapshot");
    } finally {
      context.store().snapshots().release(snapshot);
    }
  }
}
