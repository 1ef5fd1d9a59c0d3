package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipeOutputTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipeIsNotDoneWhileACallOrANoticeIsPending(boolean ended) throws InterruptedException {
    PipeOutput output = new PipeOutput(new PipeCommand());
    output.alsoAwait(() -> ended);

    assertThat(output.awaitOutcomes(Duration.ofMillis(50))).isEqualTo(ended);
  }
}
