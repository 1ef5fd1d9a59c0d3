package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a backup the nurse is removed. A second witness is then added, and owns the ward. */
class AddedWitnessTest extends DisasterWard {
  private List<Long> backup;
  private SimulatedWitness first;
  private SimulatedWitness added;

  @BeforeEach
  void removeTheNurseUnderOneWitness() {
    assertThat(site.witnesses()).hasSize(2);
    site.witnesses().forEach(witness -> witness.machine().kill());
    site.witnesses().forEach(witness -> witness.machine().disk().wipe());
    first = site.witnesses().get(1 - ward.shard() % 2);
    added = site.witnesses().get(ward.shard() % 2);
    runWith(List.of(first));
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
  void theFirstWitnessDoesIfNoSuchDeviceRuns() {
    suspend(sister);
    runWith(site.witnesses());

    assertTheRemovalOutlastsARestore();
  }

  @Test
  void theNewOneKeepsItOnceTheFirstHasGone() {
    suspend(sister);
    runWith(site.witnesses());
    wipe(first);
    runWith(List.of(added));
    first.machine().kill();

    assertTheRemovalOutlastsARestore();
  }

  @Test
  void aRestoredWardWaitsWhileTheFirstStaysLost() {
    suspend(sister);
    runWith(site.witnesses());
    first.machine().kill();
    runWith(List.of(added));
    restore(backup);
    wake(doctor);
    outcomes.clear();

    send(doctor, "secret");
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).isEmpty();
    assertThat(added.whyNotReady().orElseThrow()).contains(first.name() + " has not handed over");
  }

  @Test
  void oneThatIsReplacedInOneStepHandsOverAndThenSaysSo() {
    suspend(sister);
    runWith(List.of(added));
    assertThat(first.whyNotReady().orElseThrow()).contains("nothing left to hand over");
    first.machine().kill();

    assertTheRemovalOutlastsARestore();
  }

  private void runWith(List<SimulatedWitness> witnesses) {
    site.listWitnesses(witnesses);
    for (SimulatedWitness witness : witnesses) {
      witness.machine().kill();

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
