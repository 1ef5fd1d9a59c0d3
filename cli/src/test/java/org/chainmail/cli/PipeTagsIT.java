package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class PipeTagsIT {
  private static final String BOB = ",'patient':'Bob','patient_number':'H2'";

  @Test
  void aTagThatWasReadWithNoConnectionOverwritesNoLaterOne(@TempDir Path folder) throws Exception {
    try (Ward ward = new Ward(folder)) {
      String bed = annsBed(ward);
      ward.as("ada", "add", bed, "bot", "--admin").succeeds();
      Typed pipe = ward.as("bot", "pipe", "--wait=600");
      assertThat(ask(pipe, "status", bed, "").path("title").asText()).contains("Ann");
      ward.kill("n1");
      pipe.input(request("tag", "stale", bed, BOB));
      Thread.sleep(3000); // Nothing tells when a line has been read.
      pipe.signal("-STOP");
      ward.onCluster("cluster", "start", "n1").succeeds();
      ward.as("ada", "tag", bed, "--patient=Zed", "--patient-number=H3", "--wait=120").succeeds();
      pipe.signal("-CONT");

      assertThat(answerTo(pipe, "stale").path("reason").asText()).isEqualTo("changed_since");
      assertThat(ask(pipe, "status", bed, "").path("title").asText()).contains("Zed");
    }
  }

  @Test
  void aRepeatOfARefusedTagGuardsOnlyThePatientWhomItWasToReplace(@TempDir Path folder)
      throws Exception {
    try (Ward ward = new Ward(folder)) {
      String bed = annsBed(ward);
      String tag = BOB + ",'id':'%s'".formatted("b".repeat(32));
      for (String expected : List.of("refused", "refused", "saved")) {
        if (expected.equals("saved")) {
          ward.as("ada", "tag", bed, "--patient=Zed", "--patient-number=H3").succeeds();
        }
        Typed pipe = ward.as("bot", "pipe");
        ask(pipe, "status", bed, "");
        assertThat(ask(pipe, "tag", bed, tag).path("reason").asText()).isEqualTo("not_an_admin");
        JsonNode answer = ask(pipe, "send", bed, ",'text':'K 6.9','feed':true");

        assertThat(answer.path("outcome").asText()).as("%s", answer).isEqualTo(expected);
        pipe.succeeds();
      }
    }
  }

  private static String annsBed(Ward ward) {
    ward.up("--nodes=1");
    ward.enroll("ada", "bot");
    String bed = ward.create("ada", "Bed 4", "bot");
    ward.as("ada", "tag", bed, "--patient=Ann", "--patient-number=H1").succeeds();
    ward.read("bot", bed);
    return bed;
  }

  private static JsonNode ask(Typed pipe, String op, String bed, String more) {
    String ref = "r" + pipe.lines().size();
    return answerTo(pipe.input(request(op, ref, bed, more)), ref);
  }

  private static List<String> request(String op, String ref, String bed, String more) {
    return List.of(
        "{'op':'%s','ref':'%s','conversation':'%s'%s}"
            .formatted(op, ref, bed, more)
            .replace('\'', '"'));
  }

  private static JsonNode answerTo(Typed pipe, String ref) {
    return await("an answer to " + ref)
        .atMost(Typed.PATIENCE)
        .until(
            () -> pipe.lines().stream().filter(it -> it.path("ref").asText().equals(ref)).toList(),
            answers -> !answers.isEmpty())
        .getFirst();
  }
}
