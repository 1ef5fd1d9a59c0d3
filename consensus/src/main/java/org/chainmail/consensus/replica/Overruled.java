package org.chainmail.consensus.replica;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import org.chainmail.consensus.keeping.Terms;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.RivalTail;
import org.chainmail.consensus.storage.LogRecord;

/**
 * The witnesses {@link StandIn stood in} for this replica, and the others may have gone on without
 * entries that it has applied. That takes an old disk among them, and those entries had no receipt.
 */
final class Overruled extends IOException {
  private Overruled() {
    super("the shard went on without it, and may have replaced its last entries");
  }

  /** Whether a log of that term may have. It reads the disk. */
  static boolean mayBe(ReplicaContext context, long applied, long byTerm) throws IOException {
    return context.witnesses().areKeepers()
        && applied > 0
        && Terms.OF_A_SHARD.mayHaveLeapt(termAt(context, applied), byTerm);
  }

  static Overruled noted(ReplicaContext context) throws IOException {
    long kept =
        lastShared(context, context.witnesses().standIns(), Long.MAX_VALUE)
            .orElse(context.store().snapshotIndex());
    noteRivalsAfter(context, kept);
    return new Overruled();
  }

  /** So that its files, once set aside, give a closed shard nothing that is in doubt. */
  static void noteRivalsAfter(ReplicaContext context, long index) throws IOException {
    context.store().update(state -> state.setCutAfter(index).setRivalTail(tail(context, index)));
  }

  /**
   * The last entry that is surely also in the history of a later term, if there was a stand-in
   * between what this replica has applied and that term.
   *
   * @param standIns the ballot of each, with the last index that was then known to be committed
   */
  static Optional<Long> lastShared(ReplicaContext context, Collection<Position> standIns, long term)
      throws IOException {
    long own = termAt(context, context.applied());
    return standIns.stream()
        .filter(standIn -> own < standIn.getTerm() && standIn.getTerm() <= term)
        .filter(standIn -> !Lineage.differs(standIn, context.store().last()))
        .map(Position::getIndex)
        .min(Long::compare);
  }

  static RivalTail tail(ReplicaContext context, long after) {
    return RivalTail.newBuilder().setAfter(after).addHolders(context.self()).build();
  }

  private static long termAt(ReplicaContext context, long index) throws IOException {
    Position snapshot = context.store().snapshots().manifest().getPosition();
    if (index <= snapshot.getIndex()) {
      return snapshot.getTerm();
    }
    LogRecord entry = context.store().log().read(index);
    return entry == null ? context.store().last().getTerm() : entry.term();
  }
}
