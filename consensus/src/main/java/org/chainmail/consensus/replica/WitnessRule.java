package org.chainmail.consensus.replica;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/** What keeps a shard that went back in time from giving an index out twice. It has no state. */
public final class WitnessRule {
  /** It reuses no index, so any one witness will do, even after a break. */
  public static final Panel OF_A_CLOSED_SHARD = Panel.newBuilder().setIndex(-1).build();

  /** Stands for a panel that has been replaced by one that this disk may know nothing of. */
  public static final Panel UNKNOWN = Panel.newBuilder().setIndex(-2).build();

  private WitnessRule() {}

  /** Two of three, or one of two, so that either can lose a witness. */
  public static int neededForReceipt(Collection<String> members) {
    return (members.size() + 1) / 2;
  }

  /**
   * Whether a receipt may leave once these keep its position. Those off the list are gone, and a
   * cluster that lists none has nobody to wait for.
   */
  public static boolean standBehind(Set<String> keepers, Panel panel, Collection<String> listed) {
    return (listed.isEmpty() || !Collections.disjoint(keepers, listed))
        && areEnough(keepers, panel.getMembersList(), listed)
        && areEnough(keepers, panel.getFormerList(), listed);
  }

  private static boolean areEnough(
      Set<String> keepers, List<String> members, Collection<String> listed) {
    List<String> left = members.stream().filter(listed::contains).toList();
    return count(keepers, left) >= Math.min(neededForReceipt(members), left.size());
  }

  /**
   * Whether a node that has restarted, or may have been resumed, has heard of the first receipt
   * that its log lacks, if there is one. That was given under the last panel that the log names, or
   * during the change from it. Any one member may be the last that knows of it, since the others
   * may have gone back too. The former ones count, as a resumed leader may itself have begun the
   * change.
   */
  public static boolean exposeAnyRollback(
      Set<String> heard, Panel panel, Collection<String> listed) {
    return panel.equals(OF_A_CLOSED_SHARD)
        || heard.containsAll(listed)
        || (panel.getMembersCount() > 0
            && heard.containsAll(panel.getMembersList())
            && heard.containsAll(panel.getFormerList()));
  }

  /**
   * The same, for witnesses whose processes are known to have run on, and so to have forgotten
   * nothing. It is enough that no receipt can have done without all of them.
   */
  public static boolean exposeAnyRollbackUnbroken(Set<String> unbroken, Panel panel) {
    return meetEveryReceipt(unbroken, panel.getMembersList())
        && (panel.getFormerCount() == 0 || meetEveryReceipt(unbroken, panel.getFormerList()));
  }

  private static boolean meetEveryReceipt(Set<String> some, List<String> members) {
    return count(some, members) > members.size() - neededForReceipt(members);
  }

  /**
   * The panel that a restart may go by, given the changes that it was told of. A log may hold a
   * change that its replica never applied, and then only all of the present list will do.
   */
  static Panel unlessReplaced(Panel applied, Collection<Position> changes) {
    return changes.stream().anyMatch(change -> change.getIndex() > applied.getIndex())
        ? UNKNOWN
        : applied;
  }

  private static long count(Set<String> some, List<String> among) {
    return among.stream().filter(some::contains).count();
  }

  /** Whether a log that ends there lacks a lodged commit for which there may be a receipt. */
  static boolean lacks(Position end, Position word) {
    return !Positions.holds(end, word);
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
