package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.HeldPledge;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.Positions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks in the cases that three replicas cannot show. */
class FiveReplicasRollbackTest {
  private static final Duration LONGER_THAN_A_FOLLOWER_WAITS = Duration.ofSeconds(7);

  private final TestWitness witness = new TestWitness();
  private TestCluster cluster;

  @BeforeEach
  void create(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 0).create(5, Init.newBuilder().setShards(1).setReplicas(5));
    TestNode preferred = cluster.leader(0);
    cluster.nodes.forEach(node -> node.outside = witness.of(node.name(), OutsideRecord.NONE));
    cluster.crashAtOnce(cluster.nodes);
    cluster.nodes.forEach(TestNode::start);
    await().until(() -> cluster.leader(0).equals(preferred));
    cluster.commit(0, "admit");
    cluster.awaitSettled();
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @ParameterizedTest(name = "those that lag are only cut off: {0}")
  @ValueSource(booleans = {false, true})
  void pledgesThatWereTakenBackWhileTheirHolderWasDownCloseNothing(boolean runOn)
      throws IOException {
    List<TestNode> intact = cluster.nodes.subList(0, 2);
    List<TestNode> rest = cluster.nodes.subList(2, 5);
    TestNode holder = rest.get(0);
    TestNode lagging = rest.get(1);
    TestNode old = rest.get(2);
    intact.forEach(cluster::isolate);
    await().until(() -> rest.stream().allMatch(it -> holdsPledgesToShunTwo(it, rest)));
    Path copy = copyAsItRuns(old);
    Consumer<TestNode> takeAway = runOn ? cluster::isolate : TestNode::crash;
    takeAway.accept(holder);
    for (TestNode one : intact) {
      cluster.without(holder, one).forEach(other -> cluster.mend(one, other));
    }
    await().until(() -> !shunsAnyOf(lagging, intact) && !shunsAnyOf(old, intact));
    cluster.commit(0, "obs done", cluster.without(holder));
    takeAway.accept(lagging);
    List<TestNode> majority = cluster.without(holder, lagging);
    cluster.commit(0, "stop dose", majority);
    long saved =
        majority.stream().mapToLong(it -> it.machines.get(0).appliedPosition()).max().orElseThrow();
    await().until(() -> furthest().getIndex() >= saved);

    cluster.crashAtOnce(majority);
    old.restoreDisk(copy);
    cluster.heal();
    (runOn ? List.of(old) : rest).forEach(TestNode::start);
    await()
        .during(LONGER_THAN_A_FOLLOWER_WAITS)
        .until(() -> old.state(0) == ReplicaStatus.State.UNCONFIRMED);
    intact.forEach(TestNode::start);

    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs done", "stop dose"));
  }

  /** A file may be replaced meanwhile. */
  private static Path copyAsItRuns(TestNode node) {
    return await().ignoreExceptions().until(node::copyDisk, Files::exists);
  }

  private static boolean shunsAnyOf(TestNode node, List<TestNode> others) {
    return others.stream().anyMatch(it -> node.storedState(0).getShunnedList().contains(it.name()));
  }

  private static boolean holdsPledgesToShunTwo(TestNode holder, List<TestNode> makers) {
    Map<String, HeldPledge> held = holder.storedState(0).getPledgesMap();
    return makers.stream()
        .filter(maker -> !maker.equals(holder))
        .map(maker -> held.getOrDefault(maker.name(), HeldPledge.getDefaultInstance()))
        .allMatch(pledge -> pledge.getShunnedCount() == 2);
  }

  @Test
  void twoSurvivorsCutNothingOnTheWordOfCopiesThatLackTheLastTerm() throws IOException {
    TestNode leader = cluster.leader(0);
    List<TestNode> survivors = cluster.without(leader).subList(0, 2);
    List<TestNode> lost = cluster.without(survivors.getFirst(), survivors.getLast());
    long receipted = leader.machines.get(0).appliedPosition();
    witness.answer = new CompletableFuture<>();
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    // The leader last, or a survivor could be elected, and wait for ever for the witness's answer.
    lost.stream().filter(it -> !it.equals(leader)).forEach(TestNode::crash);
    leader.crash();
    Map<TestNode, Path> copies = new HashMap<>();
    for (TestNode node : lost) {
      copies.put(node, node.copyDisk());
    }
    long termOfCopies = furthest().getTerm();
    witness.cutOff = survivors.stream().map(TestNode::name).collect(Collectors.toSet());
    lost.forEach(TestNode::start);
    await()
        .until(
            () ->
                furthest().getTerm() > termOfCopies
                    && survivors.stream().allMatch(it -> appliedOn(it) > receipted + 1));
    survivors.forEach(cluster::isolate);
    witness.answer.complete(true);
    await().until(() -> cluster.findLeader(0, lost).isPresent()); // It shows the order as saved.
    cluster.crashAtOnce(lost);
    witness.lodge(0, "n9", Positions.of(furthest().getTerm() + 1000, furthest().getIndex() + 1000));

    for (TestNode old : lost) {
      old.restoreDisk(copies.get(old));
      Disk.write(
          old.data.resolve("shard-0/state"),
          old.storedState(0).toBuilder().setReceiptsEndedAt(receipted).build());
    }
    witness.cutOff = Set.of();
    cluster.heal();
    lost.forEach(TestNode::start);

    await().until(() -> survivors.getFirst().status().getShards(0).getMayHaveLostData());
    assertThat(cluster.leader(0).commands(0)).contains("stop dose");
  }

  private static long appliedOn(TestNode node) {
    long reported =
        node.status().getShards(0).getReplicasList().stream()
            .filter(replica -> replica.getNode().equals(node.name()))
            .mapToLong(ReplicaStatus::getAppliedPosition)
            .sum();
    return Math.max(reported, node.machines.get(0).appliedPosition());
  }

  private Position furthest() {
    return witness.lodgedFor(0).values().stream().reduce(Positions.START, Positions::max);
  }
}
