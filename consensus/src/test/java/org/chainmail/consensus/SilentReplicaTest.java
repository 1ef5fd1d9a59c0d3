package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.ReplicaState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One replica has been silent for a while, and then others restart. */
class SilentReplicaTest {
  @TempDir Path folder;

  @Test
  void theRestServeAfterAnyRestartAndLoseNothingToAnOldDisk() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode dead = cluster.leader(0);
      List<TestNode> rest = cluster.without(dead);
      TestNode b = rest.getFirst();
      b.crash();
      Path oldCopy = b.copyDisk();
      b.start();
      cluster.awaitSettled();
      cluster.commit(0, "admit");
      dead.crash();
      awaitPledges(rest, dead);

      b.crash();
      b.start();
      cluster.commit(0, "restarted");
      awaitPledges(rest, dead);

      cluster.crashAtOnce(rest);
      rest.forEach(TestNode::start);
      cluster.commit(0, "both restarted");
      awaitPledges(rest, dead);

      b.crash();
      b.restoreDisk(oldCopy);
      b.start();
      cluster.commit(0, "old disk");
      awaitPledges(rest, dead);

      b.crash();
      b.wipe();
      b.start();
      cluster.commit(0, "empty disk");

      dead.start();
      cluster.awaitAgreement(
          0,
          cluster.nodes,
          List.of("admit", "restarted", "both restarted", "old disk", "empty disk"));
      assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    }
  }

  @Test
  void anOldDiskThatShunsTheOnlyOtherSurvivorServesWithIt() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode a = cluster.nodes.get(0);
      TestNode b = cluster.nodes.get(1);
      TestNode c = cluster.nodes.get(2);
      c.crash();
      awaitPledges(List.of(a, b), c);
      b.crash();
      Path shunningC = b.copyDisk();
      b.start();
      c.start();
      cluster.awaitSettled();
      await().until(() -> cluster.nodes.stream().allMatch(node -> isUnbound(node.storedState(0))));
      cluster.commit(0, "admit");
      a.crash();
      awaitPledges(List.of(b, c), a);

      b.crash();
      b.restoreDisk(shunningC);
      b.start();

      cluster.commit(0, "stop dose");
      cluster.awaitAgreement(0, List.of(b, c), List.of("admit", "stop dose"));
    }
  }

  @Test
  void threeOfFiveServeAfterOneOfThemLosesItsDisk() throws IOException {
    Init.Builder five = Init.newBuilder().setShards(1).setReplicas(5);
    try (TestCluster cluster = new TestCluster(folder, 0).create(5, five)) {
      cluster.commit(0, "admit");
      List<TestNode> rest = cluster.nodes.subList(2, 5);
      cluster.crashAtOnce(cluster.nodes.subList(0, 2));
      cluster.nodes.subList(0, 2).forEach(dead -> awaitPledges(rest, dead));

      rest.getFirst().crash();
      rest.getFirst().wipe();
      rest.getFirst().start();
      cluster.commit(0, "after");
      cluster.awaitAgreement(0, rest, List.of("admit", "after"));
    }
  }

  /** If B could go back to A unseen, C would later answer for A, and lack what they had saved. */
  @Test
  void aReplicaThatWasOnlyCutOffIsCountedAgainOnlyWithBothOthers() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode a = cluster.leader(0);
      TestNode b = cluster.without(a).get(0);
      TestNode c = cluster.without(a).get(1);
      cluster.isolate(a);
      awaitPledges(List.of(b, c), a);
      cluster.isolate(c);
      cluster.mend(a, b);
      await().until(() -> b.status().getAwaitedList().equals(List.of(c.name())));
      await()
          .during(Duration.ofMillis(1_500))
          .until(() -> !cluster.tryCommit(0, "no", List.of(a, b)));

      cluster.heal();
      await().until(() -> cluster.nodes.stream().allMatch(node -> isUnbound(node.storedState(0))));
      c.crash();
      cluster.commit(0, "stop dose");
      a.crash();
      b.crash();
      b.wipe();
      b.start();
      c.start();
      await().until(() -> c.status().getAwaitedList().equals(List.of(a.name())));
      await()
          .during(Duration.ofMillis(1_500))
          .until(() -> cluster.findLeader(0, cluster.nodes).isEmpty());

      a.start();
      cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    }
  }

  @Test
  void afterAllCrashOnlyAnOperatorCanGiveUpTheOneThatStaysDown() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "saved");
      TestNode dead = cluster.nodes.getFirst();
      List<TestNode> rest = cluster.without(dead);
      ClusterCommand.Builder abandon = ClusterCommand.newBuilder().setAbandonNode(dead.name());
      assertThat(rest.getFirst().command(abandon).getError()).contains("no shard is waiting");

      cluster.crashAtOnce(cluster.nodes);
      rest.forEach(TestNode::start);
      await().until(() -> cluster.anyUp().status().getAwaitedList().equals(List.of(dead.name())));
      assertThat(rest).allMatch(node -> node.state(0) != ReplicaStatus.State.LEADER);

      cluster.run(abandon);
      cluster.commit(0, "after");
      dead.start();
      cluster.awaitAgreement(0, cluster.nodes, List.of("saved", "after"));
      assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    }
  }

  @Test
  void givingUpANodeCountsAsALostDisk() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "saved");
      cluster.crashAtOnce(cluster.nodes);
      cluster.nodes.get(2).wipe();
      cluster.nodes.subList(1, 3).forEach(TestNode::start);
      await().until(() -> cluster.anyUp().status().getAwaitedList().equals(List.of("n1")));
      await().untilAsserted(() -> cluster.run(ClusterCommand.newBuilder().setAbandonNode("n1")));
      assertThat(cluster.leader(0).machines.get(0).replica().mayHaveLostData()).isTrue();
    }
  }

  /** Until each of these serves, and holds every other's pledge. */
  private static void awaitPledges(List<TestNode> among, TestNode silent) {
    await().until(() -> among.stream().allMatch(holder -> holdsAll(holder, among, silent)));
  }

  private static boolean holdsAll(TestNode holder, List<TestNode> makers, TestNode silent) {
    ReplicaState state = holder.storedState(0);
    return holder.state(0).getNumber() >= ReplicaStatus.State.FOLLOWER_VALUE
        && makers.stream()
            .filter(maker -> !maker.equals(holder))
            .map(maker -> state.getPledgesMap().get(maker.name()))
            .allMatch(held -> held != null && held.getShunnedList().contains(silent.name()));
  }

  private static boolean isUnbound(ReplicaState state) {
    return state.getShunnedCount() == 0 && state.getPledgesCount() == 0;
  }
}
