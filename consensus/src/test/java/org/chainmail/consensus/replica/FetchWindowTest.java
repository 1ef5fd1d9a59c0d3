package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Against a model of a link, on which chunks queue once they fill the round trip. */
class FetchWindowTest {
  private final FetchWindow window = new FetchWindow();

  @ParameterizedTest
  @CsvSource({"4200, 200", "4200, 5000", "4200, 20000", "420, 200", "420, 2000", "42000, 1000"})
  void itKeepsALinkOverHalfBusyAndItsQueueShort(long chunkMicros, long roundTripMicros) {
    long elapsedMicros = 0;
    long queuedMicros = 0;
    int chunks = 2000;
    for (int i = 0; i < chunks; i++) {
      int size = window.size();
      long micros = Math.max(chunkMicros + roundTripMicros, size * chunkMicros);
      elapsedMicros += (micros + fetch(micros)) / size;
      queuedMicros += micros - chunkMicros - roundTripMicros;
    }
    assertThat(elapsedMicros).isLessThan(2 * chunkMicros * chunks);
    assertThat(queuedMicros / chunks).isLessThan(Math.max(3000, chunkMicros * 2 / 3));
  }

  @Test
  void whenOtherWorkDelaysItsChunksItAsksForOneAndRests() {
    for (int i = 0; i < 100; i++) {
      assertThat(fetch(1000)).isZero();
    }
    assertThat(window.size()).isEqualTo(FetchWindow.MOST);
    for (int i = 0; i < 100; i++) {
      fetch(10_000);
    }
    assertThat(window.size()).isOne();
    assertThat(fetch(10_000)).isEqualTo(5000);
  }

  /** Gives the rest that follows. */
  private long fetch(long micros) {
    window.enter();
    long restNanos = window.onFetched(micros * 1000);
    window.leave();
    return restNanos / 1000;
  }
}
