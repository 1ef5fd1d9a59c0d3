package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

/** A device's disk goes back to when a founding, or a first message, waited to leave. */
class RolledBackFoundingTest extends SimulatedWard {
  RolledBackFoundingTest() {
    super(1);
  }

  @Test
  @KnownIssue(failsAt = "wards after a refused founding")
  void aFoundingThatWasCalledCancelledDoesNotGo() {
    doctor.run(DeviceCore::suspend);
    SendId id = ask(doctor, DeviceCore::newSendId);
    NewConversation theatre = NewConversation.of("Theatre", List.of(nurse.user()));
    doctor.run(it -> it.found(theatre, id, SendWatcher.NONE));
    settle();
    doctor.backUp();
    ConversationId founded =
        doctor.views().stream()
            .map(View::id)
            .filter(it -> !it.equals(ward))
            .findAny()
            .orElseThrow();
    doctor.run(it -> it.conversation(founded).cancel(id));
    settle();
    Outcome told = ask(doctor, it -> it.outcome(id).orElseThrow());

    doctor.machine().kill();
    doctor.restoreAtNextStart();
    doctor.start();
    settle();

    if (told instanceof Outcome.Refused) {
      assertThat(nurse.recorder().heardOf())
          .as("wards after a refused founding")
          .containsExactly(ward);
    }
  }

  @Test
  @KnownIssue(failsAt = "what a cancelled request has posted")
  void norDoesARequestThatWasCancelledBeforeItsTurn() {
    doctor.run(DeviceCore::suspend);
    SendId id = ask(doctor, DeviceCore::newSendId);
    Deed dose =
        new Deed.Say(Content.of("5 mg"), Optional.empty(), Optional.empty(), Optional.empty());
    Request first =
        new Request(new Address.Colleague(nurse.user()), dose, SendOptions.DEFAULT.withId(id));
    doctor.run(it -> it.requests().submit(first, SendWatcher.NONE));
    settle();
    doctor.backUp();
    boolean wasWaiting = ask(doctor, it -> it.requests().cancel(id));
    assertThat(wasWaiting).isTrue();

    doctor.machine().kill();
    doctor.overlookRestores();
    doctor.restoreAtNextStart();
    doctor.start();
    world.runFor(Duration.ofSeconds(30));

    assertThat(nurse.recorder().heardOf())
        .flatMap(chat -> messagesOn(nurse, chat))
        .as("what a cancelled request has posted")
        .isEmpty();
  }
}
