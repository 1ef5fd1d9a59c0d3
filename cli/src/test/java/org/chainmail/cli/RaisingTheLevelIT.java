package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * From the real last release to the newest feature level, with a node down and a crash on the way.
 */
@Tag("release")
class RaisingTheLevelIT {
  private static final String LEVEL = String.valueOf(Level.NEWEST.number());

  @TempDir Path folder;
  private Ward next;
  private Ward last;
  private String chat;

  @BeforeEach
  void startOnTheLastRelease() {
    next = new Ward(folder);
    last = next.onPreviousRelease();
    last.up();
    last.enroll("alice", "bob");
    chat = last.create("alice", "Ward 7", "bob");
    last.as("bob", "send", chat, "before").succeeds();
  }

  @AfterEach
  void stop() throws IOException {
    if (last != null) {
      last.killCommands();
    }
    next.close();
  }

  @Test
  void itRisesOnlyWhenAllAreReadyAndThenShutsTheLastReleaseOut() throws Exception {
    last.kill("n3");
    assertThat(raise().exitsWith(Exit.ERROR).err())
        .contains("authority runs 0.6.0, which has no level 4");
    Stream.of("w1", "n1", "n2", "authority").forEach(next::takeOver);
    next.as("alice", "send", chat, "while n3 is down").succeeds();
    assertThat(raise().exitsWith(Exit.ERROR).err()).contains("n3 is not following the authority");

    last.onCluster("cluster", "start", "n3").succeeds();
    assertThat(raise().exitsWith(Exit.ERROR).err()).contains("n3 runs 0.6.0, which has no level 4");
    next.onCluster("cluster", "stop", "n3").succeeds();
    Path disk = next.dir().resolve("n3/data");
    Path oldDisk = folder.resolve("old-disk");
    new Typed(new ProcessBuilder("cp", "-a", disk.toString(), oldDisk.toString()), folder)
        .succeeds();
    next.onCluster("cluster", "start", "n3").succeeds();
    assertThat(raise().exitsWith(Exit.ERROR).err()).contains("support level 4: 1.", "--shut-out 1");
    assertThat(next.onCluster("cluster", "level").succeeds().out())
        .contains("Feature level 3.", "Their users: bob.");

    crashWhileRaising();
    raise("--shut-out=1").succeeds();
    assertThat(next.status().at("/levels/active").asText()).isEqualTo(LEVEL);

    anOldBotSaysWhyItEndsAndTheOperatorIsTold();
    anOldDeviceIsToldToUpdateAndLosesNothing();
    theLastReleaseRefusesEveryFolder();
    anOldDiskGetsNoLinkUntilItsNodeIsUpgraded(disk, oldDisk);
  }

  private Typed raise(String... options) {
    return next.onCluster(
        Stream.concat(Stream.of("cluster", "level", LEVEL), Stream.of(options))
            .toArray(String[]::new));
  }

  /** Every server is killed as soon as the authority has begun to write. */
  private void crashWhileRaising() throws IOException {
    List<ProcessHandle> servers =
        next.status().findValues("pid").stream()
            .map(pid -> ProcessHandle.of(pid.asLong()).orElseThrow())
            .toList();
    Path directory = next.dir().resolve("authority/data/directory");
    long size = Files.size(directory);
    Typed raising = raise("--shut-out=1");
    await()
        .atMost(Typed.PATIENCE)
        .pollInSameThread()
        .pollInterval(Duration.ofNanos(1))
        .until(() -> Files.size(directory) > size);
    servers.forEach(ProcessHandle::destroyForcibly);
    raising.kill();
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> !next.status().findValuesAsText("up").contains("true"));
    next.onCluster("up", "--detach", "--no-demo").succeeds();
  }

  private void anOldBotSaysWhyItEndsAndTheOperatorIsTold() throws IOException {
    for (String[] bot : List.of(new String[] {"pipe"}, new String[] {"read", chat, "--follow"})) {
      Typed running = last.as("bob", bot);
      await()
          .atMost(Typed.PATIENCE)
          .until(() -> running.err().contains("too old for the hospital"));
      running.exitsWith(Exit.ERROR);
    }
    StringBuilder logs = new StringBuilder();
    for (String node : List.of("n1", "n2", "n3")) {
      logs.append(Files.readString(next.dir().resolve(node).resolve("log")));
    }
    assertThat(logs).contains("A program of bob is too old");
  }

  private void anOldDeviceIsToldToUpdateAndLosesNothing() {
    assertThat(
            last.as("bob", "send", chat, "kept", "--wait=30", "--expiry=3600")
                .exitsWith(Exit.PENDING)
                .err())
        .contains("too old for the hospital", "Update it");
    next.as("bob", "outbox", chat).succeeds();
    for (String device : List.of("bob", "alice")) {
      assertThat(Ward.texts(next.read(device, chat)))
          .containsExactly("before", "while n3 is down", "kept");
      next.as(device, "status").succeeds();
    }
  }

  private void theLastReleaseRefusesEveryFolder() {
    for (String server : List.of("authority", "w1", "n3")) {
      next.onCluster("cluster", "stop", server).succeeds();
      assertThat(last.onCluster("cluster", "start", server).exitsWith(Exit.ERROR).err())
          .contains("has format version 4, and this release reads 1 to 3");
    }
    Stream.of("authority", "w1").forEach(next::takeOver);
  }

  private void anOldDiskGetsNoLinkUntilItsNodeIsUpgraded(Path disk, Path oldDisk)
      throws IOException {
    Files.move(disk, folder.resolve("new-disk"));
    Files.move(oldDisk, disk);
    Typed starting = last.onCluster("cluster", "start", "n3");
    awaitInLog("n1", "No link with n3: the cluster is at feature level 4");
    awaitInLog("n3", "this server must be upgraded");
    starting.kill();
    next.as("alice", "send", chat, "without n3").succeeds();

    next.takeOver("n3");
    next.awaitSettled();
    next.kill("n1");
    next.as("bob", "send", chat, "with n3").succeeds();
  }

  private void awaitInLog(String server, String words) {
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> Files.readString(next.dir().resolve(server).resolve("log")).contains(words));
  }
}
