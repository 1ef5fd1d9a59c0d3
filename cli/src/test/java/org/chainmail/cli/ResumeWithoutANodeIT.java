package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumeWithoutANodeIT {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  @Test
  void chatGoesOnAfterARestoreWhileOneOfThreeNodesIsDead(@TempDir Path folder) throws Exception {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("alice", "bob");
      String chat = ward.create("alice", "Ward 7", "bob");
      ward.read("bob", chat);
      NODES.forEach(node -> ward.onCluster("cluster", "backup", node, node + "-backup").succeeds());
      ward.as("alice", "send", chat, "after the backup").succeeds();
      ward.onCluster("down").succeeds();
      for (String node : NODES) {
        Path data = ward.dir().resolve(node).resolve("data");
        Files.move(data, folder.resolve(node + "-lost"));
        Files.move(folder.resolve(node + "-backup"), data);
      }
      ward.up();

      ward.awaitSettled();
      ward.kill("n1", "n2", "n3");
      ward.onCluster("cluster", "start", "n1").succeeds();
      ward.onCluster("cluster", "start", "n2").succeeds();
      await()
          .atMost(Typed.PATIENCE)
          .until(() -> ward.status().path("awaited").toString().contains("n3"));
      assertThat(ward.onCluster("cluster", "resume", "--wait=3").exitsWith(Exit.ERROR).err())
          .contains("Replicas wait for n3");
      ward.onCluster("cluster", "start", "n3").succeeds();
      ward.awaitSettled();

      ward.kill("n3");
      ward.onCluster("cluster", "resume").succeeds();
      ward.as("alice", "send", chat, "we go on", "--wait=60").succeeds();

      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(Ward.texts(ward.read("bob", "Ward 7")))
                      .containsExactly("after the backup", "we go on"));
      ward.onCluster("cluster", "start", "n3").succeeds();
      ward.awaitSettled();
      assertThat(ward.status().path("shards"))
          .allSatisfy(shard -> assertThat(shard.path("replicas")).hasSize(3));
    }
  }
}
