package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.storage.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowAndRepairTest {
  private static final long SMALL_LOG = 8 << 10;

  @TempDir Path folder;

  @Test
  void aChangeThatItsLeaderCouldNotCommitIsUnconfirmedAndARefusedOneIsNot() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      ClusterCommand.Builder grow = ClusterCommand.newBuilder().setGrowToShards(2);
      await()
          .until(
              () -> cluster.anyUp().command(ClusterCommand.newBuilder().setDrainNode("nobody")),
              it -> it.getError().contains("nobody") && !it.getUnconfirmed());

      // It may notice that it is alone before it is asked, and then changes nothing.
      await()
          .until(
              () -> {
                cluster.heal();
                String name = cluster.awaitSettled().getMetaLeader();
                TestNode leader =
                    cluster.nodes.stream()
                        .filter(it -> it.name().equals(name))
                        .findAny()
                        .orElse(cluster.anyUp());
                cluster.isolate(leader);
                return leader.command(grow).getUnconfirmed();
              });
    }
  }

  @Test
  void growsFromThreeNodesToNineSurvivesAZoneAndShrinksBackUnderLoad() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 6);
        Traffic traffic = new Traffic(cluster, 6)) {
      for (int i = 0; i < 6; i++) {
        TestNode added = cluster.newNode();
        added.start();
        run(cluster, ClusterCommand.newBuilder().setAddNode(added.spec));
      }
      await().until(() -> cluster.anyUp().status().getNodesCount() == 9);
      ClusterStatus grown = cluster.awaitSettled();
      assertThat(cluster.nodes).allSatisfy(node -> assertThat(shardsOn(grown, node)).isEqualTo(2));

      List<TestNode> zone =
          cluster.nodes.stream().filter(node -> node.spec.getZone().equals("zone1")).toList();
      cluster.crashAtOnce(zone);
      for (int shard = 0; shard < 6; shard++) {
        cluster.commit(shard, "without a zone");
      }
      zone.forEach(TestNode::start);

      for (TestNode leaving : cluster.nodes.subList(0, 6)) {
        run(cluster, ClusterCommand.newBuilder().setDrainNode(leaving.name()));
      }
      await().until(() -> cluster.nodes.getLast().status().getNodesCount() == 3);
      for (TestNode left : cluster.nodes.subList(0, 6)) {
        await().until(() -> Disk.list(left.data).stream().noneMatch(Files::isDirectory));
        left.stop();
      }
      traffic.verify();
    }
  }

  @Test
  void nodeThatStaysDeadIsReplacedAndThenTheRestCanRestartInTurn() throws IOException {
    Init.Builder init = Init.newBuilder().setShards(4).setReplaceAfterSeconds(1);
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(4, init);
        Traffic traffic = new Traffic(cluster, 4)) {
      TestNode dead = cluster.nodes.get(1);
      dead.crash();
      await().until(() -> shardsOn(cluster.anyUp().status(), dead) == 0);
      run(cluster, ClusterCommand.newBuilder().setDrainNode(dead.name()));
      await().until(() -> cluster.anyUp().status().getNodesCount() == 3);

      for (TestNode node : cluster.without(dead)) {
        cluster.awaitSettled();
        node.stop();
        node.start();
      }
      traffic.verify();
    }
  }

  @Test
  void aShardThatIsAddedWhileOneOfThreeNodesIsDeadServesAndGetsItsThirdReplicaLater()
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(3, 1)) {
      TestNode dead = cluster.nodes.getLast();
      List<TestNode> rest = cluster.without(dead);
      dead.crash();
      for (TestNode node : rest) {
        await().until(() -> !node.status().getNodes(2).getUp());
      }
      run(cluster, ClusterCommand.newBuilder().setGrowToShards(2));
      cluster.commit(1, "by two", rest);

      dead.start();
      await().until(() -> shardsOn(cluster.awaitSettled(), dead) == 2);
      rest.getFirst().crash();
      List<TestNode> later = cluster.without(rest.getFirst());
      cluster.commit(1, "by the third", later);

      cluster.awaitAgreement(1, later, List.of("by two", "by the third"));
    }
  }

  @Test
  void damagedFilesGoOnceTheirShardIsWholeElsewhere() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(4, 1)) {
      List<TestNode> hosts = cluster.hostsOf(0, cluster.awaitSettled());
      TestNode former = cluster.without(hosts.toArray(TestNode[]::new)).getFirst();
      former.crash();
      Path damaged = Files.createDirectory(former.data.resolve("shard-0.damaged"));
      former.start();
      await().until(() -> !Files.exists(damaged));
    }
  }

  @Test
  void deadNodeIsReplacedThoughItsSuccessorStallsOnceItIsAVoter() throws IOException {
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(folder, 0).create(4, 1)) {
      cluster.commit(0, "admit");
      List<TestNode> hosts = cluster.hostsOf(0, cluster.awaitSettled());
      TestNode successor = cluster.without(hosts.toArray(TestNode[]::new)).getFirst();
      TestNode dead = hosts.getLast();
      successor.beforeApplying = released::join;
      try {
        dead.crash();
        run(cluster, ClusterCommand.newBuilder().setDrainNode(dead.name()));
        await().until(() -> shardsOn(cluster.anyUp().status(), dead) == 0);
      } finally {
        released.complete(null);
      }
      cluster.awaitAgreement(0, cluster.without(dead), List.of("admit"));
    }
  }

  @Test
  void loneReplicaMovesToANewNode() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, SMALL_LOG).create(1, 1);
        Traffic traffic = new Traffic(cluster, 1)) {
      TestNode added = cluster.newNode();
      added.start();
      run(cluster, ClusterCommand.newBuilder().setAddNode(added.spec));
      run(cluster, ClusterCommand.newBuilder().setDrainNode("n1"));
      await().until(() -> added.status().getNodesCount() == 1);
      cluster.nodes.getFirst().stop();
      traffic.verify();
    }
  }

  @Test
  void leadersReturnToANodeThatRestarted() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 3)) {
      TestNode restarted = cluster.leader(0);
      restarted.stop();
      restarted.start();
      await()
          .untilAsserted(
              () ->
                  assertThat(restarted.status().getShardsList())
                      .extracting(ShardStatus::getLeader)
                      .containsExactlyInAnyOrder("n1", "n2", "n3"));
    }
  }

  @Test
  void shardFailsOverWhileTheMetaGroupIsDown() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(6, 2)) {
      List<TestNode> meta =
          cluster.nodes.stream().filter(node -> Files.exists(node.data.resolve("meta"))).toList();
      List<TestNode> rest = cluster.without(meta.toArray(TestNode[]::new));
      assertThat(rest).allMatch(node -> node.machines.containsKey(1));
      cluster.crashAtOnce(meta);

      cluster.leader(1).crash();
      cluster.commit(1, "still flowing");
      await().until(() -> cluster.leader(1).name().equals(cluster.anyUp().cluster.leaderOf(1)));
      assertThat(cluster.anyUp().status().getMetaLeader()).isEmpty();
    }
  }

  @Test
  void initAtAWipedNodeNeverCreatesASecondCluster() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "saved");
      TestNode wiped = cluster.nodes.getFirst();
      wiped.crash();
      wiped.wipe();
      wiped.start();
      Init.Builder other =
          Init.newBuilder().addAllNodes(cluster.nodes.stream().map(node -> node.spec).toList());

      assertThat(wiped.command(ClusterCommand.newBuilder().setInit(other.setShards(2))).getError())
          .contains("already exists");
      assertThat(wiped.command(ClusterCommand.newBuilder().setInit(other.setShards(1))).getError())
          .isEmpty();
      cluster.awaitAgreement(0, cluster.nodes, List.of("saved"));
    }
  }

  /** Repeats, as an operator would while the meta group changes its leader. */
  private static void run(TestCluster cluster, ClusterCommand.Builder command) {
    await().untilAsserted(() -> cluster.run(command));
  }

  private static long shardsOn(ClusterStatus status, TestNode node) {
    return status.getShardsList().stream()
        .flatMap(shard -> shard.getReplicasList().stream())
        .filter(replica -> replica.getNode().equals(node.name()))
        .count();
  }
}
