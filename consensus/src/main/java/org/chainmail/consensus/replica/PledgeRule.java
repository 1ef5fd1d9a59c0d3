package org.chainmail.consensus.replica;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.chainmail.consensus.peer.Pledge;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Positions;

/**
 * How a replica arranges that it can restart without a silent voter's word. It stops dealing with
 * that voter, and pledges so to the others. One that holds the pledge knows all that the silent
 * voter could know of this replica's promises, and so can answer for it in {@link ReturnRule}.
 */
interface PledgeRule {
  PledgeRule SAFE = new PledgeRule() {};

  /** The rest must still be a majority. */
  default boolean mayShun(List<String> voters, Set<String> shunned) {
    return isMinority(voters, shunned);
  }

  /**
   * What a voter holds once it has been sent a pledge. It answers for a silent voter only when its
   * own disk has reached everything that the pledger may have told that voter.
   */
  default Set<String> hold(Collection<String> held, Pledge pledge, long term, Position synced) {
    return term >= pledge.getTerm() && Positions.reaches(synced, pledge.getPosition())
        ? Set.copyOf(pledge.getShunnedList())
        : common(held, pledge.getShunnedList());
  }

  /**
   * Whether a replica may deal with a shunned voter again. Every majority without that voter must
   * include one that has dropped the pledge, or they could answer for it without knowing.
   *
   * @param untold the other voters that may still hold the pledge
   */
  default boolean mayTakeBack(List<String> voters, String shunned, Set<String> untold) {
    return isMinority(voters, Sets.union(untold, Set.of(shunned)));
  }

  /**
   * A holder's old disk may show a pledge that has been taken back, so its maker must repeat it.
   */
  default Set<String> heldAfterStart(Collection<String> held, Collection<String> stillPledged) {
    return common(held, stillPledged);
  }

  /** A pledger's old disk may lack a pledge, which binds it all the same. */
  default Set<String> shunnedAfterStart(Collection<String> own, Collection<String> heldByOthers) {
    return Sets.union(Set.copyOf(own), Set.copyOf(heldByOthers));
  }

  /**
   * What is left of the pledges on a pledger's disk. One of three shuns one voter at a time. So if
   * a voter that has been confirmed holds its pledge, any pledge to shun that voter was taken back.
   */
  default Set<String> notTakenBack(int voters, Set<String> own, Set<String> servingHolders) {
    return voters == 3 ? Sets.difference(own, servingHolders) : own;
  }

  private static boolean isMinority(List<String> voters, Set<String> nodes) {
    return voters.stream().filter(voter -> !nodes.contains(voter)).count()
        >= Groups.majority(voters.size());
  }

  private static Set<String> common(Collection<String> some, Collection<String> others) {
    return Sets.intersection(Set.copyOf(some), Set.copyOf(others));
  }
}
