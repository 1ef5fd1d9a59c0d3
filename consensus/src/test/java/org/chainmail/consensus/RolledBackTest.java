package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.ReplicaStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What restarted replicas make of the positions that were lodged outside. */
class RolledBackTest {
  private static final Position FAR = Positions.of(1_000, 1_000_000);
  private static final Duration LONGER_THAN_A_FOLLOWER_WAITS = Duration.ofSeconds(7);

  private final TestWitness witness = new TestWitness();
  private TestCluster cluster;

  @BeforeEach
  void create(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 0).create(3, 1);
    cluster.commit(0, "admit");
    cluster.nodes.forEach(node -> node.outside = witness.of(node.name(), OutsideRecord.NONE));
    cluster.crashAtOnce(cluster.nodes);
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void oldCopiesOfEveryDiskWaitForTheRecordAndThenClose() throws IOException {
    Map<TestNode, Path> images = imagesOf(cluster.nodes);
    cluster.nodes.forEach(TestNode::start);
    cluster.commit(0, "stop dose");
    await().until(() -> !witness.lodgedFor(0).isEmpty());
    cluster.crashAtOnce(cluster.nodes);
    assertThat(closedAfterStart()).containsExactly(false);

    rollBack(images);
    witness.answers = false;
    cluster.nodes.forEach(TestNode::start);
    await()
        .during(Duration.ofSeconds(1))
        .until(
            () ->
                cluster.nodes.stream()
                    .allMatch(node -> node.state(0) == ReplicaStatus.State.UNCONFIRMED));
    witness.answers = true;
    assertThat(closed()).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "old", "empty"})
  void anOperatorsWordLetsTwoGoOnWithoutAZoneUnlessADiskIsKnownToHaveGoneBack(String disks)
      throws IOException {
    List<TestNode> rest = cluster.nodes.subList(0, 2);
    Map<TestNode, Path> images = imagesOf(rest);
    closedAfterStart();
    ClusterCommand.Builder vouch = ClusterCommand.newBuilder().setVouch(true);
    assertThat(cluster.anyUp().command(vouch).getError()).contains("nothing is waiting");
    cluster.commit(0, "give dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "give dose"));
    cluster.crashAtOnce(cluster.nodes);
    switch (disks) {
      case "old" -> rollBack(images);
      case "empty" -> rest.getFirst().wipe();
      default -> {}
    }
    witness.oneIsSilent = true;
    rest.forEach(TestNode::start);
    await()
        .until(
            () -> rest.stream().allMatch(it -> it.status().getAwaitedList().equals(List.of("n3"))));

    cluster.run(vouch);

    if (disks.equals("current")) {
      cluster.commit(0, "stop dose");
    } else {
      await()
          .during(Duration.ofSeconds(2))
          .until(
              () -> rest.stream().allMatch(it -> it.state(0) == ReplicaStatus.State.UNCONFIRMED));
    }
    witness.oneIsSilent = false;
    cluster.nodes.getLast().start();
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "give dose"));
    assertThat(closed()).containsExactly(false);
  }

  @Test
  void oldCopiesOfAMajorityCloseTheShardThoughALaggingReplicaNeverStopped() throws IOException {
    TestNode lagging = cluster.nodes.getLast();
    Map<TestNode, Path> images = imagesOf(cluster.without(lagging));
    closedAfterStart();
    cluster.isolate(lagging);
    cluster.commit(0, "stop dose", cluster.without(lagging));
    long lacked =
        images.keySet().stream()
            .mapToLong(node -> node.machines.get(0).appliedPosition())
            .max()
            .orElseThrow();
    await().until(() -> furthest().getIndex() >= lacked);

    rollBack(images);
    cluster.heal();
    images.keySet().forEach(TestNode::start);

    assertThat(closed()).containsExactly(true);
  }

  @Test
  void anOldCopyThatIsCatchingUpAsksTheRecordBeforeItSettlesForLess() throws IOException {
    TestNode holder = cluster.nodes.get(0);
    TestNode old = cluster.nodes.get(1);
    TestNode lagging = cluster.nodes.get(2);
    Map<TestNode, Path> image = imagesOf(List.of(old));
    closedAfterStart();
    cluster.isolate(lagging);
    cluster.commit(0, "stop dose", List.of(holder, old));
    long lacked =
        Math.max(holder.machines.get(0).appliedPosition(), old.machines.get(0).appliedPosition());
    await().until(() -> furthest().getIndex() >= lacked);
    holder.crash();
    rollBack(image);

    // The holder cannot be confirmed, so it shows its log and sends none of it.
    cluster.mend(old, lagging);
    holder.start();
    old.start();
    await().until(() -> old.state(0) == ReplicaStatus.State.CATCHING_UP);
    holder.crash();
    holder.wipe();
    witness.unheard = holder.name();
    cluster.heal();
    holder.start();

    assertThat(cluster.leader(0).machines.get(0).replica().mayHaveLostData()).isTrue();
  }

  @Test
  void aShardIsAddedThoughItsFirstVoterAloneHasYetToHearTheWitnesses() throws IOException {
    closedAfterStart();
    witness.unheard = "n1";
    for (int shard = 1; shard <= 3; shard++) {
      cluster.run(ClusterCommand.newBuilder().setGrowToShards(shard + 1));

      cluster.commit(shard, "admit");
      cluster.awaitSettled();
    }
  }

  @Test
  void oldCopiesFromJustBeforeAMoveAreExposedByTheLeaderThatMadeIt() throws IOException {
    closedAfterStart();
    cluster.commit(0, "confirmed");
    long before = furthest().getIndex();
    TestNode leaving = cluster.without(cluster.leader(0)).getFirst();
    List<String> hosts = cluster.nodes.stream().map(TestNode::name).toList();
    TestNode spare = cluster.newNode();
    spare.start();
    cluster.run(ClusterCommand.newBuilder().setAddNode(spare.spec));
    cluster.run(ClusterCommand.newBuilder().setDrainNode(leaving.name()));
    await().until(() -> !cluster.hostsOf(0, cluster.awaitSettled()).contains(leaving));

    // Whatever the newcomer says as leader will not count with copies that never heard of it.
    assertThat(hosts.stream().map(witness.lodgedFor(0)::get).filter(Objects::nonNull))
        .anyMatch(word -> word.getIndex() > before);
  }

  @Test
  void theRecordHasACommandBeforeItsLeaderActsOnIt() {
    Queue<Position> known = new ConcurrentLinkedQueue<>();
    closedAfterStart();
    ListMachine leader =
        await()
            .until(
                () -> {
                  ListMachine machine = cluster.leader(0).machines.get(0);
                  known.clear();
                  machine.beforeApplying = () -> known.add(furthest());
                  return machine
                      .propose("stop dose")
                      .handle((_, e) -> e == null ? machine : null)
                      .join();
                },
                Objects::nonNull);
    assertThat(List.copyOf(known).getLast().getIndex())
        .isGreaterThanOrEqualTo(leader.appliedPosition());
  }

  /** As when every process is resumed from a snapshot, and then hears from a witness again. */
  @Test
  void replicasThatNeverRestartedCloseOnceTheRecordShowsThemAllBehind() {
    assertThat(closedAfterStart()).containsExactly(false);
    Position reached = furthest();
    witness.lodge(0, "n1", Positions.of(reached.getTerm(), reached.getIndex() + 1_000));

    await().until(() -> closed().equals(List.of(true)));
  }

  @Test
  void oldCopiesFromBeforeTheShardClosedDoNotOpenItAgain() throws IOException {
    closedAfterStart();
    cluster.crashAtOnce(cluster.nodes);
    Map<TestNode, Path> images = imagesOf(cluster.nodes);
    for (TestNode node : cluster.nodes.subList(0, 2)) {
      node.wipe();
    }
    assertThat(closedAfterStart()).containsExactly(true);

    rollBack(images);
    assertThat(closedAfterStart()).containsExactly(true);
  }

  @Test
  void oneReplicaThatLagsBehindTheRecordClosesNothing() {
    closedAfterStart();
    TestNode lagging = cluster.nodes.getLast();
    cluster.isolate(lagging);
    cluster.commit(0, "stop dose", cluster.without(lagging));
    cluster.heal();

    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "stop dose"));
    assertThat(closed()).containsExactly(false);
  }

  @Test
  void oneReplicaThatRestartsBesideOthersWaitsForNoRecord() {
    assertThat(closedAfterStart()).containsExactly(false);
    witness.answers = false;
    cluster.nodes.getFirst().crash();
    cluster.nodes.getFirst().start();
    assertThat(closed()).containsExactly(false);
  }

  @Test
  void norDoesOneThatRestartsBesideADeadReplicaWhichItShuns() {
    closedAfterStart();
    TestNode restarted = cluster.nodes.get(0);
    Path holder = cluster.nodes.get(1).data.resolve("shard-0");
    cluster.nodes.get(2).crash();
    await().until(() -> ReplicaStore.readState(holder).containsPledges(restarted.name()));
    witness.answers = false;
    restarted.crash();
    restarted.start();
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes.subList(0, 2), List.of("admit", "stop dose"));
  }

  @ParameterizedTest(name = "the lagging replica restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aPledgeOnOneOldDiskClosesNothingWhileTheIntactReplicaIsSilent(boolean restarts)
      throws IOException {
    TestNode intact = silentBesideAStalePledge(restarts);

    intact.start();

    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "stop dose"));
    assertThat(closed()).containsExactly(false);
  }

  @Test
  void thatShardClosesOnceTheSilentReplicaIsGivenUp() throws IOException {
    TestNode intact = silentBesideAStalePledge(true);

    await()
        .untilAsserted(
            () -> cluster.run(ClusterCommand.newBuilder().setAbandonNode(intact.name())));

    assertThat(cluster.leader(0).machines.get(0).replica().mayHaveLostData()).isTrue();
  }

  @Test
  void norDoesAPledgeThatStandsIfItsHolderWentOnWithTheSilentReplica() throws IOException {
    closedAfterStart();
    TestNode intact = cluster.leader(0);
    TestNode lagging = cluster.without(intact).getFirst();
    TestNode old = cluster.without(intact).getLast();
    cluster.cut(intact, lagging);
    cluster.cut(lagging, intact);
    await().until(() -> old.storedState(0).containsPledges(lagging.name()));
    lagging.crash();
    await().until(() -> intact.storedState(0).containsPledges(old.name()));
    old.crash();
    Map<TestNode, Path> image = imagesOf(List.of(old));
    old.start();
    commitAndLodge("stop dose", old, intact);

    intact.crash();
    rollBack(image);
    cluster.heal();
    List.of(lagging, old).forEach(TestNode::start);
    await()
        .during(LONGER_THAN_A_FOLLOWER_WAITS)
        .until(() -> old.state(0) == ReplicaStatus.State.UNCONFIRMED);
    intact.start();

    assertThat(closed()).containsExactly(false);
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "stop dose"));
  }

  private void commitAndLodge(String command, TestNode one, TestNode other) {
    cluster.commit(0, command, List.of(one, other));
    long committed =
        Math.max(one.machines.get(0).appliedPosition(), other.machines.get(0).appliedPosition());
    await().until(() -> furthest().getIndex() >= committed);
  }

  private TestNode silentBesideAStalePledge(boolean laggingRestarts) throws IOException {
    TestNode lagging = cluster.nodes.get(0);
    TestNode old = cluster.nodes.get(1);
    TestNode intact = cluster.nodes.get(2);
    closedAfterStart();
    intact.crash();
    await().until(() -> old.storedState(0).containsPledges(lagging.name()));
    old.crash();
    Map<TestNode, Path> image = imagesOf(List.of(old));
    List.of(old, intact).forEach(TestNode::start);
    cluster.awaitSettled();
    await()
        .until(
            () -> cluster.nodes.stream().allMatch(it -> it.storedState(0).getShunnedCount() == 0));
    cluster.isolate(lagging);
    commitAndLodge("stop dose", old, intact);

    intact.crash();
    rollBack(image);
    if (laggingRestarts) {
      lagging.crash();
      lagging.start();
    }
    cluster.heal();
    old.start();
    await().until(() -> old.status().getAwaitedList().equals(List.of(intact.name())));
    await()
        .during(LONGER_THAN_A_FOLLOWER_WAITS)
        .until(() -> old.state(0) == ReplicaStatus.State.UNCONFIRMED);
    return intact;
  }

  @Test
  void oldCopiesAreExposedByALaterHostThatTheyNeverKnew() {
    witness.lodge(0, "newcomer", aheadOfTheDisks());

    assertThat(closedAfterStart()).containsExactly(true);
  }

  @Test
  void soAreReplicasThatNeverRestarted() {
    Position ahead = aheadOfTheDisks();
    assertThat(closedAfterStart()).containsExactly(false);

    witness.lodge(0, "newcomer", ahead);

    await().until(() -> closed().equals(List.of(true)));
  }

  private Position aheadOfTheDisks() {
    closedAfterStart();
    cluster.crashAtOnce(cluster.nodes);
    return Positions.of(furthest().getTerm() + 100, furthest().getIndex() + 1_000);
  }

  @Test
  void aReplicaThatRestartsBesideOthersWhichReachNoWitnessWaitsForTheRecord() {
    closedAfterStart();
    TestNode restarted = cluster.nodes.getFirst();
    restarted.crash();
    witness.answers = false;
    witness.cutOff = Set.of("n2", "n3");
    await().until(() -> cluster.anyUp().status().getShards(0).getUnwitnessed());

    restarted.start();

    await().until(() -> !restarted.status().getWaitsFor().isEmpty());
    assertThat(restarted.state(0)).isEqualTo(ReplicaStatus.State.UNCONFIRMED);
    witness.cutOff = Set.of();
    assertThat(closed()).containsExactly(false);
  }

  @Test
  void anyNodesWordClosesAShardThatIsMadeAgain() {
    witness.lodge(1, "gateway", FAR);
    assertThat(closedAfterStart()).containsExactly(false);

    cluster.run(ClusterCommand.newBuilder().setGrowToShards(3));
    await().until(() -> cluster.anyUp().status().getShardsCount() == 3);
    assertThat(closed()).containsExactly(false, true, false);
  }

  @Test
  void aShardOfAnEarlierClusterClosesOnlyAsItIsMadeAgain() {
    witness.earlierShards = 2;
    assertThat(closedAfterStart()).containsExactly(false);

    cluster.run(ClusterCommand.newBuilder().setGrowToShards(3));
    await().until(() -> cluster.anyUp().status().getShardsCount() == 3);
    assertThat(closed()).containsExactly(false, true, false);
  }

  private static Map<TestNode, Path> imagesOf(List<TestNode> stopped) throws IOException {
    Map<TestNode, Path> images = new HashMap<>();
    for (TestNode node : stopped) {
      images.put(node, node.copyDisk());
    }
    return images;
  }

  private void rollBack(Map<TestNode, Path> images) throws IOException {
    cluster.crashAtOnce(images.keySet());
    for (Map.Entry<TestNode, Path> image : images.entrySet()) {
      image.getKey().restoreDisk(image.getValue());
    }
  }

  private Position furthest() {
    return witness.lodgedFor(0).values().stream().reduce(Positions.START, Positions::max);
  }

  private List<Boolean> closedAfterStart() {
    cluster.nodes.forEach(TestNode::start);
    return closed();
  }

  private List<Boolean> closed() {
    return cluster.awaitSettled().getShardsList().stream()
        .map(ShardStatus::getMayHaveLostData)
        .toList();
  }
}
