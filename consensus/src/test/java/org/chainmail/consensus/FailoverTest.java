package org.chainmail.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.replica.ReplicaInsides;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTest {
  @TempDir Path folder;

  @Test
  void aReadBarrierWhoseLeaderIsDeposedAsItStartsStillEnds() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "stop dose");
      TestNode deposed = cluster.without(cluster.leader(0)).getFirst();
      cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));

      var barrier = ReplicaInsides.continueBarrier(deposed.machines.get(0).replica());

      await().until(barrier::isDone);
    }
  }

  @Test
  void committedCommandsSurviveTheLeadersCrashAndEveryNodesRestart() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 2)) {
      cluster.commit(0, "stop dose");
      TestNode first = cluster.leader(0);
      first.crash();
      cluster.commit(0, "give dose");
      await()
          .untilAsserted(
              () ->
                  assertThat(cluster.anyUp().cluster.leaderOf(0))
                      .isEqualTo(cluster.leader(0).name()));

      cluster.crashAtOnce(cluster.nodes);
      cluster.nodes.forEach(TestNode::start);
      cluster.commit(0, "noted");
      cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose", "give dose", "noted"));
    }
  }

  @Test
  void followerThatHasNotAppliedItsLogSaysSoAndStillCounts() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      List<TestNode> followers = cluster.without(cluster.leader(0));
      TestNode slow = followers.getFirst();
      CompletableFuture<Void> released = new CompletableFuture<>();
      slow.machines.get(0).beforeApplying = released::join;
      try {
        cluster.commit(0, "stop dose");
        await().until(() -> slow.state(0) == ReplicaStatus.State.CATCHING_UP);
        followers.getLast().crash();
        cluster.commit(0, "give dose");
      } finally {
        released.complete(null);
      }
      await().until(() -> slow.state(0) != ReplicaStatus.State.CATCHING_UP);
      cluster.awaitAgreement(0, List.of(slow), List.of("stop dose", "give dose"));
    }
  }

  @Test
  void followerStillCountsWithMoreUnappliedThanItsMemoryHolds() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      List<TestNode> followers = cluster.without(cluster.leader(0));
      TestNode slow = followers.getFirst();
      CompletableFuture<Void> released = new CompletableFuture<>();
      slow.machines.get(0).beforeApplying = released::join;
      List<String> orders = IntStream.range(0, 150).mapToObj(i -> "order " + i).toList();
      try {
        cluster.commit(0, "first");
        await().until(() -> slow.state(0) == ReplicaStatus.State.CATCHING_UP);
        followers.getLast().crash();
        orders.forEach(order -> cluster.commit(0, order + " ".repeat(1 << 20)));
      } finally {
        released.complete(null);
      }
      await().until(() -> slow.commands(0).containsAll(orders));
      assertThat(slow.commands(0)).isEqualTo(cluster.leader(0).commands(0));
    }
  }

  @Test
  void winnerThatHasMuchToApplyPassesOnItsLogAndTheLead() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode leader = cluster.leader(0);
      TestNode slow = cluster.without(leader).getFirst();
      TestNode quick = cluster.without(leader).getLast();
      CompletableFuture<Void> released = new CompletableFuture<>();
      slow.machines.get(0).beforeApplying = released::join;
      try {
        cluster.commit(0, "stop dose");
        await().until(() -> slow.state(0) == ReplicaStatus.State.CATCHING_UP);
        cluster.awaitAgreement(0, List.of(quick), List.of("stop dose"));
        cluster.cut(leader, quick);
        cluster.commit(0, "only the slow one can win", List.of(leader));
        leader.crash();

        cluster.commit(0, "give dose", List.of(quick));
        assertThat(quick.commands(0))
            .containsSubsequence("stop dose", "only the slow one can win", "give dose");
      } finally {
        released.complete(null);
      }
    }
  }

  @Test
  void isolatedLeaderCommitsNothingAndConfirmsNoRead() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "before");
      TestNode isolated = cluster.leader(0);
      ListMachine machine = isolated.machines.get(0);
      assertThat(machine.replica().readBarrier()).succeedsWithin(TestCluster.DEADLINE);

      cluster.isolate(isolated);
      CompletableFuture<Void> proposal = machine.propose("from the minority");
      CompletableFuture<Void> read = machine.replica().readBarrier();
      cluster.commit(0, "after", cluster.without(isolated));
      await().until(() -> proposal.isCompletedExceptionally() && read.isCompletedExceptionally());
      assertThat(machine.commands()).containsOnly("before");

      cluster.heal();
      cluster.awaitAgreement(0, cluster.nodes, List.of("before", "after"));
      assertThat(machine.commands()).doesNotContain("from the minority");
    }
  }

  @Test
  void leaderThatCanSendButNotHearIsReplaced() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode deaf = cluster.leader(0);
      cluster.without(deaf).forEach(other -> cluster.cut(other, deaf));
      cluster.commit(0, "heard", cluster.without(deaf));
      assertThat(deaf.commands(0)).isEmpty();
    }
  }

  @Test
  void leaderThatOneGatewayCannotReachGivesWayToOneThatAllCan() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode leader = cluster.leader(0);
      TestNode cutOff = cluster.without(leader).getFirst();
      cluster.cut(leader, cutOff);
      String reachable = cluster.without(leader, cutOff).getFirst().name();
      await()
          .until(
              () ->
                  cluster.nodes.stream()
                      .allMatch(node -> reachable.equals(node.cluster.leaderOf(0))));
    }
  }

  @Test
  void diskThatRefusesAWriteIsFatalAndAcknowledgesNothing() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1 << 20).create(1, 1)) {
      TestNode node = cluster.leader(0);
      cluster.commit(0, "fills the first file " + "x".repeat(1 << 18));
      Path log = node.data.resolve("shard-0/log");
      Path hidden = Files.move(log, folder.resolve("hidden"));

      CompletableFuture<Void> proposal = node.machines.get(0).propose("needs a new file");
      await().until(proposal::isCompletedExceptionally);
      assertThat(await().until(node.fatal::poll, Objects::nonNull)).isInstanceOf(IOException.class);
      assertThat(node.commands(0)).hasSize(1);

      node.crash();
      Files.move(hidden, log);
      node.start();
      await().until(() -> node.commands(0).size() == 1);
    }
  }

  @Test
  void fiveReplicasOutliveTwoCrashes() throws IOException {
    try (TestCluster cluster =
        new TestCluster(folder, 0).create(5, Init.newBuilder().setShards(1).setReplicas(5))) {
      cluster.commit(0, "five");
      cluster.leader(0).crash();
      cluster.commit(0, "four");
      cluster.leader(0).crash();
      cluster.commit(0, "three");
      cluster.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);
      cluster.awaitAgreement(0, cluster.nodes, List.of("five", "four", "three"));
    }
  }

  @Test
  void loneNodeServesAndRestarts() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(1, 1)) {
      cluster.commit(0, "one");
      cluster.anyUp().stop();
      cluster.nodes.getFirst().start();
      cluster.commit(0, "two");
      cluster.awaitAgreement(0, cluster.nodes, List.of("one", "two"));
    }
  }

  @Test
  void messagesArriveInOrderAndARevokedNodeLosesItsLink() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(2, 1)) {
      TestNode sender = cluster.nodes.get(0);
      TestNode receiver = cluster.nodes.get(1);
      List<String> texts =
          IntStream.range(0, 5_000)
              .mapToObj(i -> "m".repeat(i % 1_000 == 0 ? 200_000 : 1) + i)
              .toList();
      for (TestNode to : cluster.nodes) {
        texts.forEach(text -> sender.cluster.send(to.name(), text.getBytes(UTF_8)));
        await().until(() -> messages(to).equals(texts));
      }

      receiver.heard.clear();
      receiver.revoked.add(sender.identity.certificate().id());
      await().until(() -> receiver.heard.contains("down n1"));
      await().during(Duration.ofMillis(500)).until(() -> !receiver.heard.contains("up n1"));
    }
  }

  private static List<String> messages(TestNode node) {
    return node.heard.stream()
        .filter(event -> event.startsWith("n1: "))
        .map(event -> event.substring(4))
        .toList();
  }
}
