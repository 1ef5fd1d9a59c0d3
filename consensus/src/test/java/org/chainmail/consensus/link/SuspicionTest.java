package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspicionTest {
  private static final int HALF_A_MINUTE = 30_000 / Suspicion.BEAT_MILLIS;

  private final Suspicion suspicion = new Suspicion();

  @Test
  void aSteadyPeerIsSuspectedSoonAndClearedWhenHeard() {
    keepSteady();
    assertThat(beatsUntilSuspected()).isEqualTo(5);
    assertThat(suspicion.onBeat(0)).as("a suspicion begins once").isFalse();
    suspicion.onHeard();
    assertThat(suspicion.isSuspected()).isFalse();
  }

  @Test
  void aPeerThatHasLatelyPausedMayPauseForTwiceAsLongUntilThatIsForgotten() {
    keepSteady();
    int pause = beatsUntilSuspected();
    suspicion.onHeard();
    assertThat(beatsUntilSuspected()).isEqualTo(2 * pause + 1);
    suspicion.onHeard();
    keepSteady();
    assertThat(beatsUntilSuspected()).isEqualTo(pause);
  }

  @Test
  void thisNodesOwnPauseIsNotThePeersSilenceAndMakesItMorePatient() {
    keepSteady();
    assertThat(suspicion.onBeat(15)).isFalse();
    suspicion.onHeard();
    assertThat(beatsUntilSuspected()).isEqualTo(31);
  }

  private void keepSteady() {
    for (int beat = 0; beat < HALF_A_MINUTE; beat++) {
      assertThat(suspicion.onBeat(0)).isFalse();
      if (beat % 2 == 1) {
        suspicion.onHeard();
      }
    }
  }

  private int beatsUntilSuspected() {
    int beats = 1;
    while (!suspicion.onBeat(0)) {
      beats++;
    }
    return beats;
  }
}
