package org.chainmail.relay.lodging;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.replica.WitnessRule;
import org.chainmail.relay.lodging.Continuity.Doubt;

/**
 * Which witnesses a node reaches at one moment, by address.
 *
 * @param known false until the authority's list has come, since an empty one would mean none
 * @param fresh whether that list has come since the node started
 * @param listed with the members of panels that the list may be too old to hold
 * @param live those that answer now
 * @param answered those that have told what they hold since the node started
 * @param doubts by each that answers now, about a break before its link
 * @param gone those that have not answered for some time
 * @param onlyPanel if the list allows just one panel of three. A shard that has none goes by that,
 *     so that any two know of its every receipt
 */
record Reach(
    boolean known,
    boolean fresh,
    List<String> listed,
    Set<String> live,
    Set<String> answered,
    Map<String, Doubt> doubts,
    Set<String> gone,
    Panel onlyPanel) {
  boolean canLodge(Panel panel) {
    return areEnoughForReceipt(live(), panel);
  }

  /** Whether that witness's answer can count. */
  boolean isAmong(String witness, Panel panel) {
    return panel.getMembersList().contains(witness)
        || panel.getFormerList().contains(witness)
        || Collections.disjoint(panel.getMembersList(), listed);
  }

  boolean areEnoughForRestart(Set<String> keepers, Panel panel) {
    return knowsListFor(panel) && WitnessRule.exposeAnyRollback(keepers, panel, listed);
  }

  boolean areEnoughForReceipt(Set<String> keepers, Panel named) {
    Panel panel = named.getMembersCount() == 0 && named.getIndex() == 0 ? onlyPanel : named;
    return known
        && WitnessRule.standBehind(keepers, panel, listed)
        && wouldKnowIfResumed(keepers, panel);
  }

  private boolean wouldKnowIfResumed(Set<String> keepers, Panel panel) {
    Set<String> heard = new HashSet<>(keepers);
    Set<String> unbroken = new HashSet<>();
    for (String keeper : keepers) {
      Doubt doubt = doubts.get(keeper);
      if (doubt != null) {
        heard.addAll(listedBut(doubt.unheard()));
        unbroken.addAll(doubt.unbroken());
      }
    }
    unbroken.retainAll(listed);
    return WitnessRule.exposeAnyRollback(heard, panel, listed)
        || WitnessRule.exposeAnyRollbackUnbroken(unbroken, panel);
  }

  boolean knowsListFor(Panel panel) {
    return known && (fresh || !panel.equals(WitnessRule.UNKNOWN));
  }

  Reach alsoCounting(List<String> strangers) {
    if (listed.containsAll(strangers)) {
      return this;
    }
    List<String> all = Stream.concat(listed.stream(), strangers.stream()).distinct().toList();
    return new Reach(known, fresh, all, live, answered, doubts, gone, onlyPanel);
  }

  boolean hasHeardEnough(Panel panel) {
    return areEnoughForRestart(answered, panel);
  }

  /** The panel's members that are not among these, or else any others that are not. */
  List<String> lacking(Set<String> some, Panel panel) {
    List<String> others = listedBut(some);
    List<String> members = others.stream().filter(panel.getMembersList()::contains).toList();
    return members.isEmpty() ? others : members;
  }

  List<String> listedBut(Set<String> some) {
    return listed.stream().filter(witness -> !some.contains(witness)).toList();
  }
}
