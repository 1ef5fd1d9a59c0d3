package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class PipeInAnOutageIT {
  @Test
  void anotherCommandsSendToADeadShardHoldsUpNoCallElsewhere(@TempDir Path folder)
      throws Exception {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=4");
      ward.enroll("ada", "ben");
      String live = ward.create("ada", "Live", "ben");
      JsonNode status = ward.status();
      List<String> needed = replicasOf(live, status);
      String dead =
          Stream.generate(() -> ward.create("ada", "Dead", "ben"))
              .limit(50)
              .filter(it -> !needed.containsAll(replicasOf(it, status)))
              .findFirst()
              .orElseThrow();
      ward.kill(
          replicasOf(dead, status).stream()
              .sorted(Comparator.comparing(needed::contains))
              .limit(2)
              .toArray(String[]::new));
      Path chart = folder.resolve("chart");
      assertThat(new ProcessBuilder("mkfifo", chart.toString()).start().waitFor()).isZero();
      Typed pipe = ward.as("ada", "pipe", "--wait=5").input(List.of(send("hello", live, "")));
      assertThat(answerTo("hello", pipe).path("outcome").asText()).isEqualTo("saved");

      pipe.input(
          List.of(
              send("chart", live, ",'file':'%s'".formatted(chart)),
              send("order", dead, ""),
              send("call", live, ",'urgent':true")));
      Thread.sleep(3000); // So that what follows is dated later.
      ward.as("ada", "send", dead, "STOP", "--wait=3").exitsWith(Exit.PENDING);
      Files.writeString(chart, "a chart");

      assertThat(answerTo("call", pipe).path("outcome").asText()).isEqualTo("saved");
      assertThat(ward.as("ada", "outbox", dead, "--wait=1").exitsWith(Exit.PENDING).out())
          .containsSubsequence("order", "STOP");
    }
  }

  private static List<String> replicasOf(String conversation, JsonNode status) {
    return status
        .get("shards")
        .valueStream()
        .filter(shard -> shard.get("id").asInt() == ConversationId.parse(conversation).shard())
        .flatMap(shard -> shard.get("replicas").valueStream().map(JsonNode::asText))
        .toList();
  }

  private static String send(String text, String conversation, String more) {
    return "{'op':'send','ref':'%s','text':'%s','conversation':'%s','expiry':86400%s}"
        .formatted(text, text, conversation, more)
        .replace('\'', '"');
  }

  private static JsonNode answerTo(String ref, Typed pipe) {
    return await("an answer to " + ref)
        .atMost(Typed.PATIENCE)
        .until(
            () -> pipe.lines().stream().filter(it -> it.path("ref").asText().equals(ref)).toList(),
            answers -> !answers.isEmpty())
        .getFirst();
  }
}
