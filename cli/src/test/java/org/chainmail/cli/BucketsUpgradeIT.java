package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ShardStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The buckets that the real 0.5.0 wrote, for a hospital whose authority has three hosts. */
@Tag("release")
class BucketsUpgradeIT {
  @Test
  void theyRestoreAndOpenWholeAndAreThenWrittenOn(@TempDir Path folder) throws IOException {
    byte[] picture = new byte[600_000];
    new Random(1).nextBytes(picture);
    String scan = Files.write(folder.resolve("scan"), picture).toString();
    try (Ward ward = new Ward(folder)) {
      Ward old = ward.onRelease("0.5.0");
      old.up("--backup=backup", "--files=files", "--authorities=3");
      old.enroll("ada", "ben");
      String id = old.create("ada", "Ward 7", "ben");
      old.read("ben", id);
      String first = send(old, "ada", id, scan);
      old.as("ada", "send", id, "stop dose").succeeds();
      loseAllButTheKeysOnceBackedUp(ward);

      ward.onCluster("cluster", "restore").succeeds();
      ward.onCluster("up", "--detach", "--no-demo").succeeds();
      ward.onCluster("cluster", "resume", "--wait=120").succeeds();

      // Ada's device stays off, so nothing is handed back.
      assertThat(ward.read("ben", id))
          .map(it -> it.path("body").asText())
          .containsExactly("chest", "stop dose");
      Path copy = folder.resolve("copy");
      ward.as("ben", "save", id, first, copy.toString()).succeeds();
      assertThat(copy).hasBinaryContent(picture);
      send(ward, "ben", id, scan);
      await().atMost(Typed.PATIENCE).until(() -> ward.status().at("/backup/complete").asBoolean());
      assertThat(ward.status().get("files_problems")).isEmpty();
      ward.onCluster("cluster", "verify-backup").succeeds();
    }
  }

  private static String send(Ward ward, String user, String id, String file) {
    return ward.as(user, "send", id, "chest", "--file", file, "--json")
        .succeeds()
        .line()
        .get("index")
        .asText();
  }

  private static void loseAllButTheKeysOnceBackedUp(Ward ward) throws IOException {
    try (LocalCluster cluster = LocalCluster.open(ward.dir())) {
      long directoryBytes = Files.size(cluster.fullestAuthorityFolder().resolve("directory"));
      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () -> {
                List<JsonNode> found =
                    ward.onCluster("cluster", "verify-backup", "--json").succeeds().lines();
                assertThat(found.getLast().get("directory_bytes").asLong())
                    .isGreaterThanOrEqualTo(directoryBytes);
                for (ShardStatus shard : cluster.status().getShardsList()) {
                  long position = found.get(shard.getId()).get("position").asLong();
                  assertThat(shard.getReplicasList())
                      .allMatch(it -> it.getLastPosition() <= position);
                }
              });
      cluster.kill();
      for (Server server : cluster.servers()) {
        try (Stream<Path> kept = Files.list(server.dataDir())) {
          for (Path lost : kept.filter(it -> !it.endsWith("authority-key")).toList()) {
            MoreFiles.deleteRecursively(lost, RecursiveDeleteOption.ALLOW_INSECURE);
          }
        }
      }
    }
  }
}
