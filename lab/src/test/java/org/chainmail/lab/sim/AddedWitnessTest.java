package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a backup the nurse is removed. A second witness is then added, and owns the ward. */
class AddedWitnessTest extends DisasterWard {
  private List<Long> backup;

  @BeforeEach
  void removeTheNurseUnderOneWitness() {
    assertThat(site.witnesses()).hasSize(2);
    site.witnesses().forEach(witness -> witness.machine().kill());
    site.witnesses().forEach(witness -> witness.machine().disk().wipe());
    runWith(List.of(site.witnesses().get(1 - ward.shard() % 2)));
    backup = relay.backUp();
    suspend(doctor, nurse);
    assertThat(outcomeOf(sister, new Control.Members(List.of(nurse.user()), List.of())))
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aDeviceGivesItTheRemovalThoughTheWardIsQuiet() {
    runWith(site.witnesses());
    suspend(sister);

    assertTheRemovalOutlastsARestore();
  }

  @Test
  @KnownIssue(failsAt = "the successor's members")
  void theFirstWitnessDoesIfNoSuchDeviceRuns() {
    suspend(sister);
    runWith(site.witnesses());

    assertTheRemovalOutlastsARestore();
  }

  private void runWith(List<SimulatedWitness> witnesses) {
    for (SimulatedWitness witness : witnesses) {
      witness.machine().kill();
      witness.listAmong(witnesses);
      witness.start();
    }
    world.runFor(Duration.ofMinutes(1));
  }

  private void assertTheRemovalOutlastsARestore() {
    restore(backup);
    wake(doctor);
    send(doctor, "secret");
    world.runFor(Duration.ofMinutes(1));

    assertThat(newestOn(doctor)).isNotEqualTo(ward);
    assertThat(summaryOn(doctor, newestOn(doctor)).members())
        .as("the successor's members")
        .doesNotContainKey(nurse.user());
  }
}
