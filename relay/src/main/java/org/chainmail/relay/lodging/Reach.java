package org.chainmail.relay.lodging;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.replica.WitnessRule;

/**
 * Which witnesses a node reaches at one moment, by address.
 *
 * @param known false until the authority's list has come, since an empty one would mean none
 * @param distanceNanos of those that answer now
 * @param answered those that have told what they hold since the node started
 * @param unheardBeside by each that answers now, those not heard since a break before its link
 * @param gone those that have not answered for some time
 * @param regrouped whether the others have had time to answer, since it last reached none
 */
record Reach(
    boolean known,
    List<String> listed,
    Map<String, Long> distanceNanos,
    Set<String> answered,
    Map<String, Set<String>> unheardBeside,
    Set<String> gone,
    boolean regrouped) {
  /** More than a witness in the same building takes to sync. */
  private static final long ANOTHER_SITE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  Set<String> live() {
    return distanceNanos.keySet();
  }

  boolean canLodge(Panel panel) {
    return (regrouped || listed.isEmpty()) && areEnoughForReceipt(live(), panel);
  }

  boolean areEnoughForReceipt(Set<String> keepers, Panel panel) {
    return known
        && WitnessRule.standBehind(keepers, panel, listed)
        && WitnessRule.meetEveryReceipt(heardBeside(keepers), panel, listed);
  }

  private Set<String> heardBeside(Set<String> keepers) {
    Set<String> heard = new HashSet<>(keepers);
    keepers.stream()
        .map(unheardBeside::get)
        .filter(Objects::nonNull)
        .forEach(unheard -> heard.addAll(listedBut(unheard)));
    return heard;
  }

  boolean hasHeardEnough(Panel panel) {
    return known && WitnessRule.areEnoughForRestart(answered, panel, listed);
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
