package org.chainmail.consensus.placement;

import static java.util.function.Predicate.not;

import com.google.common.hash.Hashing;
import java.util.List;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/** The maps that an operator's commands ask for. A bad command throws {@link RefusedException}. */
public final class MapEdits {
  public static final int MAX_SHARDS = 4_096;
  private static final int MAX_NODES = 1_000;
  private static final int MAX_REPLICAS_A_NODE = 64;

  private static final int DEFAULT_REPLACE_AFTER_SECONDS = 600;

  private MapEdits() {}

  /** The same command always gives the same map, so it may be repeated at any node. */
  public static ClusterMap found(Init init) {
    int nodes = (int) init.getNodesList().stream().filter(Groups::stores).count();
    require(nodes > 0, "name at least one node that stores");
    int replicas = init.getReplicas() != 0 ? init.getReplicas() : usualReplicas(nodes);
    require(replicas == 1 || replicas == 3 || replicas == 5, "a shard has 1, 3 or 5 replicas");
    require(
        replicas <= nodes,
        "%d replicas need as many nodes, and there are %d".formatted(replicas, nodes));
    require(init.getReplaceAfterSeconds() >= 0, "the time before a node is replaced is too long");
    ClusterMap map =
        ClusterMap.newBuilder()
            .setFounding(Protos.bytes(Hashing.sha256().hashBytes(init.toByteArray()).asBytes()))
            .setReplicas(replicas)
            .setReplaceAfterSeconds(
                init.getReplaceAfterSeconds() == 0
                    ? DEFAULT_REPLACE_AFTER_SECONDS
                    : init.getReplaceAfterSeconds())
            .build();
    for (NodeSpec node : init.getNodesList()) {
      require(
          Groups.node(map, node.getName()).isEmpty(), "node " + node.getName() + " is named twice");
      map = listing(map, node);
    }
    List<String> names = Groups.keepers(workable(map));
    map =
        map.toBuilder()
            .putGroups(Groups.META, newGroup(map, new ReplicaSpread(map).place(replicas, names)))
            .build();
    int shards = init.getShards() == 0 ? usualShards(nodes) : init.getShards();
    return withShards(map, shards, names).toBuilder().setVersion(1).build();
  }

  /**
   * Each shard pays for its own proposals, so a small cluster has few. In a large one most stores
   * lead, since a leader does five times a follower's work and a busy one sets the tail. The rest
   * can take over from a lost zone.
   */
  public static int usualShards(int nodesThatStore) {
    return nodesThatStore <= 6 ? Math.max(1, nodesThatStore / 3) : nodesThatStore * 2 / 3;
  }

  public static int usualReplicas(int nodesThatStore) {
    return nodesThatStore < 3 ? 1 : 3;
  }

  /** Adds a node, or gives a known one its new address, zone and job and calls off its draining. */
  public static ClusterMap withNode(ClusterMap map, NodeSpec spec) {
    return workable(listing(map, spec));
  }

  private static ClusterMap listing(ClusterMap map, NodeSpec spec) {
    check(spec);
    for (MapNode other : map.getNodesList()) {
      NodeSpec known = other.getSpec();
      require(
          known.getName().equals(spec.getName())
              || !known.getHost().equals(spec.getHost())
              || known.getPeerPort() != spec.getPeerPort(),
          "nodes %s and %s have the same address".formatted(known.getName(), spec.getName()));
    }
    MapNode node = MapNode.newBuilder().setSpec(spec).build();
    int at = Groups.nodeNames(map).indexOf(spec.getName());
    require(
        at >= 0 || map.getNodesCount() < MAX_NODES,
        "a cluster has at most " + MAX_NODES + " nodes");
    return (at < 0 ? map.toBuilder().addNodes(node) : map.toBuilder().setNodes(at, node)).build();
  }

  /**
   * A new shard starts only once all its voters answer, so it is given none that is down. It may
   * lack one replica, which {@link Planner} adds later: its majority is then as large as ever.
   */
  public static ClusterMap withShards(ClusterMap map, int total, List<String> usableNodes) {
    int current = Groups.shardCount(map);
    if (total == current) {
      return map;
    }
    int fewest = Math.max(1, map.getReplicas() - 1);
    List<String> down = Groups.keepers(map).stream().filter(not(usableNodes::contains)).toList();
    require(
        usableNodes.size() >= fewest,
        "new shards need %d nodes that are up. Start %s"
            .formatted(fewest, String.join(", ", down)));
    int voters = Math.min(map.getReplicas(), usableNodes.size());
    int most = Math.min(MAX_SHARDS, MAX_REPLICAS_A_NODE * usableNodes.size() / voters);
    require(total >= 0 && total <= most, "these nodes can carry at most " + most + " shards");
    require(total > current, "there are already " + current + " shards, and none can be removed");
    ReplicaSpread spread = new ReplicaSpread(map);
    ClusterMap.Builder next = map.toBuilder();
    for (int shard = current; shard < total; shard++) {
      next.putGroups(shard, newGroup(map, spread.place(voters, usableNodes)));
    }
    return LeaderBalance.balance(next.build());
  }

  public static ClusterMap draining(ClusterMap map, String name) {
    int at = Groups.nodeNames(map).indexOf(name);
    require(at >= 0, "there is no node " + name + " in the cluster");
    ClusterMap next =
        map.toBuilder().setNodes(at, map.getNodes(at).toBuilder().setDraining(true)).build();
    return LeaderBalance.balance(workable(next));
  }

  private static ClusterMap workable(ClusterMap map) {
    int staying = Groups.keepers(map).size();
    require(
        staying >= map.getReplicas(),
        "only %d nodes would be left for %d replicas; add a node first"
            .formatted(staying, map.getReplicas()));
    require(
        map.getNodesList().stream()
            .anyMatch(node -> !node.getDraining() && Groups.takesDevices(node.getSpec())),
        "no node would be left for devices; add a gateway first");
    return map;
  }

  /** The nodes that may be given a replica. */
  public static List<String> usableNodes(ClusterMap map, NodeReports reports) {
    return Groups.keepers(map).stream().filter(reports::isUp).toList();
  }

  private static Placement newGroup(ClusterMap map, List<String> voters) {
    return Placement.newBuilder().addAllVoters(voters).setVersion(map.getVersion() + 1).build();
  }

  private static void check(NodeSpec spec) {
    try {
      var _ = new UserId(spec.getName());
    } catch (MalformedException _) {
      throw new RefusedException(
          "'" + spec.getName() + "' is not the name in a node's certificate");
    }
    require(
        !spec.getHost().isBlank() && spec.getHost().length() <= 253,
        "node " + spec.getName() + " needs a host");
    require(
        isPort(spec.getPeerPort()) && isPort(spec.getDevicePort()),
        "the ports of node " + spec.getName() + " must be from 1 to 65535");
    require(spec.getZone().length() <= 64, "a zone's name has at most 64 characters");
  }

  private static boolean isPort(int port) {
    return port > 0 && port <= 0xFFFF;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new RefusedException(otherwise);
    }
  }
}
