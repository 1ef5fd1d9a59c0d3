package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockSetRightTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSendGainsNoTimeWhenAFastClockIsSetRight(boolean restarts) {
    ConversationId id = ward.found(doctor);
    doctor.cutOff();
    doctor.clockAhead = Duration.ofHours(1);
    var send = doctor.send(id, "give dose", SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(10)));

    doctor.clockAhead = Duration.ZERO;
    if (restarts) {
      doctor.open();
    }
    ward.pass(Duration.ofSeconds(45));
    doctor.reachable = true;
    ward.pass(Duration.ofMinutes(1));

    assertThat(doctor.outcomes.get(send)).isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
  }

  /** Its process starts offline, so it cannot tell how wrong the clock is. */
  private SendId writeOfflineBy(Duration clockAhead, Duration expiry) {
    ConversationId id = ward.found(doctor);
    doctor.reachable = false;
    doctor.clockAhead = clockAhead;
    doctor.open();
    return doctor.send(id, "give dose", SendOptions.DEFAULT.withExpiry(expiry));
  }

  private void returnAfter(Duration off, Duration clockAhead) {
    doctor.step(doctor.core::close);
    ward.pass(off);
    doctor.clockAhead = clockAhead;
    doctor.reachable = true;
    doctor.open();
    ward.pass(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 90, 3600})
  void norIfThatHappensBetweenTwoCommands(int seconds) {
    SendId send = writeOfflineBy(Duration.ofSeconds(seconds), Duration.ofSeconds(20));

    returnAfter(Duration.ofSeconds(seconds + 10), Duration.ZERO);

    assertThat(doctor.outcomes.get(send)).isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
  }

  /** Twenty seconds look just like fifty minutes. */
  @Test
  void aSendExpiresIfNothingMeasuredHowLongAClockThatWasSetBackWasOff() {
    SendId send = writeOfflineBy(Duration.ofHours(1), Duration.ofMinutes(2));
    doctor.host.boots++;

    returnAfter(Duration.ofSeconds(20), Duration.ZERO);

    assertThat(doctor.outcomes.get(send)).isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
  }

  @Test
  void aClockThatIsSetBackExpiresNothingEarly() {
    SendId send = writeOfflineBy(Duration.ofHours(1), Duration.ofMinutes(2));
    long written = ward.wallMillis();

    returnAfter(Duration.ofSeconds(20), Duration.ZERO);

    assertThat(doctor.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
    assertThat(doctor.dates.get("give dose")).isBetween(written, written + 20_000);
  }

  @Test
  void aSlowClockThatIsSetRightWhileTheAuthorityIsAwayLosesItsCorrection() {
    doctor.clockAhead = Duration.ofDays(-2);
    doctor.open();
    ward.pushHead(ward.authorityMillis());
    ward.found(doctor);

    doctor.clockAhead = Duration.ZERO;
    ward.pass(Duration.ofSeconds(1));
    ConversationId id = ward.found(doctor);
    var send = doctor.send(id, "give dose");
    ward.pass(Duration.ofSeconds(10));

    assertThat(doctor.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
  }
}
