package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/**
 * Sends that are signed only for heads which their devices have verified still get through a race.
 */
class CrowdAboutAPatientTest extends SimulatedWard {
  CrowdAboutAPatientTest() {
    super(1);
  }

  @Test
  void everyRacerIsSaved() {
    Optional<Patient> patient = Optional.of(new Patient("Jane Doe", "4711"));
    List<SimulatedDevice> team = IntStream.range(0, 30).mapToObj(i -> enrol("u" + i)).toList();
    sister.run(it -> it.conversation(ward).tag(patient, it.newSendId(), SendWatcher.NONE));
    settle();
    change(
        sister,
        new Control.Members(
            List.of(), team.stream().map(it -> new Control.Seat(it.user(), false)).toList()));
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            outcomes.add(outcome);
          }
        };

    for (SimulatedDevice racer : team) {
      racer.run(
          it ->
              it.conversation(ward)
                  .requiring(new Condition.About(patient))
                  .send(Payload.ofText("here"), SendOptions.DEFAULT, watcher));
    }
    settle();

    assertThat(outcomes).hasSameSizeAs(team).allMatch(Outcome.Saved.class::isInstance);
  }
}
