package org.chainmail.consensus.replica;

import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/** What keeps a shard that went back in time from giving an index out twice. It has no state. */
public final class WitnessRule {
  private WitnessRule() {}

  /** A lone witness would stop all chat with it, so only then may a receipt go without one. */
  public static boolean mayGoWithout(Collection<?> listed) {
    return Set.copyOf(listed).size() < 2;
  }

  /**
   * Whom a restart has yet to hear. One answer lets a receipt out, so any witness whose answer
   * counts may be the only one that knows of it.
   */
  public static <W> List<W> stillToHear(Collection<W> whoseAnswerCounts, Set<W> heard) {
    return whoseAnswerCounts.stream().filter(witness -> !heard.contains(witness)).toList();
  }

  /**
   * Whether a log has grown past a lodged commit with other entries. Until it has, it may hold an
   * old leader's entry at that index, which proves nothing.
   *
   * @param checksumThere that of the log's entry at the word's index, unless that is compacted
   */
  static boolean isRival(Position end, OptionalInt checksumThere, Position word) {
    return word.hasChecksum()
        && Positions.holds(end, word)
        && !Lineage.differs(end, word)
        && checksumThere.orElse(word.getChecksum()) != word.getChecksum();
  }
}
