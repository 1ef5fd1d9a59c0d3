package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class SecondRestoreIT {
  @Test
  void itDoesNotSucceedOverWhatTheFirstTookFromAnUnfinishedCopy(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=1", "--backup=backup");
      await().atMost(Typed.PATIENCE).until(() -> ward.status().at("/backup/complete").asBoolean());
      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(() -> ward.onCluster("cluster", "verify-backup").succeeds());
      assertThat(ward.onCluster("cluster", "restore").exitsWith(Exit.ERROR).err())
          .contains("Nothing was restored");
      ward.onCluster("down").succeeds();
      Path data = ward.dir().resolve("n1/data");
      Files.move(data, folder.resolve("lost"));
      Path unmounted = Files.move(folder.resolve("backup"), folder.resolve("unmounted"));
      ward.onCluster("cluster", "restore").exitsWith(Exit.ERROR);
      assertThat(data.resolve("restore-unfinished")).as("what keeps it from starting").exists();
      Files.move(unmounted, folder.resolve("backup"));
      Path shard = folder.resolve("backup/shard-0");
      Path uncopied = Files.move(shard, folder.resolve("uncopied"));
      ward.onCluster("cluster", "restore").exitsWith(Exit.PENDING);
      Files.move(uncopied, shard);

      assertThat(ward.onCluster("cluster", "restore").exitsWith(Exit.ERROR).err())
          .contains("shard 0, which is NOT SEEN TO HOLD", "away")
          .doesNotContain("Next:");

      Files.move(data, folder.resolve("first try"));
      ward.onCluster("cluster", "restore").succeeds();
      assertThat(ward.onCluster("cluster", "restore").succeeds().err()).contains("left alone");
    }
  }
}
