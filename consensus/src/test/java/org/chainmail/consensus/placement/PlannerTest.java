package org.chainmail.consensus.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.Arrival;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ReplicaReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private final Map<String, Duration> down = new HashMap<>();
  private final Map<Integer, Long> bytesASecond = new HashMap<>();
  private final Map<String, Integer> neighbourMillis = new HashMap<>();
  private ClusterMap map;
  private int moves;
  private long spareMib = 1_000_000;

  @ParameterizedTest(name = "{0} nodes in {1} zones, {2} shards")
  @CsvSource({"3, 3, 6", "9, 3, 9", "9, 3, 18", "9, 9, 12", "4, 4, 7", "6, 2, 8", "90, 3, 180"})
  void newClusterIsEvenAndNeedsNoMove(int nodes, int zones, int shards) {
    create(nodes, zones, shards);
    assertEven(Math.min(zones, 3));
    assertThat(moves).isZero();
  }

  @ParameterizedTest(name = "{0} nodes, {1} shards")
  @CsvSource({"3, 1, 0", "9, 6, 0", "18, 12, 0", "9, 7, 1", "9, 9, 3"})
  void aRemoteSiteLeadsOnlyWhatWouldMakeAnotherNodeBusier(int nodes, int shards, int ledThere) {
    create(nodes, 3, shards);

    neighbourMillis.putAll(Map.of("zone0", 22, "zone1", 12, "zone2", 12));
    converge();

    assertEven(3);
    assertThat(IntStream.range(0, shards))
        .filteredOn(shard -> zoneOf(map.getGroupsOrThrow(shard).getLeader()).equals("zone0"))
        .hasSize(ledThere);
  }

  @Test
  void neitherNoiseNorALostStoreChangesWhichSiteIsRemote() {
    create(9, 3, 6);
    neighbourMillis.putAll(Map.of("zone0", 22, "zone1", 12, "zone2", 12));
    converge();
    ClusterMap settled = map;

    neighbourMillis.putAll(Map.of("zone0", 17, "zone1", 17));
    converge();
    down.put("n2", Duration.ofSeconds(1));
    neighbourMillis.putAll(Map.of("zone0", 30, "zone1", 30));
    converge();

    assertThat(map).isEqualTo(settled);
  }

  @Test
  void growingMovesNoMoreReplicasThanTheNewNodesShare() {
    create(3, 3, 18);
    for (int i = 3; i < 9; i++) {
      map = MapEdits.withNode(map, spec(i, 3));
    }
    converge();
    assertEven(3);
    assertThat(moves).isEqualTo(36);
  }

  @Test
  void nodeThatBecomesAGatewayGivesUpItsReplicasAndStays() {
    create(6, 3, 6);
    map = MapEdits.withNode(map, withJob(0, NodeSpec.Job.GATEWAY));
    map = MapEdits.withNode(map, withJob(6, NodeSpec.Job.GATEWAY));
    converge();
    assertThat(Groups.nodeNames(map)).contains("n0", "n6");
    assertThat(map.getGroupsMap().values())
        .flatExtracting(Groups::hosts)
        .containsOnly("n1", "n2", "n3", "n4", "n5");
  }

  @Test
  void clusterKeepsEnoughStoresAndOneNodeForDevices() {
    Init.Builder init = Init.newBuilder().addNodes(withJob(3, NodeSpec.Job.GATEWAY));
    IntStream.range(0, 3).forEach(i -> init.addNodes(withJob(i, NodeSpec.Job.STORE)));
    map = MapEdits.found(init.build());
    assertThat(shardsOn("n3")).isEmpty();
    assertThatThrownBy(() -> MapEdits.withNode(map, withJob(0, NodeSpec.Job.GATEWAY)))
        .hasMessageContaining("only 2 nodes would be left for 3 replicas");
    assertThatThrownBy(() -> MapEdits.draining(map, "n3"))
        .hasMessageContaining("no node would be left for devices");
  }

  @Test
  void busyShardsAreSpreadOutButSmallDifferencesMoveNothing() {
    create(6, 3, 6);
    ClusterMap even = map;
    IntStream.range(0, 6).forEach(shard -> bytesASecond.put(shard, 1_000_000L + 50_000L * shard));
    converge();
    assertThat(map).isEqualTo(even);

    List<Integer> busy = shardsOn("n0");
    IntStream.range(0, 6)
        .forEach(shard -> bytesASecond.put(shard, busy.contains(shard) ? 1_000_000L : 0));
    converge();
    assertThat(busy).hasSize(3);
    assertThat(Groups.nodeNames(map)).allMatch(node -> !shardsOn(node).containsAll(busy));
    assertThat(busy.stream().map(shard -> map.getGroupsOrThrow(shard).getLeader()))
        .doesNotHaveDuplicates();
  }

  @Test
  void noReplicaMovesToANodeThatLacksRoomForIt() {
    create(4, 4, 4);
    spareMib = 99;
    map = MapEdits.draining(map, "n3");
    converge();
    assertThat(shardsOn("n3")).hasSize(3);
    assertThat(Planner.lacksRoom(map, reports(true))).isTrue();

    spareMib = 101;
    converge();
    assertThat(Groups.nodeNames(map)).doesNotContain("n3");
  }

  @Test
  void newZoneTakesAReplicaOfEveryGroup() {
    create(4, 2, 4);
    map = MapEdits.withNode(map, spec(4, 3).toBuilder().setZone("third").build());
    converge();
    assertThat(map.getGroupsMap().values())
        .allMatch(placement -> placement.getVotersList().contains("n4"));
  }

  @Test
  void briefOutageMovesNothingAndALongOneMovesEverything() {
    create(6, 3, 12);
    ClusterMap before = map;
    down.put("n0", Duration.ofSeconds(599));
    converge();
    assertThat(map).isEqualTo(before);

    down.put("n0", Duration.ofMinutes(10));
    converge();
    assertThat(map.getGroupsMap().values())
        .noneMatch(placement -> placement.getVotersList().contains("n0"));
    down.clear();
    converge();
    assertEven(3);
  }

  @Test
  void moveToANodeThatDiesIsCalledOff() {
    create(3, 3, 2);
    map = MapEdits.withNode(map, spec(3, 3));
    map = next(reports(false));
    assertThat(map.getGroupsMap().values())
        .anyMatch(placement -> placement.getTargetList().contains("n3"));

    down.put("n3", Duration.ofSeconds(10));
    map = next(reports(false));
    assertThat(map.getGroupsMap().values())
        .noneMatch(placement -> placement.getTargetList().contains("n3"))
        .anyMatch(placement -> Groups.hosts(placement).contains("n3"));
    converge();
    assertThat(map.getGroupsMap().values())
        .noneMatch(placement -> Groups.hosts(placement).contains("n3"));
  }

  @Test
  void aNewShardLacksOneReplicaAtMostAndHasNoneOnANodeThatIsDown() {
    create(3, 3, 3);
    assertThat(MapEdits.withShards(map, 4, List.of("n0", "n1")).getGroupsOrThrow(3).getVotersList())
        .containsExactlyInAnyOrder("n0", "n1");

    create(5, 5, 3);
    List<String> nodes = Groups.nodeNames(map);
    assertThat(MapEdits.withShards(map, 4, nodes.subList(0, 3)).getGroupsOrThrow(3).getVotersList())
        .hasSize(3);
    // With three voters, two would be a majority.
    ClusterMap ofFive = map.toBuilder().setReplicas(5).build();
    assertThatThrownBy(() -> MapEdits.withShards(ofFive, 4, nodes.subList(0, 3)))
        .hasMessageContaining("4 nodes that are up");
  }

  @Test
  void mistakenCommandsAreRefusedWithTheCause() {
    create(3, 3, 3);
    List<String> nodes = Groups.nodeNames(map);
    assertThatThrownBy(() -> MapEdits.draining(map, "n0")).hasMessageContaining("add a node first");
    assertThatThrownBy(() -> MapEdits.draining(map, "n7")).hasMessageContaining("no node n7");
    assertThatThrownBy(() -> MapEdits.withShards(map, 2, nodes))
        .hasMessageContaining("already 3 shards");
    assertThatThrownBy(() -> MapEdits.withShards(map, -1, nodes))
        .hasMessageContaining("at most 64");
    assertThatThrownBy(() -> MapEdits.withShards(map, 4, nodes.subList(0, 1)))
        .hasMessageContaining("2 nodes that are up. Start n1, n2");
    assertThatThrownBy(() -> MapEdits.withNode(map, spec(0, 3).toBuilder().setName("copy").build()))
        .hasMessageContaining("same address");
    assertThatThrownBy(() -> MapEdits.withNode(map, spec(5, 3).toBuilder().setName("N 5").build()))
        .hasMessageContaining("'N 5'");
    assertThatThrownBy(
            () -> MapEdits.withNode(map, spec(5, 3).toBuilder().setPeerPort(70_000).build()))
        .hasMessageContaining("ports");
    assertThatThrownBy(
            () -> MapEdits.found(Init.newBuilder().addNodes(spec(0, 1)).setReplicas(3).build()))
        .hasMessageContaining("3 replicas");
    assertThatThrownBy(
            () ->
                MapEdits.found(Init.newBuilder().addNodes(spec(0, 1)).addNodes(spec(0, 1)).build()))
        .hasMessageContaining("twice");
  }

  private List<Integer> shardsOn(String node) {
    return IntStream.range(0, Groups.shardCount(map))
        .filter(shard -> map.getGroupsOrThrow(shard).getVotersList().contains(node))
        .boxed()
        .toList();
  }

  private void create(int nodes, int zones, int shards) {
    map =
        MapEdits.found(
            Init.newBuilder()
                .addAllNodes(IntStream.range(0, nodes).mapToObj(i -> spec(i, zones)).toList())
                .setShards(shards)
                .build());
    converge();
  }

  /** Plans until nothing changes, as if every move ended at once. */
  private void converge() {
    for (int round = 0; round < 1_000; round++) {
      ClusterMap next = next(reports(true));
      if (next.equals(map)) {
        return;
      }
      map = next;
      moves += (int) map.getGroupsMap().values().stream().filter(Groups::isMoving).count();
    }
    throw new AssertionError("the planner never stops");
  }

  private ClusterMap next(NodeReports reports) {
    ClusterMap next = Planner.next(map, reports, node -> down.getOrDefault(node, Duration.ZERO));
    return next.equals(map) ? map : next.toBuilder().setVersion(map.getVersion() + 1).build();
  }

  private NodeReports reports(boolean movesEnd) {
    NodeReports reports = new NodeReports();
    for (String node : Groups.nodeNames(map)) {
      NodeReport.Builder report = NodeReport.newBuilder().setSpareMib(spareMib);
      map.getGroupsMap()
          .forEach(
              (group, placement) -> {
                String leader =
                    placement.getVotersList().stream()
                        .filter(voter -> !down.containsKey(voter))
                        .findFirst()
                        .orElseThrow();
                if (Groups.hosts(placement).contains(node)) {
                  report.putReplicas(
                      group,
                      ReplicaReport.newBuilder()
                          .setStatus(
                              ReplicaStatus.newBuilder()
                                  .setNode(node)
                                  .setState(
                                      node.equals(leader)
                                          ? ReplicaStatus.State.LEADER
                                          : ReplicaStatus.State.FOLLOWER))
                          .setCopyMib(100)
                          .setBytesASecond(bytesASecond.getOrDefault(group, 0L))
                          .setArrival(
                              Arrival.newBuilder()
                                  .setPlacementVersion(movesEnd ? placement.getVersion() : 0))
                          .build());
                }
              });
      if (!down.containsKey(node)) {
        report.setNeighbourMicros(1000 * neighbourMillis.getOrDefault(zoneOf(node), 0));
        reports.put(node, report.build());
      }
    }
    return reports;
  }

  private String zoneOf(String node) {
    return Groups.node(map, node).orElseThrow().getSpec().getZone();
  }

  private void assertEven(int zonesAShard) {
    Multiset<String> replicas = HashMultiset.create();
    Multiset<String> leaders = HashMultiset.create();
    for (int shard = 0; shard < Groups.shardCount(map); shard++) {
      Placement placement = map.getGroupsOrThrow(shard);
      replicas.addAll(placement.getVotersList());
      leaders.add(placement.getLeader());
      assertThat(placement.getVotersList()).contains(placement.getLeader());
      assertThat(placement.getVotersList().stream().map(this::zoneOf).distinct())
          .hasSize(zonesAShard);
    }
    for (Multiset<String> counts : List.of(replicas, leaders)) {
      var spread = Groups.nodeNames(map).stream().mapToInt(counts::count).summaryStatistics();
      assertThat(spread.getMax() - spread.getMin()).as(counts.toString()).isLessThanOrEqualTo(1);
    }
  }

  private static NodeSpec withJob(int number, NodeSpec.Job job) {
    return spec(number, 3).toBuilder().setJob(job).build();
  }

  private static NodeSpec spec(int number, int zones) {
    return NodeSpec.newBuilder()
        .setName("n" + number)
        .setHost("n" + number + ".example")
        .setPeerPort(7000)
        .setDevicePort(7001)
        .setZone("zone" + number % zones)
        .build();
  }
}
