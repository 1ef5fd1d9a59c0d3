package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** Only a revoked device added the agency nurse, so she gets no key until an admin acts. */
class UnconfirmedMemberTest extends DisasterWard {
  @Test
  @KnownIssue(failsAt = "requests of a colleague with nothing to do")
  void herColleaguesFallIdleWhileSheWaits() {
    SimulatedDevice agency = enrol("agency");
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    doctor.machine().kill();
    doctor.revoke();
    settle();
    wake(sister, nurse);
    send(sister, "not for the agency");
    assertThat(summaryOn(nurse, ward).unconfirmed()).containsExactly(agency.user());
    world.runFor(Duration.ofMinutes(5));

    int before = nurse.requests();
    world.runFor(Duration.ofMinutes(5));

    assertThat(nurse.requests() - before).as("requests of a colleague with nothing to do").isZero();
  }
}
