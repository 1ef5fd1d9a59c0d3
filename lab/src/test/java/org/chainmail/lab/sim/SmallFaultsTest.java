package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.chainmail.client.Notice;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.Test;

class SmallFaultsTest {
  @Test
  void nobodyIsToldToRevokeADeviceThatIsRevoked() {
    SimulatedWard it = new SimulatedWard(1);
    SimulatedDevice tablet = it.enrol("nurse");
    it.settle();
    it.send(tablet, "5 mg");
    assertThat(it.ask(it.nurse, DeviceCore::notices))
        .extracting(Notice::text)
        .singleElement()
        .asString()
        .contains("revoke it now");

    tablet.revoke();
    it.settle();

    assertThat(it.ask(it.nurse, DeviceCore::notices))
        .extracting(Notice::text)
        .singleElement()
        .asString()
        .contains("has since been revoked", "tell your security team");
  }

  @Test
  @KnownIssue(failsAt = "the refusal of an urgent text of the greatest length")
  void aTextThatFitsStillDoesWhenUrgent() {
    Content longest = Content.of("x".repeat(Limits.TEXT_BYTES));
    assertThat(longest.toPayload().bytes()).hasSize(Limits.TEXT_BYTES);

    assertThat(catchThrowable(() -> longest.asUrgent().toPayload()))
        .as("the refusal of an urgent text of the greatest length")
        .isNull();
  }
}
