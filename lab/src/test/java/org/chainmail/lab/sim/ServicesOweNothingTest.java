package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Content;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

/** A program that sits in a ward is not waited for, where there are people to answer. */
class ServicesOweNothingTest extends RestorableWard {
  private final SimulatedDevice lab = enrol("lab");

  ServicesOweNothingTest() {
    super(1);
    site.authority().markService(lab.user(), true);
    settle();
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(lab.user(), false))));
  }

  @Test
  void aCallIsOverOnEveryDeviceOnceThePeopleHaveAnswered() {
    Message call = call(sister);
    assertThat(stateOf(call, sister).named()).containsExactly(doctor.user(), nurse.user());

    post(doctor, Content.acknowledging(call));
    post(nurse, Content.acknowledging(call));

    for (SimulatedDevice device : List.of(sister, nurse, lab, enrol("sister"))) {
      settle();
      assertThat(stateOf(call, device).over()).isTrue();
      assertThat(stateOf(call, device).answers().expected()).isEqualTo(2);
    }
  }

  @Test
  void itsOwnAnswerStandsForNobodyAndItIsNotMissedOnceRemoved() {
    Message call = call(sister);
    post(lab, Content.acknowledging(call));
    assertThat(stateOf(call, sister).answers().outstanding()).hasSize(2);

    Message second = call(doctor);
    change(sister, new Control.Members(List.of(lab.user()), List.of()));

    assertThat(stateOf(second, doctor).answers().departed()).isEmpty();
  }

  @Test
  void aDeviceRemembersThatWhileItIsOffline() {
    Message call = call(sister);
    switchOff(sister);
    site.relay().nodes().forEach(node -> node.machine().kill());
    sister.start();

    assertThat(stateOf(call, sister).answers().outstanding()).hasSize(2);
  }

  @Test
  void aCallThatIsOpenFollowsTheMarkWhenThatChanges() {
    Message call = call(sister);

    site.authority().markService(lab.user(), false);
    site.authority().markService(nurse.user(), true);
    world.runFor(Duration.ofMinutes(2));

    for (SimulatedDevice device : List.of(sister, doctor)) {
      assertThat(stateOf(call, device).named()).containsExactly(doctor.user(), lab.user());
    }
  }

  @Test
  void whereNoPersonCanAnswerItIsStillWaitedFor() {
    ConversationId chat = await(sister, (it, result) -> it.chatWith(lab.user(), result));
    post(sister, chat, Content.of("page the porter").asUrgent(), PATIENT);

    Message call = messagesOn(sister, chat).getLast();

    assertThat(stateOf(call, sister).named()).containsExactly(lab.user());
  }

  private Message call(SimulatedDevice author) {
    post(author, Content.of("bed 4").asUrgent());
    return messagesOn(author).getLast();
  }

  private CallState stateOf(Message call, SimulatedDevice device) {
    return from(call, device).callOf(call);
  }
}
