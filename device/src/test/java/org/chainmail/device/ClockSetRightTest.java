package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Outcome;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class ClockSetRightTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");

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
