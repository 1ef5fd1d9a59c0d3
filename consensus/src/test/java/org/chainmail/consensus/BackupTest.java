package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.storage.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  @TempDir Path folder;

  @Test
  void aReplicaThatHasNotBeenRefilledIsNotBackedUp() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1)) {
      cluster.commit(0, "stop dose");
      TestNode wiped = cluster.nodes.getLast();
      cluster.nodes.get(1).crash();
      wiped.crash();
      wiped.wipe();
      wiped.start();
      await().until(() -> wiped.state(0) == ReplicaStatus.State.UNCONFIRMED);

      assertThat(backUp(wiped)).contains("shard-0 on n3");
      assertThat(Disk.list(folder)).noneMatch(path -> Disk.name(path).startsWith("backup"));
    }
  }

  @Test
  void aBackupThatWouldTakeTheNodesFreeSpaceIsRefusedAndLeavesNothing() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(1, 1)) {
      cluster.commit(0, "stop dose");
      TestNode node = cluster.anyUp();
      node.floorBytes = Long.MAX_VALUE;

      assertThat(backUp(node)).contains("another disk");
      assertThat(Disk.list(folder)).noneMatch(path -> Disk.name(path).startsWith("backup"));
      await().until(() -> node.status().getNodes(0).getFull());
    }
  }

  private String backUp(TestNode node) {
    return node.command(
            ClusterCommand.newBuilder().setBackupTo(folder.resolve("backup").toString()))
        .getError();
  }
}
