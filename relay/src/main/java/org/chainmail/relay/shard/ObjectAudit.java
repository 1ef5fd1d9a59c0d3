package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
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
 * A leader's search for objects that the bucket has lost or altered, so that this shows while a
 * copy may still exist. It goes round all that messages cite, a little at a time. One thread calls
 * {@link #step}, which does not wait for the bucket.
 */
final class ObjectAudit {
  private static final int STEPS_A_BATCH = 8;
  private static final int STEPS_BETWEEN_ROUNDS = 120;
  private static final long STEPS_A_DAY = Duration.ofDays(1).dividedBy(ObjectKeeper.STEP_EVERY);

  /** Reading costs far more than listing, so it goes slower, and rests longer. */
  enum Method {
    LISTING(256, 0),
    READING(8, 20);

    private final int citationsABatch;
    private final int restsAStep;

    Method(int citationsABatch, int restsAStep) {
      this.citationsABatch = citationsABatch;
      this.restsAStep = restsAStep;
    }
  }

  private final Method method;
  private final FileBucket bucket;
  private final Scheduler scheduler;
  private final ObjectSweep sweep = new ObjectSweep();
  private CompletableFuture<List<ChunkObject>> batch = CompletableFuture.completedFuture(List.of());
  private Optional<String> lostInLastRound = Optional.empty();
  private Optional<String> lostInThisRound = Optional.empty();
  private boolean isCollected = true;
  private long stepsToRest;
  private long stepsOfRound;

  ObjectAudit(Method method, FileBucket bucket, Scheduler scheduler) {
    this.method = method;
    this.bucket = bucket;
    this.scheduler = scheduler;
  }

  void step(ChainStore store) {
    lostInThisRound.or(() -> lostInLastRound).ifPresent(bucket::stillLacks);
    if (batch.isDone() && !isCollected) {
      collect(store);
    } else if (isCollected && --stepsToRest <= 0 && bucket.mayDelete()) {
      List<ChunkObject> cited = sweep.citedObjects(store, method.citationsABatch);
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
    if (sweep.isAmidCitations()) {
      stepsToRest = STEPS_A_BATCH;
      stepsOfRound += STEPS_A_BATCH;
    } else {
      stepsToRest = Math.clamp(stepsOfRound * method.restsAStep, STEPS_BETWEEN_ROUNDS, STEPS_A_DAY);
      stepsOfRound = 0;
    }
    if (!sweep.isAmidCitations() && !batch.isCompletedExceptionally()) {
      lostInLastRound = lostInThisRound;
      lostInThisRound = Optional.empty();
    }
  }

  private List<ChunkObject> unreadableAmong(List<ChunkObject> cited) throws IOException {
    List<ChunkObject> unreadable = new ArrayList<>();
    for (ChunkObject each : cited) {
      if (bucket.get(StoredObjects.keyOf(each), Protos.hash(each.getDigest()), false).isEmpty()) {
        unreadable.add(each);
      }
    }
    return unreadable;
  }

  private List<ChunkObject> lostAmong(List<ChunkObject> cited) {
    try {
      if (method == Method.READING) {
        return unreadableAmong(cited);
      }
      Set<String> lost = bucket.lackingAmong(Lists.transform(cited, StoredObjects::keyOf));
      return cited.stream().filter(it -> lost.contains(StoredObjects.keyOf(it))).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
