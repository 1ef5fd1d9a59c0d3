package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.replica.ReplicaInsides;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Followers whose syncs overlap. */
class SlowDiskTest {
  private final BlockingQueue<Runnable> syncs = new LinkedBlockingQueue<>();
  private TestCluster cluster;

  @BeforeEach
  void create(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 0).create(3, 1);
    cluster.commit(0, "admit");
  }

  @AfterEach
  void close() throws IOException {
    syncs.forEach(Runnable::run);
    cluster.close();
  }

  @Test
  void aSyncBeginsBeforeTheLastHasEndedAndNothingCommitsUntilItHas() throws Exception {
    TestNode leader = cluster.leader(0);
    syncOn(syncs::add, cluster.nodes);

    CompletableFuture<Void> give = propose(leader, "give dose");
    await().until(() -> syncs.size() == 2);
    CompletableFuture<Void> stop = propose(leader, "stop dose");
    await().until(() -> syncs.size() == 4);
    await().during(Duration.ofMillis(300)).until(() -> !give.isDone() && !stop.isDone());

    syncOn(Runnable::run, cluster.nodes);
    while (!syncs.isEmpty()) {
      syncs.remove().run();
    }
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "give dose", "stop dose"));
  }

  @Test
  void belowLevelFourNoneOverlaps() throws Exception {
    cluster.nodes.forEach(node -> node.level = Level.THREE);
    await().until(() -> cluster.nodes.stream().allMatch(node -> node.status().getLevel() == 3));
    syncOn(syncs::add, cluster.nodes);

    cluster.commit(0, "give dose");

    assertThat(syncs).isEmpty();
  }

  @Test
  void nothingIsLostAsLeadersCrashUnderLoad() throws Exception {
    Executor uneven =
        sync ->
            CompletableFuture.delayedExecutor(
                    ThreadLocalRandom.current().nextInt(20), TimeUnit.MILLISECONDS)
                .execute(sync);
    try (Traffic traffic = new Traffic(cluster, 1)) {
      for (int round = 0; round < 4; round++) {
        cluster.awaitSettled();
        syncOn(uneven, cluster.nodes);
        for (int i = 0; i < 20; i++) {
          cluster.commit(0, "dose " + round + "." + i);
        }
        TestNode leader = cluster.leader(0);
        leader.crash();
        cluster.commit(0, "without the leader of round " + round);
        leader.start();
      }
      traffic.verify();
    }
  }

  private static void syncOn(Executor slow, List<TestNode> nodes) throws Exception {
    for (TestNode node : nodes) {
      ReplicaInsides.syncOn(node.machines.get(0).replica(), slow);
    }
  }

  private static CompletableFuture<Void> propose(TestNode leader, String command) {
    return leader.machines.get(0).propose(command);
  }
}
