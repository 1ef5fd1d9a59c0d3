package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.lab.checker.Judgement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fault itself waits for every shard to serve again while the first node is still away. */
class SecondRestartTest {
  @Test
  void shardsServeAgainBesideASilentNodeAndKeepEveryPromise(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException, InterruptedException {
    List<FaultKind> faults = List.of(FaultKind.SECOND_RESTART);
    Judgement judgement =
        new FaultRun(3, Duration.ofSeconds(1), new TrafficOptions().workload(), faults, Rig.LIGHT)
            .run(folder, 0);
    assertThat(judgement.passed()).as("in %s%n%s", folder, judgement.report()).isTrue();
    assertThat(judgement.saved()).isGreaterThan(100);
  }
}
