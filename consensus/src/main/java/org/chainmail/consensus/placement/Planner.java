package org.chainmail.consensus.placement;

import static java.util.function.Predicate.not;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Arrival;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ReplicaReport;

/** Decides the next cluster map from what the nodes report. It reads no clock and does no I/O. */
public final class Planner {
  /** A move to a node that has been down this long is called off. */
  private static final Duration CALL_OFF_AFTER = Duration.ofSeconds(10);

  /** Each move copies a whole shard, so a node takes in only this many at a time. */
  private static final int MAX_ARRIVALS_A_NODE = 2;

  /** Below this mean rate no shard is a burden, so the weights stay as they are. */
  private static final int IDLE_BYTES_A_SECOND = 50_000;

  /** Why a replica should move, most urgent first. */
  private enum Reason {
    REPLICA_IS_LACKING,
    NODE_IS_LEAVING,
    ZONE_IS_SHARED,
    NODE_IS_BUSIER
  }

  private record Move(int group, List<String> target, Reason reason, int relief) {}

  private final NodeReports reports;
  private final Function<String, Duration> downFor;
  private final Set<String> keepers;
  private final Map<Integer, Long> copiesMib = new HashMap<>();
  private final Map<String, Long> arrivingMib = new HashMap<>();
  private ClusterMap map;

  private Planner(ClusterMap map, NodeReports reports, Function<String, Duration> downFor) {
    this.map = map;
    this.reports = reports;
    this.downFor = downFor;
    keepers = Set.copyOf(Groups.keepers(map));
  }

  /** Gives an equal map if nothing should change. The caller raises the version. */
  public static ClusterMap next(
      ClusterMap map, NodeReports reports, Function<String, Duration> downFor) {
    Planner planner = new Planner(map, reports, downFor);
    planner.openShards();
    planner.weighShards();
    planner.map.getGroupsMap().forEach(planner::followMove);
    planner.removeDrainedNodes();
    for (var move = planner.bestMove(); move.isPresent(); move = planner.bestMove()) {
      planner.start(move.get());
    }
    return LeaderBalance.balance(Remoteness.mark(planner.map, reports));
  }

  /** Whether a replica that must leave a draining node has nowhere with room to go to. */
  public static boolean lacksRoom(ClusterMap map, NodeReports reports) {
    Planner planner = new Planner(map, reports, _ -> Duration.ZERO);
    planner.measureArrivals();
    List<String> usable = MapEdits.usableNodes(map, reports);
    return map.getGroupsMap().entrySet().stream()
        .filter(group -> !Groups.isMoving(group.getValue()))
        .filter(group -> group.getValue().getVotersList().stream().anyMatch(planner::isLeaving))
        .anyMatch(
            group -> {
              List<String> spare =
                  usable.stream().filter(not(group.getValue().getVotersList()::contains)).toList();
              return !spare.isEmpty()
                  && spare.stream().noneMatch(node -> planner.hasRoom(node, group.getKey()));
            });
  }

  private void openShards() {
    int open = map.getOpenShards();
    while (open < Groups.shardCount(map) && isCreated(open)) {
      open++;
    }
    map = map.toBuilder().setOpenShards(open).build();
  }

  /** A replica serves only after every other has answered it, and so exists on a disk. */
  private boolean isCreated(int shard) {
    return reports.leader(shard).isPresent();
  }

  /** A weight changes only when it is far off, so that noise moves nothing. */
  private void weighShards() {
    List<ReplicaReport> leaders =
        IntStream.range(0, map.getOpenShards())
            .mapToObj(shard -> reports.leader(shard).orElse(ReplicaReport.getDefaultInstance()))
            .toList();
    double mean = leaders.stream().mapToLong(ReplicaReport::getBytesASecond).average().orElse(0);
    if (mean < IDLE_BYTES_A_SECOND || !leaders.stream().allMatch(ReplicaReport::hasBytesASecond)) {
      return;
    }
    ClusterMap.Builder weighed = map.toBuilder();
    for (int shard = 0; shard < leaders.size(); shard++) {
      Placement placement = map.getGroupsOrThrow(shard);
      double weight =
          Math.max(1, Groups.AVERAGE_WEIGHT * leaders.get(shard).getBytesASecond() / mean);
      if (Math.abs(weight - Groups.weight(placement)) > Math.max(1, weight / 3)) {
        weighed.putGroups(shard, placement.toBuilder().setWeight((int) Math.round(weight)).build());
      }
    }
    map = weighed.build();
  }

  private void followMove(int group, Placement placement) {
    if (!Groups.isMoving(placement)) {
      return;
    }
    Arrival arrival = reports.leader(group).orElse(ReplicaReport.getDefaultInstance()).getArrival();
    if (arrival.getPlacementVersion() == placement.getVersion()) {
      put(
          group,
          placement.toBuilder()
              .clearVoters()
              .addAllVoters(
                  arrival.getVotersCount() > 0
                      ? arrival.getVotersList()
                      : placement.getTargetList())
              .setVotersIndex(arrival.getIndex())
              .clearTarget()
              .clearInvited());
    } else if (newcomers(placement).stream()
        .anyMatch(
            node ->
                mayHoldNoReplica(node)
                    || isDownFor(node, CALL_OFF_AFTER)
                    || (group != Groups.META && reports.of(node).getFull()))) {
      // The leader may already have made it a voter, so it stays invited until that is undone.
      put(group, placement.toBuilder().clearTarget().addAllTarget(placement.getVotersList()));
    }
  }

  private void removeDrainedNodes() {
    Set<String> hosts = new HashSet<>();
    map.getGroupsMap().values().forEach(placement -> hosts.addAll(Groups.hosts(placement)));
    List<MapNode> kept =
        map.getNodesList().stream()
            .filter(node -> !node.getDraining() || hosts.contains(node.getSpec().getName()))
            .toList();
    map = map.toBuilder().clearNodes().addAllNodes(kept).build();
  }

  private Optional<Move> bestMove() {
    measureArrivals();
    ReplicaSpread spread = new ReplicaSpread(map);
    List<String> usable = MapEdits.usableNodes(map, reports);
    List<Move> moves = new ArrayList<>();
    for (int group = Groups.META; group < map.getOpenShards(); group++) {
      Placement placement = map.getGroupsOrThrow(group);
      if (!Groups.isMoving(placement) && reports.leader(group).isPresent()) {
        completion(group, spread, usable).ifPresent(moves::add);
        for (String from : placement.getVotersList()) {
          moveFrom(group, from, spread, usable).ifPresent(moves::add);
        }
      }
    }
    return moves.stream()
        .min(Comparator.comparing(Move::reason).thenComparingInt(move -> -move.relief));
  }

  /** For a shard that was made while a node was down. */
  private Optional<Move> completion(int group, ReplicaSpread spread, List<String> usable) {
    List<String> voters = map.getGroupsOrThrow(group).getVotersList();
    if (voters.size() >= map.getReplicas()) {
      return Optional.empty();
    }
    return spread
        .choose(voters, usable.stream().filter(node -> hasRoom(node, group)).toList())
        .filter(to -> arrivalsAt(to) < MAX_ARRIVALS_A_NODE)
        .map(to -> Stream.concat(voters.stream(), Stream.of(to)).toList())
        .map(target -> new Move(group, target, Reason.REPLICA_IS_LACKING, 0));
  }

  private Optional<Move> moveFrom(
      int group, String from, ReplicaSpread spread, List<String> usable) {
    List<String> voters = map.getGroupsOrThrow(group).getVotersList();
    List<String> target = new ArrayList<>(voters);
    target.remove(from);
    String to =
        spread
            .choose(
                target,
                usable.stream().filter(node -> !node.equals(from) && hasRoom(node, group)).toList())
            .orElse(null);
    if (to == null
        || arrivalsAt(to) >= MAX_ARRIVALS_A_NODE
        || !target.stream().allMatch(node -> isWellOrLeaving(node, group))) {
      return Optional.empty();
    }
    target.add(to);
    int relief = spread.loadOn(from) - spread.loadOn(to);
    int crowding = spread.crowding(target) - spread.crowding(voters);
    if (isLeaving(from)) {
      return Optional.of(
          new Move(
              group,
              target,
              Reason.NODE_IS_LEAVING,
              reports.isUp(from) ? relief : Integer.MAX_VALUE));
    }
    if (!voters.stream().allMatch(node -> reports.serves(node, group) && !isLeaving(node))) {
      return Optional.empty(); // A brief outage moves nothing.
    }
    if (crowding < 0) {
      return Optional.of(new Move(group, target, Reason.ZONE_IS_SHARED, relief));
    }
    // Copying a shard must gain more than a rounding of the weights.
    int worthwhile = Groups.weight(map.getGroupsOrThrow(group)) + Groups.AVERAGE_WEIGHT;
    boolean helps = group != Groups.META && crowding == 0 && relief >= worthwhile;
    return helps
        ? Optional.of(new Move(group, target, Reason.NODE_IS_BUSIER, relief))
        : Optional.empty();
  }

  private void start(Move move) {
    Placement placement = map.getGroupsOrThrow(move.group);
    put(
        move.group,
        placement.toBuilder().addAllTarget(move.target).addInvited(move.target.getLast()));
  }

  private void put(int group, Placement.Builder placement) {
    map =
        map.toBuilder()
            .putGroups(group, placement.setVersion(map.getVersion() + 1).build())
            .build();
  }

  /** Beside the replicas that are already on their way there. */
  private boolean hasRoom(String node, int group) {
    NodeReport report = reports.of(node);
    if (group == Groups.META || !report.hasSpareMib()) {
      return true;
    }
    return arrivingMib.getOrDefault(node, 0L) + copyMib(group) < report.getSpareMib();
  }

  private void measureArrivals() {
    arrivingMib.clear();
    map.getGroupsMap()
        .forEach(
            (group, placement) ->
                newcomers(placement)
                    .forEach(node -> arrivingMib.merge(node, copyMib(group), Long::sum)));
  }

  private long copyMib(int group) {
    return copiesMib.computeIfAbsent(
        group, _ -> reports.leader(group).map(ReplicaReport::getCopyMib).orElse(0L));
  }

  private long arrivalsAt(String node) {
    return map.getGroupsMap().values().stream()
        .filter(placement -> newcomers(placement).contains(node))
        .count();
  }

  private static List<String> newcomers(Placement placement) {
    return placement.getTargetList().stream().filter(placement.getInvitedList()::contains).toList();
  }

  private boolean isWellOrLeaving(String node, int group) {
    return reports.serves(node, group) || isLeaving(node);
  }

  private boolean isLeaving(String node) {
    return mayHoldNoReplica(node)
        || isDownFor(node, Duration.ofSeconds(map.getReplaceAfterSeconds()));
  }

  private boolean mayHoldNoReplica(String node) {
    return !keepers.contains(node);
  }

  private boolean isDownFor(String node, Duration limit) {
    return downFor.apply(node).compareTo(limit) >= 0;
  }
}
