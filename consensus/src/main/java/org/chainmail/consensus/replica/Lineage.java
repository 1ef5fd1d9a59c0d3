package org.chainmail.consensus.replica;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ProbeReply;

/**
 * Tells a shard's log from that of one which was created again in its place. Each creation counts
 * its terms from a random start, far from any other and from 0, where earlier releases began.
 */
public final class Lineage {
  /** More elections than a shard holds between a backup and its restore. */
  private static final long MOST_ELECTIONS = 1L << 20;

  private static final long SPACING = 2 * MOST_ELECTIONS;

  /** The clock passed this in 2004, so a closed shard's terms are all later. */
  private static final long END_OF_OPEN_TERMS = 1L << 40;

  private Lineage() {}

  public static long firstTerm() {
    return SPACING * ThreadLocalRandom.current().nextLong(1, END_OF_OPEN_TERMS / SPACING);
  }

  /** Whether one log could hold both, in this order. */
  public static boolean mayFollow(Position earlier, Position later) {
    return earlier.getTerm() <= later.getTerm() && !differs(earlier, later);
  }

  /** False if either log is empty, or ends with what a closed shard logged. */
  static boolean differs(Position one, Position other) {
    return tells(one)
        && tells(other)
        && Math.abs(one.getTerm() - other.getTerm()) >= MOST_ELECTIONS;
  }

  /**
   * Whether starting replicas hold logs of two creations, and none serves. A majority cannot say
   * which is to stay, since old disks may be one, and the witnesses' may be as old. Backups and
   * closed shards have rules of their own, in {@link Closing}.
   */
  static boolean isDisputed(List<ProbeReply> all) {
    List<Position> disks =
        all.stream().filter(reply -> !reply.hasOwed()).map(ProbeReply::getLast).toList();
    return all.stream().noneMatch(reply -> reply.getServing() || reply.getMayHaveLostData())
        && disks.stream().anyMatch(one -> disks.stream().anyMatch(other -> differs(one, other)));
  }

  private static boolean tells(Position end) {
    return end.getIndex() > 0 && end.getTerm() < END_OF_OPEN_TERMS;
  }
}
