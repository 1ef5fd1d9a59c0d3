package org.chainmail.lab.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.chainmail.consensus.replica.Lineage;
import org.junit.jupiter.api.Test;

/** Only its first term tells a shard from one that was created again in its place. */
class TwoCreationsTest {
  private static final int CREATIONS = 1 << 19;

  @Test
  @KnownIssue(failsAt = "creations that can be told apart")
  void noTwoBeginInTheSameTerm() {
    assertThat(LongStream.generate(Lineage::firstTerm).limit(CREATIONS).distinct().count())
        .as("creations that can be told apart")
        .isEqualTo(CREATIONS);
  }
}
