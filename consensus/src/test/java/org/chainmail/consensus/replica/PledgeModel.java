package org.chainmail.consensus.replica;

import static org.chainmail.consensus.replica.RaftModel.names;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.chainmail.consensus.peer.Pledge;

/**
 * One node's part in {@link PledgeRule}, as {@link RaftModel} sees it. It mirrors {@link Pledges}.
 *
 * @param pledging those of the shunned that it is not taking back
 * @param told the voters that have answered since it began to take one back
 * @param held five bits for each other node: whom that node has pledged to shun
 */
record PledgeModel(int shunned, int pledging, int term, int position, int told, int held) {
  static final PledgeModel NONE = new PledgeModel(0, 0, 0, 0, 0, 0);

  static int placed(int maker, int nodes) {
    return nodes << (5 * maker);
  }

  static int of(int maker, int byMaker) {
    return (byMaker >> (5 * maker)) & 31;
  }

  /** A disk that has fallen back may show any of the pledges that were ever made, or none. */
  static List<PledgeModel> oldDisks(int id, int everPledged) {
    List<PledgeModel> disks = new ArrayList<>(List.of(NONE));
    for (int some = everPledged; some != 0; some = (some - 1) & everPledged) {
      disks.add(new PledgeModel(of(id, some), 0, 0, 0, 0, some & ~placed(id, 31)));
    }
    return disks;
  }

  PledgeModel lapsed() {
    return new PledgeModel(shunned, pledging, term, position, 0, 0);
  }

  PledgeModel pledgingToShun(int nodes, int newTerm, int newPosition) {
    return new PledgeModel(shunned | nodes, pledging | nodes, newTerm, newPosition, 0, held);
  }

  PledgeModel takingBack(int nodes) {
    int rest = pledging & ~nodes;
    return new PledgeModel(shunned, rest, rest == 0 ? 0 : term, rest == 0 ? 0 : position, 0, held);
  }

  PledgeModel havingTold(int nodes) {
    return pledging == shunned
        ? this
        : new PledgeModel(shunned, pledging, term, position, told | nodes, held);
  }

  PledgeModel withoutShunning(int nodes) {
    int rest = shunned & ~nodes;
    return new PledgeModel(rest, pledging, term, position, rest == pledging ? 0 : told, held);
  }

  PledgeModel holding(int maker, PledgeModel sent, int ownTerm, int synced, PledgeRule rule) {
    Pledge pledge =
        Pledge.newBuilder()
            .addAllShunned(names(sent.pledging))
            .setTerm(sent.term)
            .setPosition(RaftModel.decode(sent.position))
            .build();
    Set<String> now = rule.hold(names(of(maker, held)), pledge, ownTerm, RaftModel.decode(synced));
    int all = (held & ~placed(maker, 31)) | placed(maker, mask(now));
    return new PledgeModel(shunned, pledging, term, position, told, all);
  }

  /** What a process finds on its disk. */
  PledgeModel stored() {
    return new PledgeModel(shunned, shunned, 0, 0, 0, held);
  }

  /** The round gave whom each node still pledges to shun, and whom any holds this one to shun. */
  PledgeModel confirmed(
      int voters, int stillPledged, int heldByOthers, int holders, PledgeRule rule) {
    int kept = 0;
    for (int maker = 0; maker < 5; maker++) {
      kept |=
          placed(
              maker,
              mask(rule.heldAfterStart(names(of(maker, held)), names(of(maker, stillPledged)))));
    }
    Set<String> own =
        rule.notTakenBack(voters, Set.copyOf(names(shunned)), Set.copyOf(names(holders)));
    int all = mask(rule.shunnedAfterStart(own, names(heldByOthers)));
    return new PledgeModel(all, 0, 0, 0, 0, kept);
  }

  private static int mask(Collection<String> nodes) {
    return nodes.stream().mapToInt(node -> 1 << Integer.parseInt(node.substring(1))).sum();
  }
}
