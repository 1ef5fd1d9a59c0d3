package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class StandingQueueTest {
  private static final long MILLI = 1_000_000;

  private final StandingQueue queue = new StandingQueue(0);
  private long nowNanos;

  @Test
  void aQueueThatNeverEmptiesCountsUntilItHasGone() {
    probe(20, _ -> 3);
    assertThat(probe(20, i -> 73 + i % 5)).isEqualTo(70);
    assertThat(probe(20, _ -> 3)).isLessThan(5);
  }

  @Test
  void burstsAndLongPathsDoNotCount() {
    assertThat(probe(20, i -> i % 10 == 0 ? 40 : 300)).isZero();
  }

  @Test
  void aLoopWithLittleToDoHasNone() {
    probe(20, _ -> 3);
    assertThat(probe(500, _ -> 73)).isZero();
  }

  private long probe(int everyMillis, IntUnaryOperator tookMillis) {
    for (int i = 0; i < 120; i++) {
      nowNanos += everyMillis * MILLI;
      queue.onTransit(tookMillis.applyAsInt(i) * MILLI, nowNanos);
    }
    return queue.delayNanos(nowNanos) / MILLI;
  }
}
