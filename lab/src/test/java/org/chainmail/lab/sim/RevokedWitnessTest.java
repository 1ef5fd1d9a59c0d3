package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** The witness's key is revoked, and whoever has it goes on serving. */
class RevokedWitnessTest extends DisasterWard {
  @Test
  void itsWordThatItKeepsARemovalCountsForNothing() {
    for (SimulatedWitness witness : site.witnesses()) {
      var _ = site.authority().machine().cutWayTo(witness.machine());
      site.authority().revoke(witness.certificate());
    }
    settle();
    send(doctor, "chat goes on");
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);

    assertThat(outcomeOf(sister, new Control.Members(List.of(nurse.user()), List.of())))
        .isEqualTo(Outcome.PENDING);
  }
}
