package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** A restore takes the wraps of the last epochs, whose entries members then hand back. */
class KeysAfterRestoreTest extends DisasterWard {
  private final SimulatedDevice agency = enrol("agency");

  @Test
  void nobodyWaitsForAKeyThatOpensNothing() {
    loseTwoEpochs(() -> {});
    send(sister, "we go on");

    for (SimulatedDevice device : List.of(sister, enrol("sister"))) {
      world.runFor(Duration.ofMinutes(1));
      assertThat(wordsOn(device)).containsExactly("before", "we go on");
      assertThat(device.view(ward).orElseThrow().keyring().unopened()).hasSize(2);
      assertThat(summaryOn(device, ward).status().waitingFor()).doesNotContain(Status.Wait.KEY);
      int asked = device.requests();
      world.runFor(Duration.ofMinutes(2));
      assertThat(device.questionsSince(asked)).isEmpty();
    }
  }

  @Test
  void theWaitBeginsWhenAMessageUnderSuchAKeyComesBack() {
    SimulatedDevice late = enrol("sister");
    settle();
    switchOff(late);
    loseTwoEpochs(
        () -> {
          doctor.start();
          send(doctor, "stop dose");
          switchOff(doctor);
          late.start();
          settle();
          switchOff(late);
        });
    assertThat(summaryOn(sister, ward).status().waitingFor()).doesNotContain(Status.Wait.KEY);

    late.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(sister)).containsExactly("before", "stop dose");
  }

  @Test
  void aKeyGoesBackFromOneWhoHasLeftThoughAColleagueHandedBackItsEntry() {
    List<Long> backup = relay.backUp();
    switchOff(sister, nurse);
    remove(nurse);
    send(doctor, "stop dose");
    remove(doctor);
    switchOff(doctor);
    enrol("sister"); // It gets the entries to hand back, but nobody is there to give it the key.
    settle();
    restore(backup);
    sister.start();
    world.runFor(Duration.ofMinutes(1));
    assertThat(messagesOn(sister))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.AWAITING_KEY);

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(sister)).containsExactly("stop dose");
  }

  /** Their maker is revoked, and the device that hands back their entries never had the keys. */
  private void loseTwoEpochs(Runnable afterwards) {
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    send(sister, "before");
    List<Long> backup = relay.backUp();
    switchOff(sister, nurse, agency);
    remove(nurse);
    remove(agency);
    switchOff(doctor);
    SimulatedDevice keyless = enrol("sister");
    settle();
    switchOff(keyless);
    afterwards.run();
    doctor.revoke();
    restore(backup);
    List.of(keyless, sister).forEach(SimulatedDevice::start);
    world.runFor(Duration.ofMinutes(1));
  }

  private void remove(SimulatedDevice member) {
    change(doctor, new Control.Members(List.of(member.user()), List.of()));
  }
}
