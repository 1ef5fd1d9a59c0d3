package org.chainmail.consensus.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.peer.Placement;

/** Chooses nodes for replicas: in different zones first of all, and then evenly. */
final class ReplicaSpread {
  private final Map<String, String> zones = new HashMap<>();
  private final Multiset<String> load = HashMultiset.create();

  /** How many shards each pair of nodes shares. Few is good: a dead node's work then spreads. */
  private final Multiset<Set<String>> pairs = HashMultiset.create();

  ReplicaSpread(ClusterMap map) {
    for (MapNode node : map.getNodesList()) {
      NodeSpec spec = node.getSpec();
      zones.put(
          spec.getName(), spec.getZone().isEmpty() ? "node " + spec.getName() : spec.getZone());
    }
    for (int shard = 0; shard < Groups.shardCount(map); shard++) {
      Placement placement = Groups.placement(map, shard);
      count(Groups.wanted(placement), Groups.weight(placement));
    }
  }

  /** The weights of its shards. */
  int loadOn(String node) {
    return load.count(node);
  }

  /** How many pairs of these nodes share a zone. */
  int crowding(List<String> nodes) {
    int crowding = 0;
    for (int i = 0; i < nodes.size(); i++) {
      crowding += inZoneOf(nodes.get(i), nodes.subList(0, i));
    }
    return crowding;
  }

  /** The best candidate to join the others in a group. */
  Optional<String> choose(List<String> others, Collection<String> candidates) {
    return candidates.stream()
        .filter(node -> !others.contains(node))
        .min(
            Comparator.<String>comparingInt(node -> inZoneOf(node, others))
                .thenComparingInt(this::loadOn)
                .thenComparingInt(
                    node ->
                        others.stream().mapToInt(other -> pairs.count(Set.of(node, other))).sum())
                .thenComparing(Comparator.naturalOrder()));
  }

  /** Places a whole new group. There must be enough candidates. */
  List<String> place(int size, Collection<String> candidates) {
    List<String> chosen = new ArrayList<>();
    while (chosen.size() < size) {
      chosen.add(choose(chosen, candidates).orElseThrow());
    }
    count(chosen, Groups.AVERAGE_WEIGHT);
    return chosen;
  }

  private int inZoneOf(String node, List<String> others) {
    return (int)
        others.stream().filter(other -> Objects.equals(zones.get(other), zones.get(node))).count();
  }

  private void count(List<String> group, int weight) {
    group.forEach(node -> load.add(node, weight));
    for (int i = 0; i < group.size(); i++) {
      for (String other : group.subList(0, i)) {
        pairs.add(Set.of(group.get(i), other));
      }
    }
  }
}
