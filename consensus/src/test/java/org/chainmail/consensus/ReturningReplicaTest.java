package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.ReplicaStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReturningReplicaTest {
  private static final long SMALL_LOG = 8 << 10;

  @TempDir Path folder;

  enum Loss {
    OLD_COPY,
    WIPED,
    HALF_REFILLED,
    DAMAGED
  }

  @ParameterizedTest
  @EnumSource
  void replicasThatLackASavedCommandSaveNothingUntilItsHolderReturns(Loss loss) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "admit");
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit"));
      TestNode a = cluster.leader(0);
      TestNode b = cluster.without(a).get(0);
      TestNode c = cluster.without(a).get(1);
      b.crash(); // A running node may replace a file in the middle of the copy.
      Path oldCopy = b.copyDisk();
      b.start();
      cluster.awaitSettled();

      cluster.isolate(c);
      cluster.commit(0, "stop dose", List.of(a, b));
      cluster.commit(0, "confirmed", List.of(a, b));
      b.crash();
      a.crash();
      lose(loss, b, oldCopy);
      cluster.heal();
      b.start();

      await()
          .until(
              () -> b.state(0) == ReplicaStatus.State.UNCONFIRMED && c.cluster.leaderOf(0) == null);
      await()
          .during(Duration.ofMillis(1_500))
          .until(() -> cluster.findLeader(0, cluster.nodes).isEmpty());

      a.start();
      cluster.commit(0, "give dose");
      cluster.awaitAgreement(
          0, cluster.nodes, List.of("admit", "stop dose", "confirmed", "give dose"));
      assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    }
  }

  private static void lose(Loss loss, TestNode node, Path oldCopy) throws IOException {
    Path shard = node.data.resolve("shard-0");
    switch (loss) {
      case OLD_COPY -> node.restoreDisk(oldCopy);
      case WIPED -> node.wipe();
      case HALF_REFILLED -> {
        node.restoreDisk(oldCopy);
        Disk.write(
            shard.resolve("state"),
            ReplicaStore.readState(shard).toBuilder().setRefilling(true).build());
      }
      case DAMAGED -> Faults.flipBitIn(Disk.list(shard.resolve("log")).getLast(), "stop dose");
    }
  }

  @Test
  void wipedReplicaIsRefilledFromASnapshotWhileCommandsCommit() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      List<String> commands = fillUntilCompacted(cluster);
      TestNode wiped = cluster.without(cluster.leader(0)).getFirst();
      wiped.crash();
      wiped.wipe();
      wiped.start();
      cluster.commit(0, "meanwhile");

      cluster.awaitAgreement(0, cluster.nodes, commands);
      assertThat(wiped.count("chainmail.snapshots.fetched")).isPositive();
      cluster.crashAtOnce(cluster.nodes);
      cluster.nodes.forEach(TestNode::start);
      cluster.awaitAgreement(0, cluster.nodes, commands);
    }
  }

  @Test
  void replicaWithNoRoomForASecondCopyDropsItsOwnOnlyOnceTheOthersAreAMajority()
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      TestNode away = cluster.without(cluster.leader(0)).getFirst();
      cluster.commit(0, "admit");
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit"));
      Path oldFile = Files.createFile(away.data.resolve("shard-0/stands for its old copy"));
      away.freeBytes = () -> Files.exists(oldFile) ? 1_000 : Long.MAX_VALUE;
      cluster.isolate(away);
      List<String> commands = fillUntilCompacted(cluster, cluster.without(away));
      TestNode leader = cluster.leader(0);
      TestNode third = cluster.without(away, leader).getFirst();

      cluster.mend(away, leader);
      await().during(Duration.ofSeconds(3)).until(() -> Files.exists(oldFile));
      assertThat(away.count("chainmail.snapshots.fetched")).isZero();

      cluster.mend(away, third);
      cluster.awaitAgreement(0, cluster.nodes, commands);
      assertThat(oldFile).doesNotExist();
    }
  }

  @Test
  void snapshotThatIsOfferedAgainWhileItLoadsDoesNotStopTheNode() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      TestNode lagging = cluster.without(cluster.leader(0)).getFirst();
      cluster.isolate(lagging);
      List<String> commands = fillUntilCompacted(cluster, cluster.without(lagging));
      CompletableFuture<Void> loading = new CompletableFuture<>();
      CompletableFuture<Void> loaded = new CompletableFuture<>();
      lagging.machines.get(0).beforeLoading =
          () -> {
            loading.complete(null);
            loaded.join();
          };
      try {
        cluster.heal();
        await().until(loading::isDone);
        TestNode leader = cluster.leader(0);
        lagging.heard.clear();
        cluster.isolate(lagging);
        await().until(() -> lagging.heard.contains("down " + leader));
        cluster.heal();
        await().until(() -> lagging.heard.contains("up " + leader));
        await().during(Duration.ofSeconds(1)).until(lagging.fatal::isEmpty);
      } finally {
        loaded.complete(null);
      }
      cluster.awaitAgreement(0, cluster.nodes, commands);
    }
  }

  @Test
  void leaderWhoseSnapshotIsDamagedStartsAfreshInsteadOfSpreadingIt() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      TestNode leader = cluster.leader(0);
      TestNode lagging = cluster.without(leader).getFirst();
      cluster.isolate(lagging);
      List<String> commands = fillUntilCompacted(cluster, cluster.without(lagging));
      TestNode sender = cluster.leader(0);
      Path snapshots = sender.data.resolve("shard-0/snapshots");
      await().during(Duration.ofMillis(500)).until(() -> Disk.list(snapshots).size() == 1);
      Faults.flipBitIn(
          Disk.list(snapshots).getFirst().resolve("files").resolve(ListMachine.FILE),
          commands.getFirst());

      cluster.heal();
      await().until(() -> sender.count("chainmail.replicas.damaged") == 1);
      cluster.commit(0, "after");
      cluster.awaitAgreement(0, cluster.nodes, commands);
    }
  }

  @Test
  void leaderThatFindsDamageWhileAnotherNodeIsDeadIsRefilledByTheThird() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode leader = cluster.leader(0);
      TestNode dead = cluster.without(leader).getFirst();
      dead.crash();
      cluster.commit(0, "before");
      cluster.isolate(leader);
      var _ = leader.machines.get(0).propose("never committed");
      await()
          .until(
              () ->
                  Faults.holds(
                      Disk.list(leader.data.resolve("shard-0/log")).getLast(), "never committed"));
      damage(leader);

      cluster.heal();
      cluster.commit(0, "after");
      cluster.awaitAgreement(0, cluster.without(dead), List.of("before", "after"));
    }
  }

  @Test
  void replicaThatFindsDamageStillWillNotHelpALaggingOneLead() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode damaged = cluster.leader(0);
      TestNode holder = cluster.without(damaged).get(0);
      cluster.isolate(cluster.without(damaged).get(1));
      cluster.commit(0, "stop dose", List.of(damaged, holder));
      holder.crash();
      damage(damaged);

      cluster.heal();
      await()
          .during(Duration.ofMillis(1_500))
          .until(() -> cluster.findLeader(0, cluster.nodes).isEmpty());
      Path setAside = damaged.data.resolve("shard-0.damaged");
      assertThat(setAside).exists();
      holder.start();
      cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
      await().until(() -> !Files.exists(setAside));
    }
  }

  @Test
  void damageToASnapshotIsFoundSoonAfterAStart() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      List<String> commands = fillUntilCompacted(cluster);
      TestNode node = cluster.nodes.getFirst();
      node.crash();
      Path snapshot =
          Disk.list(node.data.resolve("shard-0/snapshots")).stream()
              .filter(found -> Disk.name(found).matches("\\d+"))
              .toList()
              .getLast();
      Faults.flipBitIn(snapshot.resolve("files").resolve(ListMachine.FILE), commands.getFirst());
      node.start();
      await().until(() -> node.count("chainmail.replicas.damaged") == 1);
      cluster.awaitAgreement(0, cluster.nodes, commands);
    }
  }

  private static void damage(TestNode node) {
    node.machines.get(0).replica().reportDamage(new IOException("bad block"));
    await().until(() -> node.count("chainmail.replicas.damaged") == 1);
  }

  @Test
  void shardKnowsThatAMajorityLostTheirDisksAndNeverForgets() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "saved");
      cluster.crashAtOnce(cluster.nodes);
      for (TestNode node : cluster.nodes.subList(0, 2)) {
        node.wipe();
      }
      for (int restart = 0; restart < 2; restart++) {
        cluster.nodes.forEach(TestNode::start);
        assertThat(cluster.leader(0).machines.get(0).replica().mayHaveLostData()).isTrue();
        cluster.awaitSettled();
        assertThat(cluster.nodes).allMatch(node -> node.cluster.mayHaveLostData(0));
        cluster.crashAtOnce(cluster.nodes);
      }
    }
  }

  @Test
  void backupOfOneNodeCatchesUpButBackupsOfAllMayHaveLostData() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      List<String> early = fillUntilCompacted(cluster);
      cluster.awaitAgreement(0, cluster.nodes, early);
      for (TestNode node : cluster.nodes) {
        ClusterCommand.Builder backUp =
            ClusterCommand.newBuilder().setBackupTo(backupOf(node).toString());
        assertThat(node.command(backUp).getError()).isEmpty();
        assertThat(node.command(backUp).getError()).contains("new folder");
      }
      cluster.commit(0, "after the backup");

      restore(cluster.nodes.subList(0, 1));
      cluster.awaitAgreement(0, cluster.nodes, List.of(early.getLast(), "after the backup"));
      assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();

      restore(cluster.nodes);
      cluster.awaitAgreement(0, cluster.nodes, early);
      assertThat(cluster.leader(0).machines.get(0).replica().mayHaveLostData()).isTrue();
      cluster.run(ClusterCommand.newBuilder().setGrowToShards(2));
      await().until(() -> cluster.anyUp().cluster.shardCount() == 2);
      assertThat(cluster.leader(1).machines.get(1).replica().mayHaveLostData()).isFalse();
    }
  }

  @Test
  void backupsFromBeforeAMoveElectTheSurvivorThatTheyNeverKnew() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      TestNode leaver = cluster.nodes.getFirst();
      List<TestNode> doomed = cluster.without(leaver);
      for (TestNode node : doomed) {
        ClusterCommand.Builder backUp =
            ClusterCommand.newBuilder().setBackupTo(backupOf(node).toString());
        assertThat(node.command(backUp).getError()).isEmpty();
      }
      TestNode newcomer = cluster.newNode();
      newcomer.start();
      await()
          .untilAsserted(() -> cluster.run(ClusterCommand.newBuilder().setAddNode(newcomer.spec)));
      await()
          .untilAsserted(
              () -> cluster.run(ClusterCommand.newBuilder().setDrainNode(leaver.name())));
      await()
          .until(
              () ->
                  newcomer.status().getSettled()
                      && newcomer.status().getNodesList().stream()
                          .map(node -> node.getSpec().getName())
                          .toList()
                          .equals(List.of("n2", "n3", "n4")));
      leaver.crash();
      List<TestNode> members = cluster.without(leaver);
      cluster.commit(0, "after the move", members);
      cluster.awaitAgreement(0, members, List.of("after the move"));

      restore(doomed);
      cluster.awaitAgreement(0, members, List.of("after the move"));
    }
  }

  private Path backupOf(TestNode node) {
    return folder.resolve("backup-" + node.name());
  }

  private void restore(List<TestNode> nodes) throws IOException {
    for (TestNode node : nodes) {
      node.crash();
      node.restoreDisk(backupOf(node));
    }
    nodes.forEach(TestNode::start);
  }

  private static List<String> fillUntilCompacted(TestCluster cluster) throws IOException {
    return fillUntilCompacted(cluster, cluster.nodes);
  }

  /** Commits until none of the nodes has the start of the log. */
  private static List<String> fillUntilCompacted(TestCluster cluster, List<TestNode> among) {
    List<String> commands = new ArrayList<>();
    await()
        .until(
            () -> {
              for (int i = 0; i < 5; i++) {
                commands.add("command " + commands.size() + " " + "x".repeat(500));
                cluster.commit(0, commands.getLast(), among);
              }
              return among.stream()
                  .noneMatch(
                      node ->
                          Files.exists(node.data.resolve("shard-0/log/%020d.log".formatted(1))));
            });
    return commands;
  }
}
