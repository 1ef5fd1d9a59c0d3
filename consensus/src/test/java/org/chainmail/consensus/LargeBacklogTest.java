package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.consensus.admin.ClusterCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that lack few entries, but large ones. */
class LargeBacklogTest {
  private static final String PADDING = " ".repeat(1 << 20);

  @TempDir Path folder;

  @Test
  void aShardElectsTheOneReplicaThatIsFarAheadOfTheRest() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.nodes.get(2).crash();
      for (int i = 0; i < 150; i++) {
        cluster.commit(0, "scan " + i + PADDING);
      }
      cluster.crashAtOnce(cluster.nodes);
      cluster.nodes.get(0).wipe();
      cluster.nodes.forEach(TestNode::start);

      cluster.awaitAgreement(0, cluster.nodes, List.of("scan 0", "scan 149"));
    }
  }

  @Test
  void aDrainedReplicaIsDeletedOnlyOnceItsSuccessorHoldsEverything() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(4, 1)) {
      for (int i = 0; i < 60; i++) {
        cluster.commit(0, "scan " + i + PADDING);
      }
      List<TestNode> hosts = cluster.hostsOf(0, cluster.awaitSettled());
      TestNode leader = cluster.leader(0);
      TestNode leaving =
          hosts.stream().filter(node -> !node.equals(leader)).findAny().orElseThrow();
      TestNode newcomer = cluster.without(hosts.toArray(TestNode[]::new)).getFirst();
      await()
          .untilAsserted(
              () -> cluster.run(ClusterCommand.newBuilder().setDrainNode(leaving.name())));

      await().until(() -> !Files.exists(leaving.data.resolve("shard-0")));
      assertThat(newcomer.commands(0)).contains("scan 59");
    }
  }
}
