package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class PipeAfterARestoreIT {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  @Test
  void aProgramThatMissedAMessageGetsNoOtherPatientThanItKnew(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("ada", "bot");
      String slow = ward.create("ada", "Bed 1", "bot");
      String inAnnsTime = admitAndTellTheBot(ward, slow, "Ann", "H1");
      admitAndTellTheBot(ward, slow, "Bob", "H3");
      String changed = ward.create("ada", "Bed 2", "bot");
      admitAndTellTheBot(ward, changed, "Ann", "H1");
      ward.as("ada", "tag", changed, "--patient=Zed", "--patient-number=H2").succeeds();
      Stream.of(slow, changed).forEach(it -> ward.as("ada", "send", it, "unread").succeeds());
      String upToDate = ward.create("ada", "Bed 3", "bot");
      String longAgo = admitAndTellTheBot(ward, upToDate, "Ann", "H1");
      admitAndTellTheBot(ward, upToDate, "Bob", "H3");
      String same = ward.create("ada", "Bed 4", "bot");
      ward.as("ada", "send", same, "bed ready").succeeds();
      admitAndTellTheBot(ward, same, "Ann", "H1");
      ward.as("ada", "send", same, "unread").succeeds();
      NODES.forEach(node -> ward.onCluster("cluster", "backup", node, node + "-backup").succeeds());
      ward.onCluster("down").succeeds();
      for (String node : NODES) {
        Path data = ward.dir().resolve(node).resolve("data");
        Files.move(data, folder.resolve(node + "-lost"));
        Files.move(folder.resolve(node + "-backup"), data);
      }
      ward.up();
      ward.onCluster("cluster", "resume").succeeds();
      for (String each : List.of(slow, changed, upToDate, same)) {
        ward.as("ada", "send", each, "pulse", "--feed").succeeds();
        await()
            .atMost(Typed.PATIENCE)
            .untilAsserted(() -> ward.as("bot", "status", each).succeeds());
      }

      assertThat(send(ward, slow, inAnnsTime).path("reason").asText()).isEqualTo("patient_changed");
      assertThat(send(ward, changed, "").path("reason").asText()).isEqualTo("patient_changed");
      assertThat(send(ward, upToDate, longAgo).path("reason").asText())
          .isEqualTo("patient_changed");
      assertThat(send(ward, same, "").path("outcome").asText()).isEqualTo("saved");
    }
  }

  /** Gives the field by which the bot said what it had seen. */
  private static String admitAndTellTheBot(Ward ward, String bed, String name, String number) {
    ward.as("ada", "tag", bed, "--patient=" + name, "--patient-number=" + number).succeeds();
    JsonNode admitted = ward.as("ada", "send", bed, "admitted", "--json").succeeds().line();
    ward.as("bot", "status", bed).succeeds();
    String seen = ",'seen':" + admitted.get("index");
    assertThat(send(ward, bed, seen).path("outcome").asText()).isEqualTo("saved");
    return seen;
  }

  private static JsonNode send(Ward ward, String conversation, String more) {
    String request =
        "{'op':'send','ref':'order','conversation':'%s','text':'give'%s}"
            .formatted(conversation, more)
            .replace('\'', '"');
    return ward.as("bot", "pipe").input(List.of(request)).succeeds().lines().stream()
        .filter(it -> it.has("ref"))
        .findFirst()
        .orElseThrow();
  }
}
