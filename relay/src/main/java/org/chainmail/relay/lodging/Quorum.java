package org.chainmail.relay.lodging;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.peer.Panel;

/**
 * Which links are enough for a panel, as of one {@link Reach}. Every word asks several times, so
 * each answer is worked out once. For one thread.
 */
final class Quorum {
  private final Reach reach;
  private final Panel panel;
  private final Needs needs;
  private final List<WitnessLink> links;
  private final Map<BitSet, Boolean> verdicts = new HashMap<>();

  Quorum(Reach reach, Panel panel, Needs needs, Collection<WitnessLink> all) {
    this.reach = reach;
    this.panel = panel;
    this.needs = needs;
    links =
        all.stream()
            .filter(WitnessLink::isHeard) // Until then, its address may lead to another witness.
            .filter(link -> needs == Needs.ALL || reach.isAmong(link.address(), panel))
            .toList();
  }

  /** Those whose answers count. */
  List<WitnessLink> links() {
    return links;
  }

  /** Takes places in {@link #links}. */
  boolean areEnough(BitSet some) {
    Boolean known = verdicts.get(some);
    if (known == null) {
      Set<String> keepers =
          some.stream().mapToObj(at -> links.get(at).address()).collect(Collectors.toSet());
      known =
          needs == Needs.ALL
              ? reach.areEnoughForRestart(keepers, panel)
              : reach.areEnoughForReceipt(keepers, panel);
      verdicts.put((BitSet) some.clone(), known);
    }
    return known;
  }
}
