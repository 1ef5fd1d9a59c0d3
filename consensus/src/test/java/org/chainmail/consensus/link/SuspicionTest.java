package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspicionTest {
  private static final int HALF_A_MINUTE = 30_000 / Suspicion.BEAT_MILLIS;
  private static final int JUST_OVER_A_SECOND = 1080 / Suspicion.BEAT_MILLIS;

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

  @Test
  void thisNodesOwnPauseIsSoonForgotten() {
    keepSteady();
    assertThat(suspicion.onBeat(15)).isFalse();
    suspicion.onHeard();
    keepSteadyFor(JUST_OVER_A_SECOND);
    assertThat(beatsUntilSuspected()).isEqualTo(5);
  }

  @Test
  void aNewLinkIsAllowedMore() {
    assertThat(beatsUntilSuspected()).isEqualTo(21);
  }

  @Test
  void aNewLinkSoonProvesItself() {
    keepSteadyFor(JUST_OVER_A_SECOND);
    assertThat(beatsUntilSuspected()).isEqualTo(5);
  }

  @Test
  void theFirstLinkToAProcessIsAllowedMoreForLonger() {
    suspicion.onFirstMeeting();
    keepSteadyFor(HALF_A_MINUTE / 3);
    assertThat(beatsUntilSuspected()).isEqualTo(21);
  }

  @Test
  void oneLongStallOnlyDoublesTheSilenceAllowed() {
    keepSteady();
    int first = beatsUntilSuspected();
    for (int beat = 0; beat < 30; beat++) {
      assertThat(suspicion.onBeat(0)).isFalse();
    }
    assertThat(suspicion.isSuspected()).isTrue();
    suspicion.onHeard();
    assertThat(beatsUntilSuspected()).isEqualTo(2 * first + 1);
  }

  @Test
  void aPeerThatKeepsPausingIsSoonNoLongerSuspected() {
    keepSteady();
    int suspicions = 0;
    for (int pause = 0; pause < 20; pause++) {
      for (int beat = 0; beat < 15; beat++) {
        suspicions += suspicion.onBeat(0) ? 1 : 0;
      }
      suspicion.onHeard();
      keepSteadyFor(4 * JUST_OVER_A_SECOND);
    }
    assertThat(suspicions).isEqualTo(2);
  }

  private void keepSteady() {
    keepSteadyFor(HALF_A_MINUTE);
  }

  private void keepSteadyFor(int beats) {
    for (int beat = 0; beat < beats; beat++) {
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
