package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A thread that takes a turn each millisecond, and four loops. */
class SpareTimeTest {
  private static final long MILLI = 1_000_000;

  private final SpareTime spareTime = new SpareTime(4, 0);
  private long nowNanos;

  @Test
  void asManyLoopsAreServedAsFit() {
    assertThat(servedAfter(1000, 150_000)).isEqualTo(4);
    assertThat(servedAfter(1000, 350_000)).isEqualTo(2);
    assertThat(servedAfter(1000, 100_000)).isEqualTo(4);
  }

  @Test
  void aStallEarnsALongRest() {
    takeTurn(20 * MILLI);
    assertThat(servedAfter(900, 0)).isZero();
    assertThat(servedAfter(200, 0)).isEqualTo(4);
  }

  @Test
  void aTurnEndsOnceItHasWorkedLong() {
    assertThat(takeTurn(2 * MILLI)).isEqualTo(2);
  }

  @Test
  void beingHeldUpEarnsNoRest() {
    nowNanos = 20 * MILLI;
    spareTime.onTurn(0, nowNanos, MILLI);
    assertThat(takeTurn(0)).isEqualTo(4);
  }

  private int servedAfter(int turns, long nanosForEachLoop) {
    int served = 0;
    for (int turn = 0; turn < turns; turn++) {
      served = takeTurn(nanosForEachLoop);
    }
    return served;
  }

  private int takeTurn(long nanosForEachLoop) {
    long startNanos = nowNanos;
    int served = 0;
    for (int loop = 0; loop < 4; loop++) {
      if (spareTime.allows(loop, nowNanos - startNanos, nowNanos)) {
        served++;
        nowNanos += nanosForEachLoop;
      }
    }
    spareTime.onTurn(startNanos, nowNanos, nowNanos - startNanos);
    nowNanos = Math.max(nowNanos, startNanos + MILLI);
    return served;
  }
}
