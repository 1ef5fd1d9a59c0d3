package org.chainmail.consensus.keeping;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which of a shard's keepers are enough.
 *
 * @param zones one to three, with as many keepers in each, and the witness first
 */
record Quorums(List<List<String>> zones) {
  Quorums {
    if (zones.stream().map(List::size).distinct().count() != 1) {
      throw new IllegalArgumentException("each zone needs as many keepers, unlike " + zones);
    }
  }

  Set<String> all() {
    return zones.stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  /** As many as are left when a zone is lost, or the witnesses, which need no authority host. */
  boolean allowAReceipt(Set<String> keepers) {
    long count = zones.stream().flatMap(List::stream).filter(keepers::contains).count();
    return count >= Math.max(1, zones.size() - 1) * (long) zones.getFirst().size()
        || zones.stream().allMatch(zone -> keepers.contains(zone.getFirst()));
  }

  /**
   * Whether one of those that were heard knows of every receipt, though any one zone's suspects
   * have gone back in time. If all were heard, there is nobody left to wait for.
   *
   * @param suspects those whose processes are not known to have run on
   */
  boolean exposeEveryReceipt(Set<String> heard, Set<String> suspects) {
    Set<String> unheard = Sets.difference(all(), heard);
    return unheard.isEmpty()
        || zones.stream()
            .map(zone -> Sets.intersection(Set.copyOf(zone), suspects))
            .noneMatch(forgetful -> allowAReceipt(Sets.union(unheard, forgetful)));
  }
}
