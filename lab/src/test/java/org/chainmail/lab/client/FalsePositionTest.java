package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One node of three tells the witness that a shard has come further than it has. */
class FalsePositionTest {
  @RegisterExtension final Hospital hospital = new Hospital(FalsePositionTest.class);

  @Test
  @KnownIssue(failsAt = "shards that are closed")
  void itsWordAloneClosesNothingAtTheNextRestart(@TempDir Path folder) throws IOException {
    LocalCluster cluster = hospital.cluster();
    LodgedWord lie = new LodgedWord(cluster, cluster.nodes().getFirst());
    cluster.nodes().forEach(Server::stop);
    lie.lodge(0, folder);

    cluster.start(cluster.nodes());

    assertThat(cluster.awaitSettled().getShardsList())
        .filteredOn(ShardStatus::getMayHaveLostData)
        .map(ShardStatus::getId)
        .as("shards that are closed")
        .isEmpty();
  }
}
