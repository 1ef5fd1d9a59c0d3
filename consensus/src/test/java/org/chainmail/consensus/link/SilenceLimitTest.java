package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SilenceLimitTest {
  private final SilenceLimit silenceLimit = new SilenceLimit(0);
  private long nowNanos;

  @Test
  void onlyARealPauseEarnsMoreAndThatFadesWithinEightSeconds() {
    assertThat(tickAfter(100)).isEqualTo(8);
    assertThat(tickAfter(290)).isEqualTo(8);
    assertThat(tickAfter(500)).isEqualTo(14);
    assertThat(tickAfter(60_000)).isEqualTo(24);
    for (int i = 0; i < 79; i++) {
      tickAfter(100);
    }
    assertThat(tickAfter(100)).isEqualTo(8);
  }

  private int tickAfter(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    return silenceLimit.onTick(nowNanos);
  }
}
