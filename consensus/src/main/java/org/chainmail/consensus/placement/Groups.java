package org.chainmail.consensus.placement;

import com.google.common.collect.ImmutableSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.peer.Placement;

/** Reads the cluster map. A group is a shard, or the meta group that keeps the map itself. */
public final class Groups {
  public static final int META = -1;

  static final int AVERAGE_WEIGHT = 4;

  private Groups() {}

  public static String name(int group) {
    return group == META ? "meta" : "shard-" + group;
  }

  public static Placement placement(ClusterMap map, int group) {
    return map.getGroupsOrDefault(group, Placement.getDefaultInstance());
  }

  public static int shardCount(ClusterMap map) {
    return Math.max(0, map.getGroupsCount() - 1);
  }

  /** Every node that may be a voter, and so must keep a replica. */
  public static Set<String> hosts(Placement placement) {
    return ImmutableSet.<String>builder()
        .addAll(placement.getVotersList())
        .addAll(placement.getInvitedList())
        .build();
  }

  public static boolean isMoving(Placement placement) {
    return placement.getTargetCount() > 0;
  }

  /** The voters once any move has ended. */
  public static List<String> wanted(Placement placement) {
    return isMoving(placement) ? placement.getTargetList() : placement.getVotersList();
  }

  static int weight(Placement placement) {
    return placement.getWeight() == 0 ? AVERAGE_WEIGHT : placement.getWeight();
  }

  public static int majority(int voters) {
    return voters / 2 + 1;
  }

  public static List<String> nodeNames(ClusterMap map) {
    return map.getNodesList().stream().map(node -> node.getSpec().getName()).toList();
  }

  public static boolean takesDevices(NodeSpec node) {
    return node.getJob() != NodeSpec.Job.STORE;
  }

  public static Set<String> gateways(ClusterMap map) {
    return map.getNodesList().stream()
        .map(MapNode::getSpec)
        .filter(Groups::takesDevices)
        .map(NodeSpec::getName)
        .collect(Collectors.toSet());
  }

  public static boolean stores(NodeSpec node) {
    return node.getJob() != NodeSpec.Job.GATEWAY;
  }

  /** The nodes that are meant to hold replicas from now on, whether they are up or not. */
  static List<String> keepers(ClusterMap map) {
    return map.getNodesList().stream()
        .filter(node -> !node.getDraining() && stores(node.getSpec()))
        .map(node -> node.getSpec().getName())
        .toList();
  }

  /**
   * The nodes that hold replicas or may be given some. Every node is linked to these, and two mere
   * gateways have nothing to say to each other.
   */
  public static Set<String> hubs(ClusterMap map) {
    Set<String> hubs = new HashSet<>(keepers(map));
    map.getGroupsMap().values().forEach(placement -> hubs.addAll(hosts(placement)));
    return hubs;
  }

  /** The nodes to which one keeps a link, itself among them if it is a hub. */
  public static List<String> peersOf(String node, ClusterMap map) {
    Set<String> hubs = hubs(map);
    return nodeNames(map).stream()
        .filter(other -> hubs.contains(node) || hubs.contains(other))
        .toList();
  }

  public static Optional<MapNode> node(ClusterMap map, String name) {
    return map.getNodesList().stream()
        .filter(node -> node.getSpec().getName().equals(name))
        .findAny();
  }
}
