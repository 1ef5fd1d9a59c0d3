package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is saved stays saved, whichever nodes are killed, and nothing is saved by a minority. */
@Tag("release")
class CrashIT {
  private static final int BURST = 300;

  @Test
  void savedMessagesOutliveTheLeaderAndThenEveryNode(@TempDir Path folder) throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("alice", "bob");
      String chat = ward.create("alice", "Ward 7", "bob");
      Typed reader = ward.as("bob", "read", chat, "--follow", "--json");
      Typed sender = ward.as("alice", "send", chat, "-", "--json");
      List<String> written = new ArrayList<>();

      int shard = ConversationId.parse(chat).shard();
      String leader = ward.status().get("shards").get(shard).get("leader").asText();
      sendDuring(() -> ward.kill(leader), sender, written);
      awaitLines(sender, written.size());

      ward.onCluster("cluster", "start", leader).succeeds();
      ward.onCluster("cluster", "status", "--settled=120").succeeds();
      sendDuring(() -> ward.kill("n1", "n2", "n3"), sender, written);
      ward.up();

      List<JsonNode> receipts = sender.succeeds().lines();
      List<JsonNode> history = ward.read("alice", chat);
      assertThat(Ward.texts(history)).isEqualTo(written);
      assertThat(places(history)).isEqualTo(places(receipts));
      awaitLines(reader, written.size());
      assertThat(reader.lines()).isEqualTo(history);
      assertThat(reader.err()).doesNotContain("ALARM");

      ward.kill("n1", "n2");
      JsonNode stuck =
          ward.as("alice", "send", chat, "no majority", "--wait=2", "--expiry=600", "--json")
              .exitsWith(Exit.PENDING)
              .line();
      assertThat(stuck.get("outcome").asText()).isEqualTo("pending");
      assertThat(reader.lines()).isEqualTo(history);

      ward.up();
      ward.as("alice", "outbox", chat).succeeds();
      written.add("no majority");
      assertThat(Ward.texts(ward.read("bob", chat))).isEqualTo(written);
    }
  }

  /** Keeps lines flowing from before the fault until after it. */
  private static void sendDuring(Runnable fault, Typed sender, List<String> written) {
    write(sender, written, BURST);
    awaitLines(sender, written.size() - BURST + 1);
    CompletableFuture<Void> happened = CompletableFuture.runAsync(fault);
    await()
        .atMost(Typed.PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .pollInSameThread()
        .until(
            () -> {
              write(sender, written, written.size() - sender.lines().size() < BURST ? 10 : 0);
              return happened.isDone();
            });
    happened.join();
    write(sender, written, 10);
  }

  private static void write(Typed sender, List<String> written, int count) {
    if (count > 0) {
      List<String> lines = Ward.numbered("dose", written.size(), written.size() + count);
      sender.input(lines);
      written.addAll(lines);
    }
  }

  private static void awaitLines(Typed command, int count) {
    await().atMost(Typed.PATIENCE).until(() -> command.lines().size() >= count);
  }

  private static List<String> places(List<JsonNode> lines) {
    return lines.stream().map(line -> line.get("index") + " " + line.get("hash")).toList();
  }
}
