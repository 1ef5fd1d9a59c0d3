package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.frames.Protos;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ObjectSweep;
import org.chainmail.relay.store.StoredObjects;

/**
 * A leader's search for objects that the bucket has lost, so that this shows while a copy may still
 * exist. It goes round all that messages cite, a little at a time. One thread calls {@link #step},
 * which does not wait for the bucket.
 */
final class ObjectAudit {
  private static final int STEPS_A_BATCH = 8;
  private static final int STEPS_BETWEEN_ROUNDS = 120;

  private final FileBucket bucket;
  private final Scheduler scheduler;
  private final ObjectSweep sweep = new ObjectSweep();
  private CompletableFuture<List<ChunkObject>> batch = CompletableFuture.completedFuture(List.of());
  private Optional<String> lostInLastRound = Optional.empty();
  private Optional<String> lostInThisRound = Optional.empty();
  private boolean isCollected = true;
  private int stepsToRest;

  ObjectAudit(FileBucket bucket, Scheduler scheduler) {
    this.bucket = bucket;
    this.scheduler = scheduler;
  }

  void step(ChainStore store) {
    lostInThisRound.or(() -> lostInLastRound).ifPresent(bucket::stillLacks);
    if (batch.isDone() && !isCollected) {
      collect(store);
    } else if (isCollected && --stepsToRest <= 0 && bucket.mayDelete()) {
      List<ChunkObject> cited = sweep.citedObjects(store);
      batch = CompletableFuture.supplyAsync(() -> lostAmong(cited), scheduler::spawn);
      isCollected = false;
    }
  }

  private void collect(ChainStore store) {
    isCollected = true;
    for (ChunkObject lost : batch.exceptionally(_ -> List.of()).join()) {
      if (store
          .objects()
          .holds(Protos.conversation(lost.getConversation()), Protos.hash(lost.getDigest()))) {
        lostInThisRound = Optional.of(StoredObjects.keyOf(lost));
        bucket.reportMissing(StoredObjects.keyOf(lost));
      }
    }
    stepsToRest = sweep.isAmidCitations() ? STEPS_A_BATCH : STEPS_BETWEEN_ROUNDS;
    if (!sweep.isAmidCitations() && !batch.isCompletedExceptionally()) {
      lostInLastRound = lostInThisRound;
      lostInThisRound = Optional.empty();
    }
  }

  private List<ChunkObject> lostAmong(List<ChunkObject> cited) {
    try {
      Set<String> lost = bucket.lackingAmong(Lists.transform(cited, StoredObjects::keyOf));
      return cited.stream().filter(it -> lost.contains(StoredObjects.keyOf(it))).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
