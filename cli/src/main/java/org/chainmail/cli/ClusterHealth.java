package org.chainmail.cli;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.placement.Groups;

/** Judges how well a cluster serves, from one node's account of it. */
record ClusterHealth(ClusterStatus status) {
  /** Each with the nodes that it does not answer. */
  ListMultimap<String, String> unreachedWitnesses() {
    ListMultimap<String, String> nodes = MultimapBuilder.treeKeys().arrayListValues().build();
    for (NodeStatus node : status.getNodesList()) {
      node.getUnreachedWitnessesList().forEach(it -> nodes.put(it, node.getSpec().getName()));
    }
    return nodes;
  }

  boolean answersNoNode(String witness) {
    int asking = unreachedWitnesses().get(witness).size();
    return asking > 0
        && asking
            >= status.getNodesList().stream()
                .filter(it -> it.getUp() && Groups.stores(it.getSpec()))
                .count();
  }

  /** A sentence for each. */
  Stream<String> witnessProblems() {
    return unreachedWitnesses().asMap().entrySet().stream()
        .map(
            it ->
                answersNoNode(it.getKey())
                    ? "The witness %s answers no node.".formatted(it.getKey())
                    : "The witness %s does not answer %s."
                        .formatted(it.getKey(), String.join(" or ", it.getValue())));
  }

  String describe(boolean allServersWork) {
    if (!status.getReady() && gatewaysDown() == gateways().count()) {
      return "UNAVAILABLE: every gateway is down, so no device can connect";
    }
    if (count(ShardStatus::getUnwitnessed) > 0) {
      return "UNAVAILABLE: %d of %d shards reach too few witnesses, so their conversations wait"
          .formatted(count(ShardStatus::getUnwitnessed), status.getShardsCount());
    }
    if (!status.getReady()) {
      return "UNAVAILABLE: %d of %d shards have no leader, so their conversations wait"
          .formatted(count(shard -> shard.getLeader().isEmpty()), status.getShardsCount());
    }
    if (status.getShardsList().stream().anyMatch(ShardStatus::getAwaitsResumption)) {
      return "DATA LOST: %d of %d shards may lack saved entries, so their conversations go on only in successors: run 'cluster resume'"
          .formatted(count(ShardStatus::getAwaitsResumption), status.getShardsCount());
    }
    if (count(this::isFull) > 0) {
      return "DISK FULL: %d of %d shards refuse new messages, because most of their nodes are at the floor of free space (%s)"
          .formatted(count(this::isFull), status.getShardsCount(), String.join(", ", fullNodes()));
    }
    List<String> slow =
        status.getNodesList().stream()
            .filter(NodeStatus::getSlow)
            .map(node -> node.getSpec().getName())
            .toList();
    if (!slow.isEmpty()) {
      return "SLOW NODE: the others are taking over from %s, whose processors, network or disk answer much later than theirs%s"
          .formatted(String.join(" and ", slow), status.getSettled() ? "" : ", and " + shortfall());
    }
    if (status.getSettled() && !fullNodes().isEmpty()) {
      return "Serving: every shard has a leader, but the disk of %s is at the floor of free space"
          .formatted(String.join(" and ", fullNodes()));
    }
    if (status.getSettled()) {
      BackupHealth backup = new BackupHealth(status);
      boolean bucketsWork =
          filesProblems().isEmpty() && backup.failures().isEmpty() && !backup.isFlawed();
      return (allServersWork && cutOff().isEmpty() && bucketsWork ? "Healthy" : "Serving")
          + ": every shard has a leader and all its replicas";
    }
    return "Serving: every shard has a leader, but " + shortfall();
  }

  private List<String> fullNodes() {
    return status.getNodesList().stream()
        .filter(node -> node.getFull() && Groups.stores(node.getSpec()))
        .map(node -> node.getSpec().getName())
        .toList();
  }

  /** As its leader judges: by the replicas that it hears from. */
  private boolean isFull(ShardStatus shard) {
    List<String> up =
        shard.getReplicasList().stream()
            .filter(replica -> replica.getState() != ReplicaStatus.State.DOWN)
            .map(ReplicaStatus::getNode)
            .toList();
    long full = up.stream().filter(fullNodes()::contains).count();
    return full > 0 && up.size() - full <= up.size() / 2;
  }

  /** A sentence for each running node whose bucket for files fails. */
  List<String> filesProblems() {
    return status.getNodesList().stream()
        .filter(node -> node.getUp() && !node.getFilesProblem().isEmpty())
        .map(
            node ->
                "Files FAIL on %s: %s.".formatted(node.getSpec().getName(), node.getFilesProblem()))
        .toList();
  }

  /** A sentence, if some nodes cannot follow the authority. */
  Optional<String> cutOff() {
    List<NodeStatus> nodes =
        status.getNodesList().stream().filter(node -> !node.getCutOff().isEmpty()).toList();
    return nodes.stream()
        .findFirst()
        .map(
            first ->
                "%d of %d nodes are not following the authority, and so learn of no enrolment or revocation (%s says: %s)."
                    .formatted(
                        nodes.size(),
                        status.getNodesCount(),
                        first.getSpec().getName(),
                        first.getCutOff()));
  }

  /** Placement avoids this while it can, but not once a zone is gone or has no room. */
  Optional<String> zoneWithMajority(ShardStatus shard) {
    List<String> replicas = replicaNodes(shard);
    Multiset<String> zones =
        status.getNodesList().stream()
            .map(NodeStatus::getSpec)
            .filter(node -> replicas.contains(node.getName()) && !node.getZone().isEmpty())
            .map(NodeSpec::getZone)
            .collect(toImmutableMultiset());
    return zones.stream()
        .filter(zone -> replicas.size() > 1 && zones.count(zone) > replicas.size() / 2)
        .findAny();
  }

  long count(Predicate<ShardStatus> which) {
    return status.getShardsList().stream().filter(which).count();
  }

  static List<String> replicaNodes(ShardStatus shard) {
    return shard.getReplicasList().stream().map(ReplicaStatus::getNode).toList();
  }

  /** Why a cluster that serves has not settled. */
  private String shortfall() {
    String replica = "a replica is down, catching up or moving";
    if (gateways().allMatch(node -> node.getUp() || Groups.stores(node.getSpec()))) {
      return replica;
    }
    String gateways = "%d of %d gateways are down".formatted(gatewaysDown(), gateways().count());
    return count(ClusterHealth::isUnsettled) == 0 ? gateways : gateways + ", and " + replica;
  }

  private static boolean isUnsettled(ShardStatus shard) {
    return shard.getMoving()
        || shard.getReplicasList().stream()
            .map(ReplicaStatus::getState)
            .anyMatch(s -> s != ReplicaStatus.State.LEADER && s != ReplicaStatus.State.FOLLOWER);
  }

  private Stream<NodeStatus> gateways() {
    return status.getNodesList().stream().filter(node -> Groups.takesDevices(node.getSpec()));
  }

  private long gatewaysDown() {
    return gateways().filter(node -> !node.getUp()).count();
  }
}
