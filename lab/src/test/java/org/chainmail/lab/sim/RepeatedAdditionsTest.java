package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Summary;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore loses the doctor's addition, and the ward goes on before his device is back. */
class RepeatedAdditionsTest extends DisasterWard {
  private final SimulatedDevice agency = enrol("agency");
  private final Control addition =
      new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false)));

  @BeforeEach
  void leaveItToTheDoctor() {
    switchOff(agency, nurse);
  }

  @Test
  void someoneWhoHasSinceLeftTheHospitalIsNotSeated() {
    List<Long> backup = relay.backUp();
    switchOff(sister);
    change(doctor, addition);
    switchOff(doctor);
    depart();
    restore(backup);

    comeBack(nurse);

    assertThat(comeBack(doctor).members()).doesNotContainKey(agency.user());
  }

  @ParameterizedTest(name = "and has left once more: {0}")
  @ValueSource(booleans = {false, true})
  void aReturnerIsPutBackThoughTheSuccessorHasDroppedHer(boolean leftAgain) {
    change(doctor, addition);
    List<Long> backup = relay.backUp();
    switchOff(sister);
    depart();
    send(doctor, "she has gone");
    settle();
    SimulatedDevice back = enrol("agency");
    settle();
    switchOff(back);
    change(doctor, addition);
    switchOff(doctor);
    if (leftAgain) {
      back.revoke();
      site.authority().recordDeparture(agency.user());
    }
    restore(backup);
    assertThat(comeBack(nurse).members()).doesNotContainKey(agency.user());

    Summary next = comeBack(doctor);

    assertThat(summaryOn(doctor, ward).members()).containsKey(agency.user());
    assertThat(next.members().containsKey(agency.user())).isEqualTo(!leftAgain);
  }

  @ParameterizedTest(name = "unless its removal comes back too: {0}")
  @ValueSource(booleans = {false, true})
  void itIsRepeatedAfterASecondRestore(boolean removed) {
    List<Long> backup = relay.backUp();
    change(doctor, addition);
    switchOff(doctor);
    if (removed) {
      change(sister, new Control.Members(List.of(agency.user()), List.of()));
    }
    switchOff(sister);
    wipeWitnesses();
    restore(backup);
    comeBack(nurse);
    restore(relay.backUp());
    comeBack(nurse);
    assertThat(partsOn(nurse)).hasSize(3);

    assertThat(comeBack(doctor).members()).as("the repeat").containsKey(agency.user());
    assertThat(comeBack(sister).members().containsKey(agency.user())).isEqualTo(!removed);

    change(doctor, addition);
    assertThat(comeBack(sister).members()).as("a new decision").containsKey(agency.user());
  }

  private void depart() {
    agency.revoke();
    site.authority().recordDeparture(agency.user());
    settle();
  }

  private Summary comeBack(SimulatedDevice device) {
    switchOff(device);
    device.start();
    send(device, "I am back");
    world.runFor(Duration.ofMinutes(1));
    return summaryOn(device, newestOn(device));
  }
}
