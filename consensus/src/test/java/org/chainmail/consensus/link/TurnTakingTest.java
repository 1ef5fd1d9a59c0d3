package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.link.TurnTaking.TURN_NANOS;

import org.junit.jupiter.api.Test;

class TurnTakingTest {
  private final TurnTaking turnTaking = new TurnTaking(0);
  private long nowNanos;

  @Test
  void fewFramesAreNeverHeldBack() {
    takeTurns(1_000, 1);
    assertThat(turnTaking.isBusy()).isFalse();
  }

  @Test
  void busyThreadRestsForWhatIsLeftOfItsTurn() {
    takeTurns(100, 5);
    assertThat(turnTaking.isBusy()).isTrue();
    assertThat(turnTaking.dueNanos()).isEqualTo(nowNanos + TURN_NANOS);
  }

  @Test
  void firstFrameAfterALullIsNotHeldBack() {
    takeTurns(100, 5);
    nowNanos += 1_000 * TURN_NANOS;
    takeTurns(1, 1);
    assertThat(turnTaking.isBusy()).isFalse();
  }

  private void takeTurns(int turns, int framesEach) {
    for (int i = 0; i < turns; i++) {
      nowNanos += TURN_NANOS;
      turnTaking.onTurn(nowNanos, framesEach);
    }
  }
}
