package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.Init;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every disk is lost, the witness's too, and the cluster is created again before its backups come.
 */
class BackupAfterInitTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstBackupClosesTheShardAndIsKept(boolean backupHasTheLaterTerm) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      holdElections(cluster, backupHasTheLaterTerm ? 2 : 0);
      for (int i = 0; i < 20; i++) {
        cluster.commit(0, "stop dose");
      }
      TestNode first = cluster.nodes.getFirst();
      Path backup = folder.resolve("backup");
      cluster.run(ClusterCommand.newBuilder().setBackupTo(backup.toString()));
      Init.Builder init = Init.newBuilder().setShards(1);
      for (TestNode node : cluster.nodes) {
        node.crash();
        node.wipe();
        init.addNodes(node.spec);
      }
      cluster.nodes.forEach(TestNode::start);
      await().untilAsserted(() -> cluster.run(ClusterCommand.newBuilder().setInit(init)));
      holdElections(cluster, backupHasTheLaterTerm ? 0 : 2);

      first.crash();
      first.restoreDisk(backup);
      first.start();

      assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
      cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    }
  }

  private static void holdElections(TestCluster cluster, int count) {
    for (int election = 0; election < count; election++) {
      cluster.awaitSettled();
      TestNode leader = cluster.leader(0);
      leader.stop();
      leader.start();
    }
    cluster.awaitSettled();
  }
}
