package org.chainmail.consensus.backup;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.backup.StoredBackup.Take;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.Lineage;

/**
 * The one judgement of a shard's backup, for the status, for a check and for a restore.
 *
 * @param usable without the snapshots that lack a part
 */
record Survey(Catalogue all, Catalogue usable) {
  /** What a restore would write. */
  History taken(Take take) {
    List<Position> tips = all.tips();
    return take == Take.NEWEST && !tips.isEmpty() ? nearest(tips.getFirst()) : usable.longest();
  }

  /** The history that ends there, or else the last that was sent before its gap. */
  private History nearest(Position end) {
    return usable
        .endingAt(end)
        .or(
            () ->
                usable.pieces().reversed().stream()
                    .map(Piece::last)
                    .filter(it -> it.getIndex() < end.getIndex() && it.getTerm() <= end.getTerm())
                    .collect(Collectors.collectingAndThen(Collectors.toList(), usable::firstWhole)))
        .orElse(History.NONE);
  }

  BackupVerdict verdict(Take take) {
    History taken = taken(take);
    if (taken.end().getIndex() == 0) {
      return BackupVerdict.EMPTY;
    }
    List<Position> others = endsBeside(taken);
    if (take == Take.NEWEST) {
      return others.contains(all.tips().getFirst()) ? BackupVerdict.GAP : BackupVerdict.WHOLE;
    }
    if (others.stream().anyMatch(end -> end.getIndex() > taken.end().getIndex())) {
      return BackupVerdict.GAP;
    }
    return others.isEmpty() || take == Take.LONGEST ? BackupVerdict.WHOLE : BackupVerdict.BRANCHED;
  }

  /** The ends that a history leaves out. */
  List<Position> endsBeside(History history) {
    return all.tips().stream()
        .filter(end -> !history.holds(end))
        .filter(end -> history.base().filter(base -> isBridged(end, base)).isEmpty())
        .toList();
  }

  /** A history's snapshot under a later date, if only its own date leaves some end out. */
  Optional<Base> redated(History history, long millis) {
    return history
        .base()
        .map(base -> new Base(base.position(), millis))
        .filter(base -> endsBeside(history).stream().anyMatch(end -> isBridged(end, base)));
  }

  /** After an outage that outlasts the log, only a later snapshot follows what was sent. */
  private boolean isBridged(Position end, Base base) {
    return base.position().getIndex() > end.getIndex()
        && base.atMillis() >= all.sentAtMillis(end)
        && Lineage.mayFollow(end, base.position())
        && all.pieces().stream().noneMatch(piece -> piece.contradicts(end));
  }

  /**
   * What can be restored of the other histories that ended after a time. A quiet shard sends
   * nothing, so one ends only when the next thing is sent.
   */
  List<History> abandonedSince(long millis, History present) {
    long lastSentBefore =
        all.pieces().stream().mapToLong(Piece::atMillis).filter(at -> at < millis).max().orElse(0);
    return endsBeside(present).stream()
        .filter(end -> all.sentAtMillis(end) >= lastSentBefore)
        .map(this::nearest)
        .toList();
  }
}
