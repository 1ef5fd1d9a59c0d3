package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.Overruled;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Citation;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;

/** Messages that are saved although their devices had stopped trying. */
class OverruledTest extends DisasterWard {
  private static final String ORDER = "give 5 mg";

  @Test
  void aMessageThatWasSavedInTimeWhileItsDeviceWasOffHasNoMark() {
    savedInTimeWhileItsDeviceIsOff(SendOptions.DEFAULT);
    Message order = held(nurse, ORDER);

    assertThat(from(order, nurse).stopOf(order))
        .as("the mark on a message that was saved in time")
        .isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "the mark for a reader who was away")
  void aReaderWhoWasAwaySeesNoMarkOnAMessageThatWasInTime() {
    suspend(nurse);
    savedInTimeWhileItsDeviceIsOff(SendOptions.DEFAULT);
    wake(nurse);

    Message order = held(nurse, ORDER);
    assertThat(from(order, nurse).stopOf(order)).as("the mark for a reader who was away").isEmpty();
  }

  @Test
  void nobodyIsToldForAFactThatItWentLate() {
    suspend(nurse);
    savedInTimeWhileItsDeviceIsOff(SendOptions.DEFAULT);
    wake(nurse);
    Message order = held(nurse, ORDER);

    assertThat(Caveats.of(order, from(order, nurse), Long::toString))
        .singleElement()
        .asString()
        .startsWith("may have gone late");
  }

  @Test
  void aProgramThatKeepsItsWardsOldIdStillExplainsWhatItCancelledTooLate() {
    restoreAndGoOn();
    SendId id = sendOrder();
    settle();
    doctor.run(it -> it.conversation(ward).cancel(id));

    List<Overruled> went = now(doctor, it -> it.conversation(ward).explainOverruled());

    assertThat(went).map(Overruled::id).containsExactly(id);
    settle();
    Message order = held(nurse, ORDER);
    assertThat(from(order, nurse).stopOf(order)).contains(Citation.Kind.CANCELLED);
  }

  @Test
  void aReaderCannotVouchForAMessageThatHadOnlySecondsToGo() {
    savedInTimeWhileItsDeviceIsOff(SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(10)));

    Message order = held(nurse, ORDER);
    assertThat(from(order, nurse).stopOf(order)).contains(Citation.Kind.EXPIRED);
  }

  private void savedInTimeWhileItsDeviceIsOff(SendOptions options) {
    var cuts = relay.nodes().stream().map(it -> it.machine().cutWayTo(doctor.machine())).toList();
    doctor.run(it -> it.conversation(ward).send(Payload.ofText(ORDER), options, SendWatcher.NONE));
    world.runFor(Duration.ofSeconds(1));
    doctor.machine().kill();
    cuts.forEach(Runnable::run);
    world.runFor(SendOptions.DEFAULT.expiry().multipliedBy(2));
    doctor.start();
    settle();
    doctor.run(it -> it.conversation(ward).explainOverruled());
    settle();
  }

  private SendId sendOrder() {
    return now(
        doctor,
        it ->
            it.conversation(ward)
                .send(Payload.ofText(ORDER), SendOptions.DEFAULT, SendWatcher.NONE));
  }
}
