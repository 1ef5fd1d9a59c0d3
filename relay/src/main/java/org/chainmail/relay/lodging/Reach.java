package org.chainmail.relay.lodging;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
 * @param distanceNanos of those that answer now
 * @param answered those that have told what they hold since the node started
 * @param doubts by each that answers now, about a break before its link
 * @param gone those that have not answered for some time
 */
record Reach(
    boolean known,
    boolean fresh,
    List<String> listed,
    Map<String, Long> distanceNanos,
    Set<String> answered,
    Map<String, Doubt> doubts,
    Set<String> gone) {
  /** More than a witness in the same building takes to sync. */
  private static final long ANOTHER_SITE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  Set<String> live() {
    return distanceNanos.keySet();
  }

  boolean canLodge(Panel panel) {
    return areEnoughForReceipt(live(), panel);
  }

  boolean areEnoughForReceipt(Set<String> keepers, Panel panel) {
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
    return new Reach(known, fresh, all, distanceNanos, answered, doubts, gone);
  }

  boolean hasHeardEnough(Panel panel) {
    return knowsListFor(panel) && WitnessRule.exposeAnyRollback(answered, panel, listed);
  }

  /** The panel's members that are not among these, or else any others that are not. */
  List<String> lacking(Set<String> some, Panel panel) {
    List<String> others = listedBut(some);
    List<String> members = others.stream().filter(panel.getMembersList()::contains).toList();
    return members.isEmpty() ? others : members;
  }

  boolean isFarFrom(Panel panel) {
    long[] distances =
        panel.getMembersList().stream()
            .filter(distanceNanos::containsKey)
            .mapToLong(member -> distanceNanos.getOrDefault(member, 0L))
            .sorted()
            .toArray();
    int needed = WitnessRule.neededForReceipt(panel.getMembersList());
    return needed > 1
        && distances.length >= needed
        && distances[needed - 1] - distances[0] > ANOTHER_SITE_NANOS;
  }

  List<String> listedBut(Set<String> some) {
    return listed.stream().filter(witness -> !some.contains(witness)).toList();
  }
}
