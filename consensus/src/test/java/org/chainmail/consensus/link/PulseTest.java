package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
  private static final int HALF_A_MINUTE = 30_000 / Pulse.BEAT_MILLIS;

  private final Pulse pulse = new Pulse();

  @Test
  void aSteadyPeerIsSuspectedSoonAndClearedWhenHeard() {
    keepSteady();
    assertThat(beatsUntilSuspected()).isEqualTo(5);
    assertThat(pulse.onBeat(0)).as("a suspicion begins once").isFalse();
    pulse.onHeard();
    assertThat(pulse.isSuspected()).isFalse();
  }

  @Test
  void aPeerThatHasLatelyPausedMayPauseForTwiceAsLongUntilThatIsForgotten() {
    keepSteady();
    int pause = beatsUntilSuspected();
    pulse.onHeard();
    assertThat(beatsUntilSuspected()).isEqualTo(2 * pause + 1);
    pulse.onHeard();
    keepSteady();
    assertThat(beatsUntilSuspected()).isEqualTo(pause);
  }

  @Test
  void thisNodesOwnPauseIsNotThePeersSilenceAndMakesItMorePatient() {
    keepSteady();
    assertThat(pulse.onBeat(15)).isFalse();
    pulse.onHeard();
    assertThat(beatsUntilSuspected()).isEqualTo(31);
  }

  private void keepSteady() {
    for (int beat = 0; beat < HALF_A_MINUTE; beat++) {
      assertThat(pulse.onBeat(0)).isFalse();
      if (beat % 2 == 1) {
        pulse.onHeard();
      }
    }
  }

  private int beatsUntilSuspected() {
    int beats = 1;
    while (!pulse.onBeat(0)) {
      beats++;
    }
    return beats;
  }
}
