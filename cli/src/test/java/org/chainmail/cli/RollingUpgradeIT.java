package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real last release and this build, mixed in one cluster and one conversation. */
@Tag("release")
class RollingUpgradeIT {
  @TempDir Path folder;
  private Ward next;
  private Ward last;
  private String chat;

  @BeforeEach
  void startOnTheLastRelease() {
    next = new Ward(folder);
    last = next.onPreviousRelease();
    last.up();
    last.enroll("alice", "bob", "erin");
    next.enroll("carol", "dave", "frank");
    chat = next.create("dave", "Ward 7", "alice,bob,carol,frank");
  }

  @AfterEach
  void stop() throws IOException {
    if (last != null) {
      last.killCommands();
    }
    next.close();
  }

  @Test
  void everyServerGoesForwardAndBackWhileOldAndNewDevicesTalk() {
    Typed oldSender = last.as("alice", "send", chat, "-");
    Typed newSender = next.as("carol", "send", chat, "-");
    Typed oldReader = last.as("bob", "read", chat, "--follow", "--json");
    AtomicInteger sent = new AtomicInteger();
    try (ScheduledExecutorService typist = Executors.newSingleThreadScheduledExecutor()) {
      Runnable type =
          () -> {
            oldSender.input(List.of("old " + sent.get()));
            newSender.input(List.of("new " + sent.getAndIncrement()));
          };
      var _ = typist.scheduleWithFixedDelay(type, 0, 100, TimeUnit.MILLISECONDS);

      next.onCluster("cluster", "restart").succeeds();
      assertThat(releases()).hasSize(5).doesNotContain("0.6.0");
      useWhatAWardUses();

      Stream.of("authority", "w1").forEach(last::takeOver);
      last.onCluster("cluster", "restart").succeeds();
      assertThat(releases()).startsWith("0.6.0", "0.6.0", "0.6.0");
      last.enroll("grace");
    }
    oldSender.succeeds();
    newSender.succeeds();

    next.as("dave", "send", chat, "the end").succeeds();
    await().atMost(Typed.PATIENCE).until(() -> oldReader.out().contains("the end"));
    for (List<String> texts :
        List.of(Ward.texts(oldReader.lines()), Ward.texts(next.read("dave", chat)))) {
      for (String sender : List.of("old", "new")) {
        assertThat(texts)
            .filteredOn(text -> text.startsWith(sender))
            .isEqualTo(Ward.numbered(sender, 0, sent.get()));
      }
      assertThat(texts).contains("[urgent] give 5 mg").anyMatch(text -> text.contains("node.toml"));
    }
    assertThat(Ward.texts(last.read("erin", chat))).endsWith("the end");
    last.as("alice", "status").succeeds();
    assertThat(next.status().at("/levels/active").asInt()).isEqualTo(3);
  }

  /** None of it may leave anything that the last release cannot read, on a device or a server. */
  private void useWhatAWardUses() {
    next.as("frank", "send", chat, "give 5 mg", "--urgent").succeeds();
    next.as(
            "dave",
            "send",
            chat,
            "the chart",
            "--file",
            next.dir().resolve("n1/node.toml").toString())
        .succeeds();
    next.as("dave", "add", chat, "erin").succeeds();
    next.as("dave", "remove", chat, "frank").succeeds();
    next.onCluster("authority", "revoke", "frank", "--leaver").succeeds();
    next.as("dave", "rename", chat, "Ward 8").succeeds();
  }

  private List<String> releases() {
    return next.status().findValuesAsText("release");
  }
}
