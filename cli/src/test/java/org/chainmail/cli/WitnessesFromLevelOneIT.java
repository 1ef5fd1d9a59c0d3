package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the real 0.4.0, each conversation had one witness. */
@Tag("release")
class WitnessesFromLevelOneIT {
  /**
   * The ward's shard, and so its one owner, is drawn at random. Hence each witness is lost once.
   */
  @ParameterizedTest
  @ValueSource(strings = {"w1", "w2"})
  void whatOneOwnerKeptOutlastsIt(String lost, @TempDir Path folder) throws IOException {
    try (Ward next = new Ward(folder)) {
      Ward old = next.onRelease("0.4.0");
      old.up("--witnesses=2");
      old.enroll("alice", "bob");
      List<String> chats =
          Ward.numbered("Ward", 0, 4).stream().map(it -> old.create("alice", it, "bob")).toList();
      chats.forEach(chat -> old.as("alice", "send", chat, "stop dose").succeeds());
      chats.forEach(chat -> old.read("bob", chat));
      old.as("bob", "status").succeeds();
      old.onCluster("down").succeeds();

      next.onCluster("up", "--detach", "--no-demo").succeeds();
      next.awaitSettled();
      next.onCluster("cluster", "stop", lost).succeeds();

      // Bob's device is off, so only a witness can say how far he had got.
      assertThat(next.as("alice", "status").succeeds().out().lines())
          .filteredOn(line -> line.contains("confirmed through 1 by bob"))
          .hasSameSizeAs(chats);
    }
  }
}
