package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore takes an order to erase and what allowed it, and only the witness has them. */
class ErasureAfterRestoreTest extends DisasterWard {
  private static final String WHERE = "the order is in a successor: {0}";

  private final SimulatedDevice keeper = enrol("keeper");
  private final SimulatedDevice tablet = enrol("nurse");
  private Control erase;

  @BeforeEach
  void write() {
    site.authority().nameKeeper(Optional.of(keeper.user()));
    settle();
    switchOff(tablet);
    send(doctor, "to be erased");
    erase = new Control.Erase(held(doctor, "to be erased").index() + 1);
  }

  @ParameterizedTest(name = WHERE)
  @ValueSource(booleans = {false, true})
  void theHoldWasLiftedAfterTheBackup(boolean inASuccessor) {
    save(keeper, new Control.Hold(true));
    List<Long> backup = backUp(inASuccessor);
    save(keeper, new Control.Hold(false));
    save(doctor, erase);

    assertStaysErased(backup);
  }

  @ParameterizedTest(name = WHERE)
  @ValueSource(booleans = {false, true})
  void theEraserBecameAnAdminAfterTheBackup(boolean inASuccessor) {
    save(sister, rights(false, doctor, nurse));
    List<Long> backup = backUp(inASuccessor);
    save(sister, rights(true, nurse));
    save(nurse, rights(true, doctor));
    save(doctor, erase);

    assertStaysErased(backup);
  }

  @ParameterizedTest(name = WHERE)
  @ValueSource(booleans = {false, true})
  void aKeeperWhoCameAndWentAfterTheBackupLiftedTheHold(boolean inASuccessor) {
    save(keeper, new Control.Hold(true));
    List<Long> backup = backUp(inASuccessor);
    SimulatedDevice locum = enrol("locum");
    site.authority().nameKeeper(Optional.of(locum.user()));
    world.runFor(Duration.ofMinutes(2));
    save(locum, new Control.Hold(false));
    site.authority().nameKeeper(Optional.of(keeper.user()));
    world.runFor(Duration.ofMinutes(2));
    switchOff(locum);
    save(doctor, erase);

    assertStaysErased(backup);
  }

  @Test
  void theErasersDeviceJoinedAfterTheHoldWasLifted() {
    save(keeper, new Control.Hold(true));
    List<Long> backup = relay.backUp();
    save(keeper, new Control.Hold(false));
    eraseFromANewDevice();
    assertStaysErased(backup);
  }

  @Test
  void theErasersDeviceJoinedAfterSheWasAppointed() {
    save(sister, rights(false, doctor, nurse));
    List<Long> backup = relay.backUp();
    save(sister, rights(true, nurse));
    save(nurse, rights(true, doctor));
    eraseFromANewDevice();
    assertStaysErased(backup);
  }

  private void eraseFromANewDevice() {
    switchOff(keeper, doctor, nurse);
    fill();
    SimulatedDevice joiner = enrol("doctor");
    settle();
    assertThat(joiner.view(ward).orElseThrow().origin().oldest()).isPositive();
    switchOff(sister);
    save(joiner, erase);
    switchOff(joiner);
  }

  private List<Long> backUp(boolean withASuccessor) {
    if (withASuccessor) {
      restoreAndGoOn();
    }
    return relay.backUp();
  }

  private void save(SimulatedDevice device, Control control) {
    assertThat(outcomeOf(device, control)).isInstanceOf(Outcome.Saved.class);
  }

  private static Control rights(boolean admin, SimulatedDevice... members) {
    return new Control.Members(
        List.of(), Stream.of(members).map(it -> new Control.Seat(it.user(), admin)).toList());
  }

  private void assertStaysErased(List<Long> backup) {
    switchOff(sister, doctor, nurse, keeper);
    restoreEveryPart(backup);

    tablet.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .as("what the first device to return is served")
        .containsExactly(Message.Legibility.ERASED);
    assertThat(summaryOn(tablet, ward).status().alarms()).isEmpty();
  }
}
