package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.chainmail.lab.checker.Judgement;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short set of what {@code chainmail chaos} runs. A failure leaves its folder behind. */
class SeededRunsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyPromiseIsKept(long seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException, InterruptedException {
    FaultRun run =
        new FaultRun(
            seed,
            Duration.ofSeconds(20),
            new TrafficOptions().workload(),
            FaultKind.USUAL,
            Rig.LIGHT);
    Judgement judgement = run.run(folder, 0);
    assertThat(judgement.broken()).as("in %s%n%s", folder, judgement.report()).isEmpty();
    assertThat(judgement.saved()).isGreaterThan(100);
  }
}
