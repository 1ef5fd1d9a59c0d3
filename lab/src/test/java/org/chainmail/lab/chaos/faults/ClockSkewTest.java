package org.chainmail.lab.chaos.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import org.chainmail.cluster.JavaCommand;
import org.chainmail.cluster.Launch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockSkewTest {
  @Test
  void aRunningProcessSeesTheJumpExceptInTheLabsOwnCode(@TempDir Path folder) throws IOException {
    ClockSkew clocks = new ClockSkew(folder);
    Launch launch = Launch.DEFAULT.withJvmOptions(clocks.jvmOption("child"));
    Process child = new ProcessBuilder(JavaCommand.of(Child.class.getName(), launch)).start();
    try (BufferedReader lines = child.inputReader()) {
      assertThat(hoursOff(lines)).containsOnly("0");
      clocks.set("child", Duration.ofHours(-2));
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInterval(Duration.ofMillis(1))
          .untilAsserted(() -> assertThat(hoursOff(lines)).containsExactly("-2", "-2", "-2"));
    } finally {
      child.destroyForcibly();
    }
  }

  private static List<String> hoursOff(BufferedReader lines) throws IOException {
    return Splitter.on(' ').splitToList(lines.readLine());
  }

  /** Prints how far each of the JDK's clocks is from the one that this class reads itself. */
  static final class Child {
    @SuppressWarnings("JavaUtilDate") // TLS checks certificates against it.
    public static void main(String[] args) throws InterruptedException {
      while (true) {
        System.out.printf(
            "%d %d %d%n",
            hoursOff(Instant.now().toEpochMilli()),
            hoursOff(InstantSource.system().millis()),
            hoursOff(new Date().getTime()));
        Thread.sleep(20);
      }
    }

    private static long hoursOff(long millis) {
      return Math.round((millis - System.currentTimeMillis()) / 3.6e6);
    }
  }
}
