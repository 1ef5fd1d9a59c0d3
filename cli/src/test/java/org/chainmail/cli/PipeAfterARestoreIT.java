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
  void aProgramThatMissedAMessageKeepsThePatientThatItKnewAndGetsNoOther(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("ada", "bot");
      String same = knownToTheBot(ward, "Bed 1");
      String changed = knownToTheBot(ward, "Bed 2");
      ward.as("ada", "tag", changed, "--patient=Zed", "--patient-number=H2").succeeds();
      Stream.of(same, changed).forEach(it -> ward.as("ada", "send", it, "unread").succeeds());
      NODES.forEach(node -> ward.onCluster("cluster", "backup", node, node + "-backup").succeeds());
      ward.onCluster("down").succeeds();
      for (String node : NODES) {
        Path data = ward.dir().resolve(node).resolve("data");
        Files.move(data, folder.resolve(node + "-lost"));
        Files.move(folder.resolve(node + "-backup"), data);
      }
      ward.up();
      ward.onCluster("cluster", "resume").succeeds();
      for (String each : List.of(same, changed)) {
        ward.as("ada", "send", each, "pulse", "--feed").succeeds();
        await()
            .atMost(Typed.PATIENCE)
            .untilAsserted(() -> ward.as("bot", "status", each).succeeds());
      }

      assertThat(send(ward, same, "").path("outcome").asText()).isEqualTo("saved");
      ward.as("bot", "send", same, "-").input(List.of("typed")).succeeds();
      assertThat(send(ward, changed, "").path("reason").asText()).isEqualTo("patient_changed");
      assertThat(ward.read("ada", same).reversed().subList(0, 2))
          .allSatisfy(it -> assertThat(it.path("patient").asText()).isEqualTo("Ann"))
          .allSatisfy(it -> assertThat(it.path("crossed").asBoolean()).isTrue());
    }
  }

  private static String knownToTheBot(Ward ward, String title) {
    String bed = ward.create("ada", title, "bot");
    ward.as("ada", "send", bed, "bed ready").succeeds();
    ward.as("ada", "tag", bed, "--patient=Ann", "--patient-number=H1").succeeds();
    JsonNode admitted = ward.as("ada", "send", bed, "admitted", "--json").succeeds().line();
    ward.as("bot", "status", bed).succeeds();
    assertThat(send(ward, bed, ",'seen':" + admitted.get("index")).path("outcome").asText())
        .isEqualTo("saved");
    return bed;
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
