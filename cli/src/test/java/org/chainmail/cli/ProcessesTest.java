package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.chainmail.cluster.Processes;
import org.chainmail.cluster.Waiting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  void aStrangerWithTheIdOfAnEndedProcessIsNeitherAwaitedNorKilled(@TempDir Path dir)
      throws IOException {
    assumeTrue(
        System.getProperty("os.name").equals("Linux")
            && Processes.exitStatus(withOwnIds("true").start(), PATIENCE) == 0,
        "this system gives a user no process ids of her own");
    Path log = dir.resolve("log");

    Process run =
        withOwnIds(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Reuse.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    assertThat(Processes.exitStatus(run, PATIENCE)).as(Files.readString(log)).isZero();
  }

  @Test
  void aProcessThatOutstaysItsLimitIsKilled() throws IOException {
    Process sleeper = new ProcessBuilder("sleep", "600").start();

    assertThatThrownBy(() -> Processes.exitStatus(sleeper, Duration.ofMillis(50)))
        .hasMessageContaining("did not end");
    assertThat(sleeper.isAlive()).isFalse();
  }

  private static ProcessBuilder withOwnIds(String... command) {
    var words = new ArrayList<>(List.of("unshare", "-Urpf", "--mount-proc", "--kill-child"));
    words.addAll(List.of(command));
    return new ProcessBuilder(words);
  }

  /** Runs where it may choose the next id. */
  public static final class Reuse {
    public static void main(String[] arguments) throws Exception {
      Process ended;
      Process stranger;
      do { // A new thread of this JVM may take the id first.
        ended = new ProcessBuilder("true").start();
        Processes.exitStatus(ended, PATIENCE);
        Thread.sleep(30); // A start is dated to 10 ms.
        Files.writeString(Path.of("/proc/sys/kernel/ns_last_pid"), "" + (ended.pid() - 1));
        stranger = new ProcessBuilder("sh", "-c", "sleep 600; true").start();
      } while (stranger.pid() != ended.pid());
      Process parent = stranger;
      Waiting.until(PATIENCE, () -> parent.children().findAny().isPresent());

      Processes.killWithDescendants(ended);

      assertThat(Processes.whenEnded(ended).get(1, TimeUnit.MINUTES)).isZero();
      assertThat(stranger.isAlive()).isTrue();
      assertThat(stranger.children()).hasSize(1);
    }
  }
}
