package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TurnoverTest {
  private static final int SEEDS = Integer.getInteger("turnover.seeds", 30);

  @Test
  void phrasesAndKeepersOpenAllThatWasReadAndNothingIsDisowned() {
    assertThat(
            LongStream.rangeClosed(1, SEEDS)
                .boxed()
                .flatMap(
                    seed ->
                        new Turnover(seed).run().stream().map(it -> "seed " + seed + ": " + it)))
        .isEmpty();
  }
}
