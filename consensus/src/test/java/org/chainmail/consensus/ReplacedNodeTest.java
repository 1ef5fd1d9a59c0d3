package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.peer.KnownRuns;
import org.chainmail.consensus.storage.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two processes that go by one node's name. */
class ReplacedNodeTest {
  @TempDir Path folder;

  @Test
  void aHungNodeThatWasReplacedNeverVotesAgain() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode near = cluster.nodes.get(0);
      TestNode hung = cluster.nodes.get(1);
      TestNode far = cluster.nodes.get(2);
      cluster.commit(0, "admit");
      cluster.isolate(hung);
      TestNode replacement = cluster.newHostFor(hung);
      replacement.start();
      await().until(() -> cluster.without(hung).stream().allMatch(n -> n.status().getSettled()));

      cluster.isolate(far);
      cluster.commit(0, "stop dose", List.of(near, replacement));
      cluster.mend(hung, far);
      await()
          .during(Duration.ofSeconds(5))
          .untilAsserted(
              () -> assertThat(cluster.tryCommit(0, "give dose", List.of(hung, far))).isFalse());

      cluster.heal();
      cluster.awaitAgreement(0, cluster.without(hung), List.of("admit", "stop dose"));
      assertThat(hung.commands(0)).doesNotContain("give dose");
      assertThat(far.commands(0)).doesNotContain("give dose");
    }
  }

  @Test
  void aHungHostThatIsRebootedDoesNotTakeItsNameBack() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode hung = cluster.nodes.get(0);
      List<TestNode> peers = cluster.without(hung);
      hung.crash();
      TestNode replacement = cluster.newHostFor(hung);
      replacement.start();
      cluster.awaitSettled();
      peers.forEach(peer -> peer.routes.remove(hung.name()));
      await()
          .untilAsserted(
              () -> cluster.run(ClusterCommand.newBuilder().setAddNode(replacement.spec)));
      cluster.commit(0, "admit");

      replacement.crash();
      hung.start();
      await()
          .during(Duration.ofSeconds(3))
          .untilAsserted(() -> assertThat(hung.commands(0)).isEmpty());
      replacement.start();
      cluster.commit(0, "stop dose");
      cluster.awaitAgreement(0, cluster.without(hung), List.of("admit", "stop dose"));
    }
  }

  @Test
  void aNodeWhoseEarlierRunHadAFastClockIsNotTakenForReplaced() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode skewed = cluster.nodes.get(0);
      TestNode ignorant = cluster.nodes.get(1);
      TestNode knowing = cluster.nodes.get(2);
      cluster.commit(0, "admit");
      cluster.crashAtOnce(cluster.nodes);
      Disk.write(
          knowing.data.resolve("runs"),
          KnownRuns.newBuilder().putNewest(skewed.name(), Long.MAX_VALUE / 2).build());

      skewed.heard.clear();
      skewed.start();
      ignorant.start();
      await().until(() -> skewed.heard.contains("up " + ignorant));
      knowing.start();

      cluster.awaitSettled();
      cluster.awaitAgreement(0, cluster.nodes, List.of("admit"));
    }
  }

  @Test
  void aSecondProcessTakesOverOnlyOnceTheFirstHasGone() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      TestNode first = cluster.nodes.get(1);
      cluster.commit(0, "admit");
      TestNode second = cluster.newHostFor(first);
      second.start();
      first.crash();
      cluster.awaitAgreement(0, cluster.without(first), List.of("admit"));

      second.crash();
      first.start();
      cluster.commit(0, "stop dose");
      cluster.awaitAgreement(0, cluster.without(second), List.of("admit", "stop dose"));
    }
  }
}
