package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore must not undo is done only once the witness keeps it. */
class WitnessedChangesTest extends DisasterWard {
  @Test
  void aRemovalIsInForceAtOnceAndDoneOnceAWitnessHasIt() {
    site.witnesses().forEach(witness -> witness.machine().kill());

    assertThat(outcomeOf(doctor, new Control.Members(List.of(nurse.user()), List.of())))
        .isEqualTo(Outcome.PENDING);
    Summary meanwhile = summaryOn(doctor, ward);
    assertThat(meanwhile.members()).doesNotContainKey(nurse.user());
    assertThat(meanwhile.status().waitingFor()).contains(Status.Wait.RECORD);

    site.witnesses().forEach(SimulatedWitness::start);
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aDeviceThatIsOpenedAgainStillKnowsThatNoWitnessHasItsRemoval() {
    site.witnesses().forEach(witness -> witness.machine().kill());
    outcomeOf(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    doctor.machine().kill();
    doctor.start();
    settle();

    assertThat(summaryOn(doctor, ward).status().waitingFor()).contains(Status.Wait.RECORD);

    site.witnesses().forEach(SimulatedWitness::start);
    world.runFor(Duration.ofMinutes(1));
    assertThat(summaryOn(doctor, ward).status().waitingFor()).doesNotContain(Status.Wait.RECORD);
  }

  @Test
  void aRemovalThatWasCalledDoneOutlastsAPowerCutEverywhere() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    Control removal = new Control.Members(List.of(nurse.user()), List.of());
    doctor.run(it -> it.conversation(ward).change(removal, it.newSendId(), noted()));
    while (outcomes.isEmpty()) {
      world.runFor(Duration.ofMillis(1));
    }
    doctor.machine().kill();
    site.witnesses().forEach(witness -> witness.machine().cutPower());
    site.witnesses().forEach(SimulatedWitness::start);
    restore(backup);
    wake(sister, nurse);

    post(sister, Content.of("not for the nurse"));
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(sister)).containsExactly("not for the nurse");
    assertThat(summaryOn(sister, newestOn(sister)).members()).doesNotContainKey(nurse.user());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soDoesOneThatWasMadeWhileAnOwnerWasDown(int owner) {
    assertARemovalOutlastsARestore(List.of(site.ownersOf(ward).get(owner)));
  }

  private void assertARemovalOutlastsARestore(List<SimulatedWitness> down) {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    down.forEach(witness -> witness.machine().kill());
    outcomeOf(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    assertThat(summaryOn(doctor, ward).members()).doesNotContainKey(nurse.user());
    doctor.machine().kill();
    down.forEach(SimulatedWitness::start);
    restore(backup);
    wake(sister, nurse);

    post(sister, Content.of("not for the nurse"));
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(nurse)).as("what the removed member reads").isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "what the ward says that it lacks")
  void nobodyStaysBehindForARemovalThatOnlyTheWitnessesHave() {
    assertARemovalOutlastsARestore(List.of());
    world.runFor(Duration.ofMinutes(10));

    assertThat(wordsOn(sister)).containsExactly("not for the nurse");
    assertThat(summaryOn(sister, ward).status().missing())
        .as("what the ward says that it lacks")
        .isEmpty();
  }

  @Test
  void aSuccessorThatASecondRestoreLostIsContinuedAndNotReplaced() {
    List<Long> backup = relay.backUp();
    restore(backup);
    suspend(sister, nurse);
    post(doctor, Content.of("give dose"));
    doctor.machine().kill();
    restore(backup);
    wake(sister, nurse);

    post(nurse, Content.of("stop dose"));
    world.runFor(Duration.ofMinutes(1));
    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(List.of(sister, doctor, nurse))
        .allSatisfy(it -> assertThat(wordsOn(it)).containsExactly("give dose", "stop dose"));
  }

  @ParameterizedTest(name = "after a gap: {0}")
  @ValueSource(booleans = {false, true})
  void anOrderToEraseThatOnlyTheWitnessHasGoesBack(boolean afterAGap) {
    send(doctor, "to be erased");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    if (afterAGap) {
      send(doctor, "lost for good, so that the order cannot take its place in the chain");
    }
    outcomeOf(doctor, new Control.Erase(2));
    doctor.machine().kill();
    restore(backup);
    wake(nurse);

    SimulatedDevice tablet = enrol("sister");
    settle();

    assertThat(wordsOn(tablet)).doesNotContain("to be erased");
    assertThat(summaryOn(tablet, ward).head().index()).isEqualTo(afterAGap ? 1 : 2);
    assertThat(summaryOn(tablet, ward).status().alarms()).isEmpty();
  }
}
