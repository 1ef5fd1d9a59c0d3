package org.chainmail.consensus.replica;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.placement.Groups;

/** Decides when a replica takes a snapshot. Each one frees the log up to the snapshot before it. */
final class Compaction {
  /** A quiet shard must also let go, in the end, of bodies that have been erased. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  /** How much more log a leader keeps while a replica is catching up from it. */
  private static final int PATIENCE = 4;

  private static final int STAGGER_STEPS = 11;

  private final ReplicaContext context;
  private final AtomicBoolean underWay = new AtomicBoolean();
  private long lastNanos = System.nanoTime();

  Compaction(ReplicaContext context) {
    this.context = context;
  }

  void tick(RaftNode node, boolean leads, long nowNanos) {
    long snapshotIndex = context.store().snapshotIndex();
    long applied = node.getLastAppliedLogIndex();
    boolean needed = leads && isNeededByAnother(snapshotIndex);
    boolean full =
        applied > snapshotIndex
            && context.store().log().bytesAfter(snapshotIndex)
                >= dueBytes() * (needed ? PATIENCE : 1);
    boolean old = applied > 0 && !needed && nowNanos - lastNanos >= MAX_INTERVAL_NANOS;
    if ((full || old) && underWay.compareAndSet(false, true)) {
      lastNanos = nowNanos;
      node.snapshot(_ -> underWay.set(false));
    }
  }

  /**
   * Each replica waits up to a quarter longer, so that neither a node's shards nor a shard's
   * replicas all flush at once.
   */
  private long dueBytes() {
    long bytes = context.services().snapshotEveryBytes().getAsLong();
    int rank = context.placement().getVotersList().indexOf(context.self());
    int step = Math.floorMod(context.group() + 4 * rank, STAGGER_STEPS);
    return bytes + bytes / 4 * step / STAGGER_STEPS;
  }

  private boolean isNeededByAnother(long snapshotIndex) {
    return Groups.hosts(context.placement()).stream()
        .map(node -> context.services().reports().of(node, context.group()).getStatus())
        .anyMatch(
            other ->
                other.getState() != ReplicaStatus.State.DOWN
                    && other.getLastPosition() < snapshotIndex);
  }
}
