package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class CallsInAnOutageIT {
  @Test
  void aRoleIsCalledByNameWhileAnUnrelatedShardIsDown(@TempDir Path folder) throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=4");
      ward.enroll("ada", "ben");
      ward.onCluster("authority", "role", "Airway", "--people=ben").succeeds();
      String call =
          ward.as("ada", "send", "Airway", "Hello", "--json")
              .succeeds()
              .line()
              .get("conversation")
              .asText();
      List<List<String>> replicas =
          ward.status()
              .get("shards")
              .valueStream()
              .sorted(
                  Comparator.comparingInt(
                      shard ->
                          shard.get("id").asInt() == ConversationId.parse(call).shard() ? 0 : 1))
              .map(shard -> shard.get("replicas").valueStream().map(JsonNode::asText).toList())
              .toList();
      List<String> needed = replicas.getFirst();
      List<String> other =
          replicas.stream().filter(it -> !needed.containsAll(it)).findAny().orElseThrow();
      ward.kill(
          other.stream()
              .sorted(Comparator.comparing(needed::contains))
              .limit(2)
              .toArray(String[]::new));

      ward.as("ada", "teamcall", "Arrest", "Airway", "--watch=0").exitsWith(Exit.PENDING);
      ward.as("ada", "send", "Airway", "Bed 4").succeeds();

      assertThat(Ward.texts(ward.read("ben", call)))
          .containsExactly("Hello", "[urgent] Arrest", "Bed 4");
    }
  }
}
