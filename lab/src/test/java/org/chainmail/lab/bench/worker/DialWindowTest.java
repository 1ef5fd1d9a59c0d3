package org.chainmail.lab.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DialWindowTest {
  private final DialWindow window = new DialWindow(8);

  @Test
  void promptAnswersWidenItUpToALimit() throws InterruptedException {
    assertThat(admit()).isEqualTo(8);
    answer(100, DialWindow.PROMPT);
    assertThat(admit()).isEqualTo(11 * 8);
  }

  @Test
  void lateAnswersHoldDialsBackUntilItIsAsNarrowAsAtFirst() throws InterruptedException {
    answer(6, DialWindow.PROMPT);
    assertThat(admit()).isEqualTo(14);
    answer(100, DialWindow.PROMPT.plusMillis(1));
    for (int i = 0; i < 6; i++) {
      window.leave();
    }
    assertThat(admit()).isZero();
    window.leave();
    assertThat(admit()).isOne();
  }

  private void answer(int times, Duration took) {
    for (int i = 0; i < times; i++) {
      window.onAnswered(took);
    }
  }

  private int admit() throws InterruptedException {
    int admitted = 0;
    while (window.enter(Duration.ZERO)) {
      admitted++;
    }
    return admitted;
  }
}
