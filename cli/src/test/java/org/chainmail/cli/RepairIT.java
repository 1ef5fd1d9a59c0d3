package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands on a cluster that is not well end promptly, and say what is so. */
@Tag("release")
class RepairIT {
  @Test
  void commandsSayWhatServesAndDoNotWaitForTheDead(@TempDir Path folder) throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.onCluster("cluster", "stop", "authority").succeeds();
      ward.onCluster("cluster", "stop", "w1").succeeds();
      LocalCluster.open(ward.dir()).server("w1").wipe();
      assertThat(ward.onCluster("cluster", "start", "w1").exitsWith(Exit.PENDING).out())
          .contains("w1 runs, but serves nobody yet", "directory");
      assertThat(ward.onCluster("cluster", "status").succeeds().out())
          .contains("w1 serves nobody", "NOT READY");
      ward.onCluster("cluster", "start", "authority").succeeds();
      assertThat(ward.onCluster("cluster", "start", "w1").succeeds().out()).contains("w1 is up");

      Path backup = folder.resolve("backup");
      ward.onCluster("cluster", "backup", "n1", backup.toString()).succeeds();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
          .isEqualTo("rwx------");

      ward.kill("n3");
      assertThat(ward.onCluster("cluster", "restart").exitsWith(Exit.ERROR).err())
          .contains("n3 is down");
      assertThat(ward.onCluster("cluster", "add").succeeds().err()).contains("cluster drain n3");
      ward.onCluster("cluster", "drain", "n3").succeeds();
      ward.onCluster("cluster", "status", "--settled=120").succeeds();

      ward.kill("n1", "n2", "n4");
      ward.onCluster("cluster", "start", "n1").succeeds();
      ward.onCluster("cluster", "start", "n2").succeeds();
      await()
          .atMost(Typed.PATIENCE)
          .until(
              () ->
                  ward.onCluster("cluster", "status")
                      .succeeds()
                      .out()
                      .contains("chainmail cluster abandon n4"));
      assertThat(ward.onCluster("cluster", "abandon", "n4").succeeds().out()).startsWith("Serving");
    }
  }

  @Test
  void afterAPowerCutAnOperatorVouchesForTheZonesThatCameBack(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--witnesses=3");
      ward.awaitSettled();
      assertThat(ward.onCluster("cluster", "vouch").exitsWith(Exit.ERROR).err())
          .contains("nothing to vouch for");

      LocalCluster cluster = LocalCluster.open(ward.dir());
      cluster.nodes().forEach(Server::kill);
      cluster.witnesses().forEach(Server::kill);
      List.of("w1", "w2", "n1", "n2").forEach(name -> cluster.server(name).start());
      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(ward.onCluster("cluster", "status").succeeds().out())
                      .startsWith("UNAVAILABLE")
                      .contains("'chainmail cluster vouch'", "The witness w3 answers no node")
                      .doesNotContain("witness w1", "witness w2"));
      assertThat(ward.onCluster("cluster", "vouch").exitsWith(Exit.ERROR).err())
          .contains("without n3 and w3, you vouch that", "Nothing was changed");

      assertThat(
              ward.onCluster("cluster", "vouch", "--nothing-went-back", "--wait=60")
                  .succeeds()
                  .out())
          .startsWith("Serving");

      ward.onCluster("cluster", "start", "n3").succeeds();
      ward.onCluster("cluster", "status", "--settled=5").exitsWith(Exit.PENDING);
      ward.onCluster("cluster", "start", "w3").succeeds();
      assertThat(ward.onCluster("cluster", "status", "--settled=120").succeeds().out())
          .doesNotContain("MAY LACK");
    }
  }

  @Test
  void statusIsNotTakenFromANodeThatIsCutOff(@TempDir Path folder) throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.kill("n1");
      Server first = LocalCluster.open(ward.dir()).server("n1");
      // It listens where nobody dials, and dials where nobody listens.
      Files.writeString(
          first.config(),
          Files.readString(first.config())
              .replaceAll("peer_port = \\d+", "peer_port = " + Ports.free()));
      String nowhere = "127.0.0.1:" + Ports.free();
      first.overridePeers(Map.of("n2", nowhere, "n3", nowhere));
      first.start();
      first.awaitListening(Typed.PATIENCE);

      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(ward.onCluster("cluster", "status").succeeds().out())
                      .doesNotContain("UNAVAILABLE")
                      .containsPattern("n1 +UNREACHABLE"));
    }
  }

  @Test
  void aStartThatDidNotWaitIsNotFailedByNodesThatStartMeanwhile(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      LocalCluster cluster = LocalCluster.open(ward.dir());
      cluster.nodes().forEach(Server::kill);
      Typed starting = ward.onCluster("cluster", "start", "n1");
      await()
          .atMost(Typed.PATIENCE)
          .until(() -> cluster.server("n1").whyNotReady().orElseThrow().contains("leader"));

      cluster.nodes().forEach(Server::start);

      starting.succeeds();
    }
  }

  @Test
  void aCommandThatWatchesTheClusterOutlastsAPowerCut(@TempDir Path folder) throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.kill("n1", "n2", "n3");
      Typed watching = ward.onCluster("cluster", "status", "--settled=170");
      ward.onCluster("up", "--detach", "--no-demo").succeeds();
      watching.succeeds();
    }
  }
}
