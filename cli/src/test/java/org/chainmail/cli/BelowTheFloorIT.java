package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This build meets the real 0.5.0, running at feature level 2. */
@Tag("release")
class BelowTheFloorIT {
  private static final String REFUSAL =
      "the hospital is at feature level 2, and this release needs level 3. Run 0.6.0 on every server";

  @TempDir Path folder;
  private Ward next;
  private Ward old;
  private String chat;

  @BeforeEach
  void startAtLevelTwo() {
    next = new Ward(folder);
    old = next.onRelease("0.5.0");
    old.up();
    old.enroll("alice", "bob", "carol");
    chat = old.create("alice", "Ward 7", "bob,carol");
    old.read("carol", chat);
    old.as("bob", "send", chat, "before").succeeds();
  }

  @AfterEach
  void stop() throws IOException {
    if (old != null) {
      old.killCommands();
    }
    next.close();
  }

  @Test
  void nothingMixesAndEveryServerCanGoBackUntilAllAreStartedAfresh() throws IOException {
    assertThat(next.onCluster("cluster", "restart").exitsWith(Exit.ERROR).err()).contains(REFUSAL);
    aServerWaitsAndLeavesItsDiskAlone("n1", "node");
    aServerWaitsAndLeavesItsDiskAlone("w1", "witness");
    theAuthorityRefusesItsWork();
    assertThat(
            next.as("carol", "send", chat, "kept", "--wait=5", "--expiry=3600")
                .exitsWith(Exit.PENDING)
                .err())
        .contains(REFUSAL);
    old.as("bob", "send", chat, "still at level 2").succeeds();
    assertThat(Ward.texts(old.read("alice", chat))).containsExactly("before", "still at level 2");

    next.onCluster("down").succeeds();
    assertThat(next.onCluster("up", "--detach", "--no-demo").succeeds().err())
        .contains("rises to feature level 3");

    assertThat(next.status().at("/levels/active").asInt()).isEqualTo(3);
    assertThat(old.as("bob", "send", chat, "shut out", "--wait=15").exitsWith(Exit.PENDING).err())
        .contains("too old for the hospital");
    next.as("carol", "outbox", chat).succeeds();
    assertThat(Ward.texts(next.read("alice", chat)))
        .containsExactly("before", "still at level 2", "kept");
  }

  private void aServerWaitsAndLeavesItsDiskAlone(String name, String kind) throws IOException {
    old.onCluster("cluster", "stop", name).succeeds();
    Map<Path, FileTime> before = allButItsDirectory(name);
    assertThat(next.onCluster("cluster", "start", name).exitsWith(Exit.ERROR).err())
        .contains(REFUSAL);

    Typed server = next.type(kind, "cluster/%s/%s.toml".formatted(name, kind));
    await().atMost(Typed.PATIENCE).until(() -> (server.out() + server.err()).contains(REFUSAL));
    await()
        .atMost(Typed.PATIENCE)
        .pollInSameThread()
        .until(() -> next.onCluster("cluster", "level").succeeds().out().contains("level 4"));
    server.kill();

    assertThat(allButItsDirectory(name)).isNotEmpty().isEqualTo(before);
    old.onCluster("cluster", "start", name).succeeds();
  }

  private void theAuthorityRefusesItsWork() {
    next.takeOver("authority");
    assertThat(next.onCluster("authority", "invite", "dave").exitsWith(Exit.ERROR).err())
        .contains(REFUSAL);
    assertThat(next.onCluster("cluster", "level", "3").exitsWith(Exit.ERROR).err())
        .contains("n1 runs 0.5.0, which has no level 3");
    old.takeOver("authority");
  }

  private Map<Path, FileTime> allButItsDirectory(String server) throws IOException {
    Path data = next.dir().resolve(server).resolve("data");
    Map<Path, FileTime> written = new HashMap<>();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.filter(it -> !it.startsWith(data.resolve("directory"))).toList()) {
        written.put(file, Files.getLastModifiedTime(file));
      }
    }
    return written;
  }
}
