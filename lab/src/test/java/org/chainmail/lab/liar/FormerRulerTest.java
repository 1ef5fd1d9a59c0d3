package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

/** Eve was an admin until the restore, and has been put out since. The relay is on her side. */
class FormerRulerTest extends RestoreStory {
  private Forger eve;
  private ConversationId next;

  private void putEveOutOfTheSuccessor(int witnessAgeInDays) throws IOException {
    hospital.stopWitness(0); // Only one that has kept its disk for a while dates a restore.
    hospital.startWitness(
        0,
        "aged",
        InstantSource.offset(InstantSource.system(), Duration.ofDays(-witnessAgeInDays)));
    eve = new Forger(hospital.enrol("eve", "eve"));
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(eve.user(), true))));
    eventually().until(() -> get(alice.heads().check(ward)).isPresent());
    announceRestore(alice, bob);
    say(alice, "we go on");
    next = inSuccessor(alice).id();
    saved(alice.conversation(next).remove(eve.user()));
  }

  @Test
  void sheCannotHaveSomeoneRemoved() throws IOException {
    putEveOutOfTheSuccessor(30);
    assertThatSheCannotRemoveBob();
  }

  @Test
  @KnownIssue(failsAt = "the members of the successor")
  void norIfTheWitnessWasNewAtTheRestore() throws IOException {
    putEveOutOfTheSuccessor(1);
    assertThatSheCannotRemoveBob();
  }

  private void assertThatSheCannotRemoveBob() {
    Branch old = eve.post(relay.trunk(ward), new Control.Members(List.of(bob.user()), List.of()));
    relay.show(old);
    eventually().until(() -> summary(alice).head().index() == old.head());

    Send send = alice.conversation(next).send("is Bob there?");
    eventually().until(() -> send.settled().isDone() || waitsForAnAdmin(alice));

    assertThat(relay.trunk(next).state().access().members())
        .as("the members of the successor")
        .containsKey(bob.user());
  }

  @Test
  void sheCannotHaveTheOldPartErased() throws IOException {
    putEveOutOfTheSuccessor(30);
    Branch ordered = eve.post(relay.trunk(ward), new Control.Erase(2));
    assertThatANewDeviceIsNotMisledBy(ordered);
  }

  @Test
  @KnownIssue(failsAt = "what a new device shows with no alarm")
  void norWithAWitnessThatWasNewAtTheRestore() throws IOException {
    putEveOutOfTheSuccessor(1);
    assertThatANewDeviceIsNotMisledBy(eve.post(relay.trunk(ward), new Control.Erase(2)));
  }

  @Test
  void norForADeviceThatJoinsPastHerOrder() throws IOException {
    putEveOutOfTheSuccessor(30);
    Branch ordered = eve.post(relay.trunk(ward), new Control.Erase(2));
    assertThatANewDeviceIsNotMisledBy(eve.padPastTwoCheckpoints(ordered));
  }

  private void assertThatANewDeviceIsNotMisledBy(Branch ordered) throws IOException {
    relay.show(ordered.withBodyErased(1));

    Device tablet = hospital.device("bob");
    eventually()
        .until(() -> summary(tablet).shown() == ordered.head() || status(tablet).state().accuses());
    say(tablet, "from my new tablet");

    List<Message> shown = Item.messagesIn(get(in(tablet).from(0, 9)));
    if (status(tablet).alarms().isEmpty()) {
      assertThat(shown)
          .map(Message::legibility)
          .as("what a new device shows with no alarm")
          .doesNotContain(Message.Legibility.ERASED);
    }
  }

  private boolean waitsForAnAdmin(Device device) {
    return get(device.conversation(next).summary())
        .status()
        .waitingFor()
        .contains(Status.Wait.REMOVAL);
  }
}
