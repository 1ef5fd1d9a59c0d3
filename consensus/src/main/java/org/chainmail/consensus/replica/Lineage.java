package org.chainmail.consensus.replica;

import java.util.concurrent.ThreadLocalRandom;
import org.chainmail.consensus.peer.Position;

/**
 * Tells a shard's log from that of one which was created again in its place. Each creation counts
 * its terms from a random start, far from any other and from 0, where earlier releases began.
 */
final class Lineage {
  /** More elections than a shard holds between a backup and its restore. */
  private static final long MOST_ELECTIONS = 1L << 20;

  private static final long SPACING = 2 * MOST_ELECTIONS;

  /** The clock passed this in 2004, so a closed shard's terms are all later. */
  private static final long END_OF_OPEN_TERMS = 1L << 40;

  private Lineage() {}

  static long firstTerm() {
    return SPACING * ThreadLocalRandom.current().nextLong(1, END_OF_OPEN_TERMS / SPACING);
  }

  /** False if either log is empty, or ends with what a closed shard logged. */
  static boolean differs(Position one, Position other) {
    return tells(one)
        && tells(other)
        && Math.abs(one.getTerm() - other.getTerm()) >= MOST_ELECTIONS;
  }

  private static boolean tells(Position end) {
    return end.getIndex() > 0 && end.getTerm() < END_OF_OPEN_TERMS;
  }
}
