package org.chainmail.relay.shard;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.chainmail.consensus.Cluster;
import org.chainmail.frames.Protos;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.command.ObjectStep;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.LateOrders;
import org.chainmail.relay.store.ObjectSweep;
import org.chainmail.relay.store.RecentObjects;
import org.chainmail.relay.store.StoredObjects;

/**
 * A leader's work on the bucket: releases and deletes what has been erased, and moves there the
 * chunks that the replicas still hold. One batch is under way at a time. One thread calls {@link
 * #step}, which does not wait for the bucket.
 */
final class ObjectKeeper {
  static final Duration STEP_EVERY = Duration.ofMillis(250);

  private static final int STEPS_OF_REST = 20;

  private interface BucketCall {
    void make() throws IOException;
  }

  private final FileBucket bucket;
  private final ShardServices services;
  private final ObjectSweep sweep = new ObjectSweep();
  private final int shard;
  private final List<ObjectAudit> audits;
  private final Counter moved;
  private CompletableFuture<Void> batch = CompletableFuture.allOf();
  private int stepsToRest;
  private Optional<ChunkObject> standIn = Optional.empty();
  private boolean hasNoStandIn;

  ObjectKeeper(int shard, FileBucket bucket, ShardServices services) {
    this.shard = shard;
    this.bucket = bucket;
    this.services = services;
    audits =
        Stream.of(ObjectAudit.Method.values())
            .map(it -> new ObjectAudit(it, bucket, services.scheduler()))
            .toList();
    moved =
        Counter.builder("chainmail.files.moved.bytes")
            .description("Bytes of files moved from the nodes' disks to the bucket")
            .register(services.meters());
  }

  /** In place of a step, while the node does not lead. */
  void rest() {
    hasNoStandIn = false;
    bucket.tellLastSaved(shard, Optional.empty());
  }

  /** Any saved file stands in for the last, if release 0.5.0 saved that, or it has been erased. */
  private List<String> lastSaved(ChainStore store) {
    List<String> keys = new RecentObjects(store).lastSaved();
    if (!keys.isEmpty()) {
      standIn = Optional.empty();
      hasNoStandIn = false;
      return keys;
    }
    if (!hasNoStandIn && standIn.filter(store.objects()::isUnchanged).isEmpty()) {
      standIn = ObjectSweep.anyCitedObject(store);
      hasNoStandIn = standIn.isEmpty();
    }
    return standIn.map(StoredObjects::keyOf).stream().toList();
  }

  void step(ChainStore store, Sequencer log) {
    bucket.tellLastSaved(shard, Optional.of(lastSaved(store)));
    audits.forEach(audit -> audit.step(store));
    if (!batch.isDone() || --stepsToRest > 0) {
      return;
    }
    List<CompletableFuture<Void>> work = new ArrayList<>();
    boolean hasMore = false;
    if (!batch.isCompletedExceptionally() && services.usesBucket() && bucket.mayDelete()) {
      long releasedBefore = services.earliestMillis() - bucket.keep().toMillis();
      sweep.releases(store, services.latestMillis()).forEach(it -> work.add(commit(log, it)));
      sweep.deletions(store, releasedBefore).forEach(it -> work.add(delete(it, store, log)));
      sweep.localChunks(store).forEach(it -> work.add(move(it, store, log)));
      hasMore = sweep.isAmidDeletions();
    }
    stepsToRest = work.isEmpty() && !hasMore ? STEPS_OF_REST : 0;
    batch = CompletableFuture.allOf(work.toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> delete(ObjectStep deleted, ChainStore store, Sequencer log) {
    ChunkObject object = deleted.getObject();
    // Entries that lie past the order may since have been handed back.
    if (StoredObjects.isWholePart(object)
        && !LateOrders.coverAllOf(store, Protos.conversation(object.getConversation()))) {
      return commit(log, deleted);
    }
    return inBucket(() -> bucket.delete(StoredObjects.keyOf(object)))
        .thenCompose(_ -> commit(log, deleted));
  }

  private CompletableFuture<Void> move(ObjectSweep.Found chunk, ChainStore store, Sequencer log) {
    ChunkObject object = store.objects().of(chunk.conversation(), chunk.digest());
    ObjectStep.Builder step =
        ObjectStep.newBuilder().setObject(object).setBytes(chunk.value().length);
    return commit(log, step.setKind(ObjectStep.Kind.MOVING).build())
        .thenCompose(_ -> inBucket(() -> copy(chunk, StoredObjects.keyOf(object))))
        .thenCompose(_ -> commit(log, step.setKind(ObjectStep.Kind.MOVED).build()))
        .thenRun(() -> moved.increment(chunk.value().length));
  }

  /** The replicas are about to delete theirs, so it must be readable, and by every node. */
  private void copy(ObjectSweep.Found chunk, String key) throws IOException {
    for (Cluster.Member member : services.cluster().members()) {
      if (!bucket.isSharedWith(member.node())) {
        throw new IOException(member.node() + " has not been seen to use the bucket");
      }
    }
    bucket.put(key, chunk.value(), List.of());
    if (bucket.get(key, chunk.digest(), true).isEmpty()) {
      throw new IOException("the bucket did not keep " + key);
    }
  }

  private CompletableFuture<Void> inBucket(BucketCall call) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            call.make();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        services.scheduler()::spawn);
  }

  private static CompletableFuture<Void> commit(Sequencer log, ObjectStep step) {
    try {
      return log.commit(List.of(Operation.newBuilder().setObjectStep(step).build()));
    } catch (RequestRefused e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
