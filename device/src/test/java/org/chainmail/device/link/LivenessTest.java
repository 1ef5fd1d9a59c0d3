package org.chainmail.device.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private static Liveness connected(long roundTripMillis) {
    Liveness liveness = new Liveness();
    liveness.onConnected(4 * roundTripMillis, -roundTripMillis);
    liveness.onPing(-roundTripMillis);
    liveness.onHeard(0);
    liveness.onPong(0);
    return liveness;
  }

  /** How long after time 0 a node that says nothing more becomes suspect. */
  private static long suspectAfter(Liveness liveness) {
    long ping = liveness.deadlineMillis(0);
    liveness.onPing(ping);
    return liveness.deadlineMillis(ping);
  }

  @Test
  void silentNodeIsSuspectInTimeToSaveASendElsewhereButAStallIsNot() {
    Liveness liveness = connected(20);
    liveness.setWaiting(true, 0);
    long ping = liveness.deadlineMillis(0);

    assertThat(suspectAfter(liveness)).isLessThan(750).isGreaterThan(ping + 20 + 300);
  }

  @Test
  void longLinkWithAStallIsNotSuspect() {
    Liveness liveness = connected(400);
    liveness.setWaiting(true, 0);
    long ping = liveness.deadlineMillis(0);

    assertThat(ping).isGreaterThan(400);
    assertThat(suspectAfter(liveness)).isGreaterThan(ping + 400 + 300);
  }

  @Test
  void idleDevicePingsSeldomAndStillNoticesWithinSeconds() {
    Liveness liveness = connected(20);

    assertThat(liveness.deadlineMillis(0)).isEqualTo(5000);
    assertThat(suspectAfter(liveness)).isLessThan(6000);
  }

  @Test
  void deviceThatHearsMuchNoticesSoonerAndCalmsDownWhenThatEnds() {
    Liveness liveness = connected(20);
    for (long at = -10_000; at <= 0; at += 250) {
      liveness.onPush(at);
    }
    assertThat(suspectAfter(liveness)).isLessThan(1500);

    liveness.onHeard(10_000);
    assertThat(liveness.deadlineMillis(10_000)).isEqualTo(15_000);
  }

  @Test
  void uploadIsGivenTimeToLeave() {
    Liveness liveness = connected(20);
    liveness.setWaiting(true, 0);
    liveness.onWritten(Limits.CHUNK_BYTES);

    assertThat(suspectAfter(liveness)).isGreaterThan(2100);
  }

  @Test
  void falseAlarmBuysPatienceThatWearsOff() {
    Liveness liveness = connected(20);
    liveness.setWaiting(true, 0);
    long usual = suspectAfter(liveness);
    liveness.onFalseAlarm(0);

    assertThat(liveness.deadlineMillis(1000)).isGreaterThan(usual);
    assertThat(liveness.deadlineMillis(60_000)).isEqualTo(usual);
  }

  @Test
  void deviceThatIsItselfLateBlamesTheNodeOnlyAfterAFewExcuses() {
    Liveness liveness = connected(20);
    liveness.setWaiting(true, 0);
    long deadline = suspectAfter(liveness);

    assertThat(liveness.excuse(2)).isFalse();
    assertThat(liveness.excuse(500)).isTrue();
    assertThat(liveness.deadlineMillis(deadline + 500)).isGreaterThan(deadline + 1000);
    assertThat(List.of(liveness.excuse(500), liveness.excuse(500), liveness.excuse(500)))
        .containsExactly(true, true, false);
  }

  @Test
  void oneStalledPingDoesNotPassForTheLengthOfTheLink() {
    Liveness liveness = connected(20);
    liveness.onPing(1000);
    liveness.onPong(4000);
    assertThat(liveness.roundTripMillis()).isLessThan(60);

    liveness.onAnswer(21);
    assertThat(liveness.roundTripMillis()).isEqualTo(21);
  }
}
