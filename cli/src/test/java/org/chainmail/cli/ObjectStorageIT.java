package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.chainmail.bucket.SeaweedFs;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.wire.identity.PrivateFiles;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose backup and files are on a real S3 server. */
@Tag("release")
class ObjectStorageIT {
  @Test
  void everyDiskIsLostWhileStaffWriteAndDevicesHandBackTheLastSeconds(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (SeaweedFs s3 = new SeaweedFs(folder.resolve("s3"));
        Ward ward = new Ward(folder)) {
      ward.export(withAKeyThatOnlyReads(s3));
      assertThat(
              ward.onCluster("up", "--detach", "--files=" + SeaweedFs.BUCKET + "/files")
                  .exitsWith(1)
                  .err())
          .contains("AccessDenied");
      ward.export(s3.environment());
      assertThat(ward.onCluster("up", "--backup=s3://absent/backup").exitsWith(1).err())
          .contains("NoSuchBucket");
      ward.up("--backup=" + SeaweedFs.BUCKET + "/backup", "--files=" + SeaweedFs.BUCKET + "/files");
      try (LocalCluster cluster = LocalCluster.open(ward.dir());
          BusyStaff staff = new BusyStaff(cluster, folder, new SplittableRandom(1))) {
        staff.allReturn();
        for (int shift = 0; shift < 4; shift++) {
          staff.work();
        }
        awaitBackup(ward, cluster);
        staff.work();

        loseAllButTheKeys(cluster);
        List<JsonNode> restored = ward.onCluster("cluster", "restore", "--json").succeeds().lines();
        assertThat(restored).filteredOn(line -> line.path("position").asLong() > 0).hasSize(9);
        ward.up();
        cluster.awaitSettled();
        ward.onCluster("cluster", "resume", "--wait=120").succeeds();

        staff.work();
        staff.requireOneHistory();
        anOutageStopsOnlyFiles(ward, s3, Files.write(folder.resolve("scan"), new byte[300_000]));
        awaitBackup(ward, cluster);
        theStatusNamesANodeWithAWrongKey(ward, s3);
      }
    }
  }

  private static Map<String, String> withAKeyThatOnlyReads(SeaweedFs s3) {
    Map<String, String> environment = new HashMap<>(s3.environment());
    environment.put("AWS_ACCESS_KEY_ID", "reader");
    return environment;
  }

  private static void theStatusNamesANodeWithAWrongKey(Ward ward, SeaweedFs s3) {
    ward.export(withAKeyThatOnlyReads(s3));
    ward.onCluster("cluster", "stop", "n2").succeeds();
    ward.onCluster("cluster", "start", "n2").succeeds();
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(ward.status().path("files_problems").toString())
                    .containsSubsequence("Files FAIL on n2", "AccessDenied"));
  }

  private static void anOutageStopsOnlyFiles(Ward ward, SeaweedFs s3, Path scan)
      throws IOException, InterruptedException {
    ward.enroll("eve");
    String id = ward.create("eve", "Radiology", "ada");
    s3.setFrozen(true);
    assertThat(ward.as("eve", "send", id, "chest", "--file", scan.toString()).exitsWith(1).err())
        .contains("storage for files is down or full");
    ward.as("eve", "send", id, "come now", "--urgent").succeeds();

    s3.setFrozen(false);
    ward.as("eve", "send", id, "chest", "--file", scan.toString()).succeeds();
  }

  private static void awaitBackup(Ward ward, LocalCluster cluster) throws IOException {
    long directoryBytes = Files.size(cluster.authorityFolder().resolve("directory"));
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(
            () -> {
              assertThat(ward.status().path("backup").path("lag_seconds").asInt(-1)).isZero();
              Typed verified = ward.onCluster("cluster", "verify-backup", "--json").succeeds();
              assertThat(verified.lines().getLast().get("directory_bytes").asLong())
                  .isGreaterThanOrEqualTo(directoryBytes);
            });
  }

  private static void loseAllButTheKeys(LocalCluster cluster) throws IOException {
    cluster.kill();
    Path keyFile = cluster.authorityFolder().resolve("authority-key");
    byte[] key = Files.readAllBytes(keyFile);
    for (Server server : cluster.servers()) {
      MoreFiles.deleteDirectoryContents(server.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    PrivateFiles.write(keyFile, key);
  }
}
