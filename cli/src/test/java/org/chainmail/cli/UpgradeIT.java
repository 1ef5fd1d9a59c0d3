package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hospitals that earlier releases ran and restored, as the scripts in fixtures left them. */
@Tag("release")
class UpgradeIT extends RecordedHospital {
  /** The replicas have stored each other's addresses. No other test uses these ports. */
  private static final int RECORDED_FIRST_PORT = 15_440;

  private static final int CONTINUED_FIRST_PORT = 15_460;

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void aRestoredHospitalOpensWhole(String release) throws IOException {
    everythingIsShownAsBeforeAndCarriesOn(release, RECORDED_FIRST_PORT);
  }

  /** In 0.1.0 an admin founded each successor by hand, and the authority announced no restore. */
  @Test
  void aWardThatAnAdminContinuedGoesOnThere() throws IOException {
    Fixtures.unpack(Path.of("src/test/fixtures/continued/0.1.0.zip"), folder);
    String old = Files.readString(folder.resolve("old")).strip();
    String successor = Files.readString(folder.resolve("new")).strip();
    await().atMost(Typed.PATIENCE).until(() -> Ports.areFree(CONTINUED_FIRST_PORT, PORTS));
    try (Ward ward = new Ward(folder)) {
      ward.onCluster("up", "--detach", "--no-demo").succeeds();

      for (String device : List.of("alice", "bob")) {
        Typed closed = ward.as(device, "read", old, "--json").exitsWith(Exit.PENDING);
        assertShownAs(device + ".old", closed.lines());
        assertShownAs(device + ".new", ward.read(device, successor));
      }
      for (String file : List.of("before.export", "after.export")) {
        assertThat(ward.onCluster("audit", file).succeeds().out()).contains("SOUND");
      }
      ward.as("bob", "send", "Ward 7", "after the upgrade").succeeds();
      ward.onCluster("cluster", "resume").succeeds();
      // One open shard is what three nodes are given anew, and none can ever be removed.
      assertThat(ward.status().get("shards")).hasSize(2);
      ward.as("alice", "send", "Ward 7", "after the resume").succeeds();

      assertThat(Ward.texts(ward.read("bob", "Ward 7")))
          .containsExactly("after the restore", "after the upgrade", "after the resume");
    }
  }
}
