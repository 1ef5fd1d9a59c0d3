package org.chainmail.relay.gateway;

import java.util.List;
import java.util.Set;
import org.chainmail.consensus.Cluster.Member;

/**
 * Over how long devices sync after a takeover. Such a sync seldom finds anything, so it must not
 * compete with the pushes, nor stand in the queue ahead of devices that have been away.
 */
final class SyncSpread {
  private static final int LEAST_MILLIS = 200;
  private static final int GATEWAYS_SYNCS_A_MILLI = 1;
  private static final int SHARDS_SYNCS_A_MILLI = 8;

  private SyncSpread() {}

  /** For the devices that one gateway takes from one of the ailing nodes. */
  static int millis(int devices, String from, Set<String> ailing, List<Member> members) {
    long here = devices * gatewaysLostWith(from, ailing, members);
    long takers =
        members.stream().filter(it -> it.takesDevices() && !ailing.contains(it.node())).count();
    return LEAST_MILLIS
        + (int) Math.max(here / GATEWAYS_SYNCS_A_MILLI, here * takers / SHARDS_SYNCS_A_MILLI);
  }

  /** A site's nodes are missed one by one, so the second stands for them all. */
  private static long gatewaysLostWith(String node, Set<String> ailing, List<Member> members) {
    List<Member> zone =
        members.stream()
            .filter(it -> it.node().equals(node) && !it.zone().isEmpty())
            .flatMap(lost -> members.stream().filter(it -> it.zone().equals(lost.zone())))
            .toList();
    boolean siteLost = zone.stream().filter(it -> ailing.contains(it.node())).count() > 1;
    return siteLost ? Math.max(1, zone.stream().filter(Member::takesDevices).count()) : 1;
  }
}
