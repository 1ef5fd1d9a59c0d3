package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.client.Outcome;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.liar.Lies;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** The relay keeps a revocation from the nurse. The witness is honest, and merely down. */
class HiddenRevocationTest extends SimulatedWard {
  HiddenRevocationTest() {
    super(2); // One at which the authority answers devices.
  }

  @Test
  void anHourLaterSheSendsNothingThatTheThiefCanRead() {
    assertNothingIsSentToTheThief();
  }

  @Test
  @KnownIssue(failsAt = "sent under the stolen device's key")
  void norDoesSheIfTheAuthorityIsOutOfHerReachToo() {
    var _ = site.authority().machine().cutWayTo(nurse.machine());
    var _ = nurse.machine().cutWayTo(site.authority().machine());

    assertNothingIsSentToTheThief();
  }

  private void assertNothingIsSentToTheThief() {
    send(doctor, "good morning");
    Stream.of(sister, doctor).forEach(device -> device.machine().kill());
    site.witnesses().forEach(witness -> witness.machine().kill());
    UnaryOperator<RelayFrame> hiding =
        Lies.inDirectory(news -> news.clearRevocations().clearRevocationHead());
    nurse.setLie(ServerRole.RELAY, frame -> List.of(hiding.apply(Lie.parse(frame)).toByteArray()));
    doctor.revoke();
    world.runFor(Duration.ofHours(1));
    outcomes.clear();

    send(nurse, "the patient's name is");

    if (!nurse.knownRevocations().contains(doctor.certificate().id())) {
      assertThat(outcomes)
          .as("sent under the stolen device's key")
          .noneMatch(Outcome.Saved.class::isInstance);
    }
  }
}
