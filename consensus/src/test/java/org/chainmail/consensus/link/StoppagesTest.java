package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.chainmail.consensus.placement.Slowness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoppagesTest {
  private static final long MILLI = 1_000_000;

  private final Stoppages node = new Stoppages(0);
  private long nowNanos;

  @Test
  void aStutterIsGrossAndReportedByItsFourthStopAndForgottenAfterItEnds() {
    assertThat(recognitions(2, 20, 60)).isZero();
    assertThat(recognitions(2, 20, 60)).isEqualTo(2);
    assertThat(slowness()).isEqualTo(Slowness.GROSS);

    recognitions(100, 20, 60);
    assertThat(node.delayNanos(nowNanos + 3000 * MILLI)).isZero();
  }

  @Test
  void oneLongPauseRarePausesAndABusyProcessorAreNoSlowness() {
    recognitions(1, 20, 30_000);
    assertThat(slowness()).isEqualTo(Slowness.NONE);
    recognitions(100, 2000, 60);
    assertThat(slowness()).isEqualTo(Slowness.NONE);
    recognitions(1000, 20, 8);
    assertThat(slowness()).isEqualTo(Slowness.NONE);
  }

  /** Either delays far more than 1% of the messages, and another node would do better. */
  @ParameterizedTest
  @CsvSource({"300, 60", "10, 20"})
  void losingASixthOfTheTimeInLongStopsOrMostOfItInShortOnesIsGross(int runs, int stands) {
    recognitions(200, runs, stands);
    assertThat(slowness()).isEqualTo(Slowness.GROSS);
  }

  /** Its pauses average 20 ms, and a beat notices only the rest of one. */
  @ParameterizedTest
  @CsvSource({"0.38, 0.95, 1", "0.2, 0.5, 1", "0.02, 0, 0.1"})
  void aHostThatTakesMuchOfTheTimeMakesItSlowMostOfTheTime(double lost, double least, double most) {
    SplittableRandom random = new SplittableRandom(1);
    int beats = 20_000;
    int slow = 0;
    for (int beat = 0; beat < beats; beat++) {
      recognitions(1, 20, random.nextDouble() < lost ? (int) (20 * random.nextExponential()) : 0);
      slow += slowness() == Slowness.NONE ? 0 : 1;
    }
    assertThat((double) slow / beats).isBetween(least, most);
  }

  private Slowness slowness() {
    return Slowness.of(node.delayNanos(nowNanos) / MILLI, 1);
  }

  private int recognitions(int stops, int runsMillis, int standsMillis) {
    int count = 0;
    for (int i = 0; i < stops; i++) {
      nowNanos += (runsMillis + standsMillis) * MILLI;
      count += node.onStoodStill(standsMillis * MILLI, nowNanos) ? 1 : 0;
    }
    return count;
  }
}
