package org.chainmail.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.consensus.storage.SetAsideReplica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which history a shard serves once a majority of its disks have been lost. */
class ClosedShardTest {
  private static final long SMALL_LOG = 8 << 10;

  @TempDir Path folder;
  private final TestWitness witness = new TestWitness();
  private volatile boolean resumed;

  private final OutsideRecord outside =
      new OutsideRecord() {
        @Override
        public CompletableFuture<Boolean> lodge(
            ByteString cluster, Map<Integer, Position> words, Panel panel) {
          return CompletableFuture.completedFuture(true);
        }

        @Override
        public Optional<Map<String, Position>> lodged(ByteString cluster, int shard, Panel panel) {
          return Optional.of(Map.of());
        }

        @Override
        public OptionalInt successorOf(int shard) {
          return resumed ? OptionalInt.of(1) : OptionalInt.empty();
        }
      };

  @Test
  void whatACutOffLeaderCouldNotCommitIsNeverServed() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "admit");
      TestNode survivor = cluster.leader(0);
      cluster.isolate(survivor);
      var _ = survivor.machines.get(0).propose("give dose");
      cluster.commit(0, "stop dose", cluster.without(survivor));
      await().until(() -> !survivor.machines.get(0).leads());
      for (TestNode lost : cluster.without(survivor)) {
        lost.crash();
        lost.wipe();
      }
      cluster.heal();
      cluster.without(survivor).forEach(TestNode::start);

      cluster.commit(0, "handed back");
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "handed back"));
      assertThat(survivor.commands(0)).doesNotContain("give dose");
    }
  }

  @Test
  void norIsWhatALeaderHadNotCommittedWhenItCrashed() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "admit");
      TestNode survivor = cluster.leader(0);
      ListMachine machine = survivor.machines.get(0);
      machine.saveSnapshot(folder.resolve("only to sync the machine"));
      cluster.isolate(survivor);
      var _ = machine.propose("give dose");
      await().until(() -> !machine.leads());
      cluster.commit(0, "stop dose", cluster.without(survivor));
      cluster.crashAtOnce(cluster.nodes);
      // As if it had died before it saw its term end.
      Path shard = survivor.data.resolve("shard-0");
      Disk.write(
          shard.resolve("state"),
          ReplicaStore.readState(shard).toBuilder().clearInDoubtAfter().build());
      for (TestNode lost : cluster.without(survivor)) {
        lost.wipe();
      }
      cluster.heal();
      cluster.nodes.forEach(TestNode::start);

      cluster.commit(0, "handed back");
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "handed back"));
      assertThat(survivor.commands(0)).doesNotContain("give dose");
    }
  }

  @Test
  void aCrashedLeaderCutsNothingThatAWitnessWhichIsLateKnowsOf() throws IOException {
    try (TestCluster cluster = withWitness()) {
      TestNode survivor = cluster.leader(0);
      syncAndThenCommit(cluster, survivor);
      survivor.crash();
      cluster.crashAtOnce(cluster.nodes);
      for (TestNode lost : cluster.without(survivor)) {
        lost.wipe();
      }
      witness.unheard = survivor.name();
      cluster.nodes.forEach(TestNode::start);
      await()
          .until(
              () ->
                  !survivor.status().getWaitsFor().isEmpty()
                      || ReplicaStore.readState(survivor.data.resolve("shard-0"))
                          .getMayHaveLostData());

      witness.unheard = "";
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "stop dose"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLatecomerLosesNothingThatItsMachineHadYetToSync(boolean afterResume) throws IOException {
    try (TestCluster cluster = withWitness()) {
      TestNode late = cluster.nodes.getLast();
      cluster.without(late).forEach(this::backUp);
      syncAndThenCommit(cluster, late);
      cluster.crashAtOnce(cluster.nodes);
      for (TestNode node : cluster.without(late)) {
        restore(node);
        node.start();
      }
      commitWithoutN3(cluster, "handed back");

      resumed = afterResume;
      late.start();
      cluster.awaitAgreement(0, cluster.nodes, List.of(afterResume ? "handed back" : "stop dose"));
      if (afterResume) {
        assertThat(givenBackBy(late)).contains("stop dose");
      }
    }
  }

  private static List<String> givenBackBy(TestNode node) throws IOException {
    List<String> givenBack = new ArrayList<>();
    new SetAsideReplica(node.data.resolve("shard-0.damaged"))
        .replay(1, (_, command) -> givenBack.add(UTF_8.decode(command).toString()));
    return givenBack;
  }

  private TestCluster withWitness() throws IOException {
    TestCluster cluster = new TestCluster(folder, 0).create(3, 1);
    cluster.crashAtOnce(cluster.nodes);
    cluster.nodes.forEach(node -> node.outside = witness.of(node.name(), outside));
    cluster.nodes.forEach(TestNode::start);
    cluster.awaitSettled();
    return cluster;
  }

  private void syncAndThenCommit(TestCluster cluster, TestNode node) throws IOException {
    cluster.commit(0, "admit");
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit"));
    node.machines.get(0).saveSnapshot(folder.resolve("only to sync the machine"));
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupsThatAreGivenOneAtATimeToAnEmptyShardAreKept(boolean restoredBefore)
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(4, 1)) {
      List<TestNode> stores = cluster.hostsOf(0, cluster.awaitSettled());
      cluster.commit(0, "stop dose");
      if (restoredBefore) {
        resumed = true;
        cluster.crashAtOnce(stores);
        for (TestNode store : stores) {
          store.outside = outside;
          Path shard = store.data.resolve("shard-0");
          Disk.write(
              shard.resolve("state"),
              ReplicaStore.readState(shard).toBuilder().setRefilling(true).build());
        }
        stores.forEach(TestNode::start);
        assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
      }
      stores.forEach(this::backUp);
      long term = termOf(cluster);
      for (TestNode store : stores) {
        store.crash();
        store.wipe();
      }
      stores.forEach(TestNode::start);
      while (termOf(cluster) <= term) {
        TestNode leader = cluster.leader(0);
        leader.stop();
        leader.start();
      }

      for (TestNode store : stores) {
        restore(store);
        store.start();
        cluster.awaitSettled();
        cluster.awaitAgreement(0, stores, List.of("stop dose"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbandonedNodeThatReturnsIsFollowedUnlessTheShardWasResumed(boolean afterResume)
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      TestNode late = cluster.nodes.getLast();
      cluster.commit(0, "admit");
      cluster.without(late).forEach(this::backUp);
      cluster.commit(0, "stop dose");
      await()
          .until(
              () -> {
                cluster.commit(0, "x".repeat(1_000));
                return !Files.exists(late.data.resolve("shard-0/log/%020d.log".formatted(1)));
              });
      cluster.crashAtOnce(cluster.nodes);
      cluster.nodes.forEach(node -> node.outside = outside);
      for (TestNode node : cluster.without(late)) {
        restore(node);
        node.start();
      }
      commitWithoutN3(cluster, "handed back");

      resumed = afterResume;
      late.start();
      cluster.awaitAgreement(
          0, cluster.nodes, List.of("admit", afterResume ? "handed back" : "stop dose"));
      cluster.awaitSettled();
      assertThat(Files.exists(late.data.resolve("shard-0.damaged"))).isEqualTo(afterResume);
    }
  }

  @Test
  void oneThatWasDrainedMeanwhileKeepsWhatOnlyItHolds() throws IOException {
    try (TestCluster cluster = withWitness()) {
      TestNode late = cluster.nodes.getLast();
      cluster.without(late).forEach(this::backUp);
      syncAndThenCommit(cluster, late);
      cluster.crashAtOnce(cluster.nodes);
      for (TestNode node : cluster.without(late)) {
        restore(node);
        node.start();
      }
      commitWithoutN3(cluster, "handed back");
      TestNode spare = cluster.newNode();
      spare.start();
      for (var command :
          List.of(
              ClusterCommand.newBuilder().setAddNode(spare.spec),
              ClusterCommand.newBuilder().setDrainNode(late.name()))) {
        await().untilAsserted(() -> cluster.run(command));
      }
      await().until(() -> cluster.anyUp().status().getNodesCount() == 3);

      late.start();
      await().until(() -> !Files.exists(late.data.resolve("shard-0")));
      late.crash();

      assertThat(late.data.resolve("shard-0.damaged")).exists();
      assertThat(givenBackBy(late)).contains("stop dose");
    }
  }

  @Test
  void aReplicaOfAnEarlierClosingDoesNotOverruleALaterOne() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode late = cluster.nodes.getLast();
      cluster.commit(0, "admit");
      cluster.nodes.forEach(this::backUp);
      resumed = true;
      for (TestNode node : cluster.nodes) {
        node.outside = outside;
        restore(node);
      }
      cluster.nodes.forEach(TestNode::start);
      for (int election = 0; election < 6; election++) {
        cluster.awaitSettled();
        TestNode leader = cluster.leader(0);
        leader.stop();
        leader.start();
      }
      cluster.commit(0, "first");
      cluster.awaitAgreement(0, cluster.nodes, List.of("first"));
      cluster.crashAtOnce(cluster.nodes);
      for (TestNode node : cluster.without(late)) {
        restore(node);
        node.start();
      }
      commitWithoutN3(cluster, "second");

      late.start();
      cluster.awaitSettled();
      cluster.commit(0, "third");
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "second", "third"));
    }
  }

  @Test
  void norDoesOneThatWasOnlyCutOffKeepWhatItAppliedThen() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode late = cluster.nodes.getLast();
      cluster.commit(0, "admit");
      cluster.nodes.forEach(this::backUp);
      resumed = true;
      for (TestNode node : cluster.nodes) {
        node.outside = outside;
        restore(node);
      }
      cluster.nodes.forEach(TestNode::start);
      cluster.commit(0, "first");
      cluster.awaitAgreement(0, cluster.nodes, List.of("first"));
      cluster.isolate(late);
      for (TestNode node : cluster.without(late)) {
        restore(node);
      }
      cluster.without(late).forEach(TestNode::start);
      await().until(() -> !late.machines.get(0).leads());
      // More than the latecomer has applied, so that one request both contradicts and extends it.
      List<String> second = IntStream.range(0, 20).mapToObj(i -> "second " + i).toList();
      second.forEach(command -> commitWithoutN3(cluster, command));

      cluster.heal();
      cluster.awaitAgreement(0, cluster.nodes, second);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void backupsFromBeforeMovesAreServedByTheNodesOfTheNewerMap(int moves) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(6, 1)) {
      cluster.commit(0, "stop dose");
      cluster.nodes.forEach(this::backUp);
      List<TestNode> first = cluster.hostsOf(0, cluster.awaitSettled());
      TestNode staying = first.getLast();
      for (TestNode leaving : first.subList(0, moves)) {
        int before = staying.status().getNodesCount();
        ClusterCommand.Builder drain = ClusterCommand.newBuilder().setDrainNode(leaving.name());
        await()
            .until(
                () -> {
                  var _ = staying.command(drain);
                  return staying.status().getNodesCount() < before;
                });
        leaving.crash();
      }
      List<TestNode> hosts = cluster.hostsOf(0, cluster.awaitSettled());
      for (TestNode host : hosts) {
        restore(host);
      }
      hosts.forEach(TestNode::start);

      cluster.awaitAgreement(0, hosts, List.of("stop dose"));
      cluster.awaitSettled();
    }
  }

  @Test
  void aLoneReplicaThatLostItsLogClosesAndStillAppliesWhatItCommits() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(1, 1)) {
      TestNode node = cluster.anyUp();
      for (String command : List.of("admit", "stop dose", "confirmed")) {
        cluster.commit(0, command);
      }
      node.machines.get(0).saveSnapshot(folder.resolve("only to sync the machine"));
      node.crash();
      Disk.delete(node.data.resolve("shard-0/log"));
      node.start();

      cluster.commit(0, "handed back");
      assertThat(node.commands(0)).containsSubsequence("admit", "confirmed", "handed back");
      assertThat(node.machines.get(0).replica().mayHaveLostData()).isTrue();
    }
  }

  private static void commitWithoutN3(TestCluster cluster, String command) {
    await()
        .until(
            () -> {
              var _ = cluster.anyUp().command(ClusterCommand.newBuilder().setAbandonNode("n3"));
              return cluster.tryCommit(0, command, cluster.nodes);
            });
  }

  private static long termOf(TestCluster cluster) {
    return cluster.awaitSettled().getShards(0).getReplicas(0).getTerm();
  }

  private void backUp(TestNode node) {
    String backup = folder.resolve("backup-" + node).toString();
    assertThat(node.command(ClusterCommand.newBuilder().setBackupTo(backup)).getError()).isEmpty();
  }

  private void restore(TestNode node) throws IOException {
    node.crash();
    node.restoreDisk(folder.resolve("backup-" + node));
  }
}
