package org.chainmail.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.placement.Planner;

/** Describes the cluster from this node's map and the reports that it holds. */
final class StatusView {
  private StatusView() {}

  static ClusterStatus of(
      String self, ClusterMap map, NodeReports reports, IntPredicate awaitsResumption) {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setReportedBy(self)
            .setLevel(reports.of(self).getLevel())
            .setCreated(map.getVersion() > 0)
            .setMetaLeader(reports.leaderName(Groups.META).orElse(""));
    for (MapNode node : map.getNodesList()) {
      status.addNodes(
          NodeStatus.newBuilder()
              .setSpec(node.getSpec())
              .setDraining(node.getDraining())
              .setRelease(reports.of(node.getSpec().getName()).getRelease())
              .setSupportedLevel(reports.of(node.getSpec().getName()).getSupportedLevel())
              .setFilesProblem(reports.of(node.getSpec().getName()).getFilesProblem())
              .setCutOff(reports.of(node.getSpec().getName()).getCutOff())
              .addAllUnreachedWitnesses(
                  reports.of(node.getSpec().getName()).getUnreachedWitnessesList())
              .setFull(reports.of(node.getSpec().getName()).getFull())
              .setSlow(reports.isSlow(node.getSpec().getName()))
              .setUp(reports.isUp(node.getSpec().getName())));
    }
    for (int shard = 0; shard < Groups.shardCount(map); shard++) {
      status.addShards(
          shard(shard, map.getGroupsOrThrow(shard), reports)
              .setAwaitsResumption(awaitsResumption.test(shard)));
    }
    status.addAllAwaited(
        map.getGroupsMap().entrySet().stream()
            .flatMap(group -> awaited(group.getKey(), group.getValue(), reports))
            .distinct()
            .sorted()
            .toList());
    Groups.nodeNames(map).stream()
        .flatMap(node -> reports.of(node).getReplicasMap().values().stream())
        .map(ReplicaReport::getWaitsFor)
        .filter(who -> !who.isEmpty())
        .findFirst()
        .ifPresent(status::setWaitsFor);
    boolean ready =
        status.getCreated()
            && map.getOpenShards() == Groups.shardCount(map)
            && status.getShardsList().stream()
                .noneMatch(shard -> shard.getLeader().isEmpty() || shard.getUnwitnessed())
            && status.getNodesList().stream()
                .anyMatch(node -> node.getUp() && Groups.takesDevices(node.getSpec()));
    boolean placed = ready && isPlaced(map, reports);
    return status
        .setLacksRoom(Planner.lacksRoom(map, reports))
        .setReady(ready)
        .setPlaced(placed)
        .setSettled(
            placed
                && hasEveryReplica(map)
                && isWell(map, reports, _ -> true)
                && !mayHoldRivals(map, reports))
        .build();
  }

  private static ShardStatus.Builder shard(int shard, Placement placement, NodeReports reports) {
    ShardStatus.Builder status =
        ShardStatus.newBuilder()
            .setId(shard)
            .setLeader(reports.leaderName(shard).orElse(""))
            .setMayHaveLostData(reports.mayHaveLostData(shard))
            .setUnwitnessed(reports.isUnwitnessed(shard))
            .setDisputed(
                Groups.hosts(placement).stream()
                    .anyMatch(node -> reports.of(node, shard).getDisputed()))
            .setBytesASecond(
                reports.leader(shard).map(ReplicaReport::getRecentBytesASecond).orElse(0L))
            .setCrowded(reports.crowdedShards().contains(shard))
            .setMoving(Groups.isMoving(placement));
    for (String node : Groups.hosts(placement)) {
      status.setSizeMib(Math.max(status.getSizeMib(), reports.of(node, shard).getCopyMib()));
      status.addReplicas(reports.of(node, shard).getStatus().toBuilder().setNode(node));
      ReplicaReport replica = reports.of(node, shard);
      String awaited =
          status.getUnwitnessed()
              ? replica.getUnreached()
              : status.getLeader().isEmpty() ? replica.getWaitsFor() : "";
      if (!awaited.isEmpty()) {
        status.setWaitsFor(awaited);
      }
      if (replica.hasBackup()) {
        status.putBackup(node, replica.getBackup());
      }
    }
    return status;
  }

  /** The nodes that are down, if a group has a majority up and lacks only their word. */
  private static Stream<String> awaited(int group, Placement placement, NodeReports reports) {
    List<String> up =
        placement.getVotersList().stream()
            .filter(node -> reports.state(node, group) != ReplicaStatus.State.DOWN)
            .toList();
    boolean held =
        reports.leader(group).isEmpty()
            && up.stream().allMatch(node -> reports.of(node, group).getWaitsFor().isEmpty())
            && up.size() >= Groups.majority(placement.getVotersCount())
            && up.stream()
                .map(node -> reports.of(node, group))
                .anyMatch(
                    replica ->
                        replica.getStatus().getState() == ReplicaStatus.State.UNCONFIRMED
                            || replica.getStatus().getState() == ReplicaStatus.State.CATCHING_UP
                            || replica.getShunnedList().stream().anyMatch(up::contains));
    return Groups.hosts(placement).stream().filter(node -> held && !reports.isUp(node));
  }

  private static boolean isPlaced(ClusterMap map, NodeReports reports) {
    return reports.leader(Groups.META).isPresent()
        && isWell(map, reports, reports::isUp)
        && map.getGroupsMap().values().stream().noneMatch(Groups::isMoving)
        && Planner.next(map, reports, _ -> Duration.ZERO).equals(map);
  }

  private static boolean hasEveryReplica(ClusterMap map) {
    return map.getGroupsMap().values().stream()
        .allMatch(placement -> placement.getVotersCount() >= map.getReplicas());
  }

  /** A replica that missed a restore thinks itself well until it hears from the present leader. */
  private static boolean mayHoldRivals(ClusterMap map, NodeReports reports) {
    return map.getGroupsMap().keySet().stream()
        .filter(group -> group == Groups.META || reports.mayHaveLostData(group))
        .anyMatch(
            group ->
                map.getGroupsOrThrow(group).getVotersList().stream()
                        .map(node -> reports.of(node, group).getStatus().getTerm())
                        .distinct()
                        .count()
                    > 1);
  }

  static Optional<String> whyBehind(String node, ClusterMap map, NodeReports reports) {
    long behind =
        map.getGroupsMap().entrySet().stream()
            .filter(group -> group.getValue().getVotersList().contains(node))
            .filter(
                group ->
                    !reports.serves(node, group.getKey())
                        || group.getValue().getVotersList().stream()
                            .anyMatch(
                                it ->
                                    reports.of(it, group.getKey()).getShunnedList().contains(node)))
            .count();
    return behind == 0
        ? Optional.empty()
        : Optional.of("replicas on this node that have yet to catch up: " + behind);
  }

  /** Whether each of the chosen nodes has this map, and all its replicas serve. */
  private static boolean isWell(ClusterMap map, NodeReports reports, Predicate<String> chosen) {
    return Groups.nodeNames(map).stream()
            .filter(chosen)
            .allMatch(node -> reports.of(node).getMapVersion() == map.getVersion())
        && map.getGroupsMap().entrySet().stream()
            .allMatch(
                group ->
                    group.getValue().getVotersList().stream()
                        .filter(chosen)
                        .allMatch(node -> isWell(node, group.getKey(), reports, chosen)));
  }

  private static boolean isWell(
      String node, int group, NodeReports reports, Predicate<String> chosen) {
    return reports.serves(node, group)
        && reports.of(node, group).getShunnedList().stream().noneMatch(chosen);
  }
}
