package org.chainmail.consensus.replica;

import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.keeping.Terms;

/**
 * Holds a replica's campaigns to {@link Terms}. Any thread may read it, and the lane changes it.
 */
final class TermBound {
  private final ReplicaContext context;
  private volatile long fencedThrough;
  private long highestPromise;
  private boolean asking;

  TermBound(ReplicaContext context) {
    this.context = context;
  }

  boolean allowsACampaignFor(long term) {
    return !Terms.OF_A_SHARD.beginsABlock(term)
        || fencedThrough >= term - 1
        || !context.witnesses().areKeepers();
  }

  /** Fences ahead of need, so that no election waits for it. */
  void tick() {
    if (asking || allowsACampaignFor(context.term() + 1)) {
      return;
    }
    asking = true;
    // A stand-in that was given up may have left a promise that no leader has yet met.
    long ballot = Math.max(context.term(), highestPromise);
    ShardWitnesses witnesses = context.witnesses();
    var _ =
        witnesses
            .keepers()
            .fence(ballot, witnesses.panel(), Needs.A_QUORUM)
            .whenCompleteAsync(
                (answers, _) -> {
                  asking = false;
                  if (answers != null) {
                    highestPromise = answers.highestPromise();
                    fencedThrough = answers.enough() ? ballot : fencedThrough;
                  }
                },
                context.lane());
  }
}
