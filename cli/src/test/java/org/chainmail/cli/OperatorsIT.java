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
class OperatorsIT {
  @Test
  void scopesHoldAndActsAreLoggedWhileTheAuthorityGrowsToThreeAndLosesOne(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=1", "--witnesses=0");
      Path own = ward.dir().resolve("operator");
      Path desk = folder.resolve("desk");
      ward.onCluster(
              "authority", "certify", "operator", "dee", "--scope=help-desk", "--out=" + desk)
          .succeeds();
      ward.onCluster("cluster", "stop", "authority").succeeds();
      ward.onCluster("cluster", "backup", "n1", folder.resolve("copy").toString()).succeeds();
      ward.takeOver("n1");
      ward.onCluster("cluster", "start", "authority").succeeds();

      ward.onCluster("cluster", "restart", "--three-authorities").succeeds();
      ward.onCluster("cluster", "stop", "authority").succeeds();
      Files.move(own, folder.resolve("first"));
      Files.move(desk, own);

      ward.enroll("ada");
      assertThat(
              ward.onCluster("cluster", "backup", "n1", folder.resolve("more").toString())
                  .exitsWith(Exit.ERROR)
                  .err())
          .contains("the scope 'cluster'");
      assertThat(ward.onCluster("cluster", "busiest").exitsWith(Exit.ERROR).err())
          .contains("the scope 'cluster'");
      assertThat(ward.onCluster("authority", "operators").succeeds().out())
          .containsPattern("dee +help-desk");
      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () -> {
                assertThat(ward.onCluster("cluster", "status").succeeds().out())
                    .contains("The authority: authority is NOT HEARD", " leads");
                assertThat(ward.onCluster("authority", "log").succeeds().out())
                    .contains("dee invite ada")
                    .containsOnlyOnce("(says n1) operator cluster backup_to");
              });
    }
  }
}
