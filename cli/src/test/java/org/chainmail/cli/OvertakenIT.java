package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that waits to look a name up keeps its place. */
@Tag("release")
class OvertakenIT extends SharedWard {
  @BeforeAll
  static void enroll() {
    ward.enroll("ada", "ben");
  }

  @ParameterizedTest
  @ValueSource(strings = {"teamcall", "send", "line", "title"})
  void noLaterCommandGetsAheadInAStall(String how) throws Exception {
    String name = "Airway " + how;
    String chat;
    if (how.equals("title")) {
      chat = ward.create("ada", name, "ben");
      ward.as("ada", "send", chat, "hello").succeeds();
    } else {
      ward.onCluster("authority", "role", name, "--people=ben").succeeds();
      JsonNode hello = ward.as("ada", "send", name, "hello", "--json").succeeds().line();
      chat = hello.get("conversation").asText();
    }
    List<String> nodes =
        ward.status().get("nodes").valueStream().map(it -> it.get("pid").asText()).toList();

    signal("-STOP", nodes);
    try {
      var _ =
          switch (how) {
            case "teamcall" -> ward.as("ada", "teamcall", "GIVE", name, "--wait=90");
            case "line" -> ward.as("ada", "send", name, "-", "--wait=90").input(List.of("GIVE"));
            default -> ward.as("ada", "send", name, "GIVE", "--urgent", "--wait=90");
          };
      // A command that starts later, opens the device and ends shows that it has had the time.
      ward.as("ada", "outbox", chat, "--wait=1").exitStatus();
      ward.as("ada", "send", chat, "STOP", "--wait=1", "--expiry=600").exitsWith(Exit.PENDING);
    } finally {
      signal("-CONT", nodes);
    }

    List<JsonNode> read =
        await()
            .atMost(Typed.PATIENCE)
            .pollInSameThread()
            .until(() -> readAll(chat), it -> it.size() == 3);
    ward.killCommands();
    assertThat(read).map(it -> it.path("body").asText()).containsExactly("hello", "GIVE", "STOP");
  }

  private static List<JsonNode> readAll(String chat) {
    return ward.as("ben", "read", chat, "--from=0", "--json").succeeds().lines().stream()
        .filter(it -> it.has("body"))
        .toList();
  }

  private static void signal(String name, List<String> pids) throws Exception {
    String command = "kill " + name + " " + String.join(" ", pids);
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
