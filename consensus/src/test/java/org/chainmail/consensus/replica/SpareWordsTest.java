package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareWordsTest {
  private final SpareWords spare = new SpareWords();
  private long committed;

  @Test
  void onlyAShardThatHasBeenBusyForASecondGoesWithoutAndOnlyWhileItIs() {
    assertThat(afterTicks(20, 2)).isEqualTo(4);
    assertThat(afterTicks(3, 100)).isEqualTo(4);
    assertThat(afterTicks(10, 10)).isZero();
    assertThat(afterTicks(1, 1)).isEqualTo(4);
  }

  private int afterTicks(int ticks, int commitsInEach) {
    for (int tick = 0; tick < ticks; tick++) {
      committed += commitsInEach;
      spare.onTick(committed);
    }
    int words = 0;
    for (; spare.areLeft(); words++) {
      spare.onUsed();
    }
    return words;
  }
}
