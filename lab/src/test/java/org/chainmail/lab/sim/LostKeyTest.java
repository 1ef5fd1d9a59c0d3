package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.Status;
import org.chainmail.client.content.Content;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.witness.WitnessConfig;
import org.junit.jupiter.api.Test;

/** A restore takes the wraps of a key, and the one device that holds it is revoked. */
class LostKeyTest extends DisasterWard {
  @Test
  void aDeviceThatCanFoundNoSuccessorWithoutItSeldomAsksTheWitness() {
    SimulatedDevice tablet = enrol("nurse");
    switchOff(sister, doctor, nurse);
    restore(relay.backUp());
    post(tablet, Content.of("is anyone there?"));
    world.runFor(Duration.ofMinutes(3));
    List<byte[]> bulletins = new ArrayList<>();
    tablet.setLie(
        ServerRole.WITNESS,
        frame -> {
          bulletins.add(frame);
          return List.of(frame);
        });

    world.runFor(WitnessConfig.LONGEST_ROUND.multipliedBy(24));
    assertThat(bulletins).as("one each round, and few answers").hasSizeLessThan(30);

    sister.start();
    world.runFor(Duration.ofMinutes(2));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  @KnownIssue(failsAt = "what a member reads")
  void aSavedMessageOutlastsTheOnlyHolderOfItsKey() {
    loseAKeyWithItsOnlyHolder();

    assertThat(wordsOn(sister)).as("what a member reads").containsExactly("stop dose");
  }

  private void loseAKeyWithItsOnlyHolder() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    send(doctor, "stop dose");
    switchOff(doctor);
    enrol("sister"); // It gets the entries to hand back, but nobody is there to give it the key.
    settle();
    doctor.revoke();

    restore(backup);
    wake(sister);
  }

  @Test
  void aReaderIsToldWhatToDoIfAKeyWentWithItsOnlyHolder() {
    loseAKeyWithItsOnlyHolder();

    assertThat(messagesOn(sister))
        .map(TranscriptParts::body)
        .containsExactly("[this device has no key for it]");
    assertThat(summaryOn(sister, ward).status().waitingFor())
        .map(Status.Wait::explanation)
        .anyMatch(it -> it.contains("If none has it any more, ask the senders"));
  }
}
