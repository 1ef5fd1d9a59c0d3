package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A team call that waits to look a role up counts as of when it was given. */
@Tag("release")
class OvertakenIT extends SharedWard {
  @Test
  void itIsMarkedIfALaterCommandGetsAhead() throws Exception {
    ward.enroll("ada", "ben");
    ward.onCluster("authority", "role", "Airway", "--people=ben").succeeds();
    JsonNode hello = ward.as("ada", "send", "Airway", "hello", "--json").succeeds().line();
    String chat = hello.get("conversation").asText();
    List<String> nodes =
        ward.status().get("nodes").valueStream().map(it -> it.get("pid").asText()).toList();

    signal("-STOP", nodes);
    try {
      var _ = ward.as("ada", "teamcall", "GIVE by call", "Airway");
      // A command that starts later, opens the device and ends shows that it has had the time.
      ward.as("ada", "outbox", chat, "--wait=1").exitStatus();
      Thread.sleep(3000);
      ward.as("ada", "send", chat, "STOP", "--wait=1", "--expiry=600").exitsWith(Exit.PENDING);
    } finally {
      signal("-CONT", nodes);
    }

    List<JsonNode> read =
        await()
            .atMost(Typed.PATIENCE)
            .pollInSameThread()
            .until(() -> readAll(chat), it -> it.size() == 3);
    assertThat(read.get(1).path("body").asText()).isEqualTo("STOP");
    long stop = read.get(1).get("index").asLong();
    assertThat(read.get(2).path("overtaken_by").asLong()).as("%s", read.get(2)).isEqualTo(stop);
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
