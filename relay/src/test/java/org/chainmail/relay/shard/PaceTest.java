package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest
  @CsvSource({
    // Runs a second, one in how many is urgent, a commit's time, and the proposals that they take.
    "20,    0,   3,  20,  20",
    "200,   0,   3,  200, 200",
    "1000,  0,   3,  80,  90",
    "5000,  0,   3,  80,  90",
    "20000, 0,   3,  150, 170",
    "5000,  1,   3,  125, 135",
    "5000,  500, 3,  80,  95",
    "5000,  1,   50, 40,  50",
    "20,    0,   50, 20,  20"
  })
  void aBusyShardGathersAndAQuietOneDoesNot(
      int runs, int oneIn, long commitMillis, int fewest, int most) {
    Pace pace = new Pace(0);
    int proposals = 0;
    int gathered = 0;
    boolean hurried = false;
    for (int run = 1; run <= runs; run++) {
      long now = run * SECOND / runs;
      gathered++;
      hurried |= oneIn > 0 && run % oneIn == 0;
      if (pace.waitNanos(hurried, now) == 0) {
        pace.onProposed(gathered, now);
        pace.onCommitted(commitMillis * SECOND / 1000);
        proposals++;
        gathered = 0;
        hurried = false;
      }
    }
    assertThat(proposals).isBetween(fewest, most);
  }
}
