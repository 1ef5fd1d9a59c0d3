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
  @KnownIssue(failsAt = "the mark on a message that was saved in time")
  void aMessageThatWasSavedInTimeWhileItsDeviceWasOffHasNoMark() {
    Message order = savedInTimeWhileItsDeviceIsOff();

    assertThat(from(order, nurse).stopOf(order))
        .as("the mark on a message that was saved in time")
        .isEmpty();
  }

  @Test
  void nobodyIsToldForAFactThatItWentLate() {
    Message order = savedInTimeWhileItsDeviceIsOff();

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

  private Message savedInTimeWhileItsDeviceIsOff() {
    var cuts = relay.nodes().stream().map(it -> it.machine().cutWayTo(doctor.machine())).toList();
    sendOrder();
    world.runFor(Duration.ofSeconds(1));
    doctor.machine().kill();
    cuts.forEach(Runnable::run);
    Message order = held(nurse, ORDER);
    world.runFor(SendOptions.DEFAULT.expiry().multipliedBy(2));
    doctor.start();
    settle();
    doctor.run(it -> it.conversation(ward).explainOverruled());
    settle();
    return order;
  }

  private SendId sendOrder() {
    return now(
        doctor,
        it ->
            it.conversation(ward)
                .send(Payload.ofText(ORDER), SendOptions.DEFAULT, SendWatcher.NONE));
  }
}
