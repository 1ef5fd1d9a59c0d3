package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

/** What follows a forked ward into the successor that an admin founds. */
class ContinuedByHandTest extends Story {
  @Test
  void aSecondAdminIsToldOfTheFirstOnesSuccessor() {
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(bob.user(), true))));
    eventually().until(() -> summary(bob).isAdmin(bob.user()));
    fork();
    Conversation first = continued(alice);
    get(bob.conversation(first.id()).catchUp());

    assertThatThrownBy(() -> get(in(bob).continueInSuccessor()))
        .hasMessageContaining("alice has continued it already: go on in " + first.id());
  }

  @Test
  void aHoldFollowsThoughTheKeeperIsAway() throws IOException {
    Device keeper = seatKeeper();
    saved(in(keeper).hold(true));
    eventually().until(() -> summary(alice).charter().held() && summary(bob).charter().held());
    keeper.suspend();
    fork();

    Conversation next = continued(alice);

    assertThat(get(bob.conversation(next.id()).catchUp()).charter().held()).isTrue();
    assertThat(get(next.eraseBefore(1).settled())).isEqualTo(new Outcome.Refused(Refusal.ON_HOLD));
  }

  @Test
  void aHoldBindsASuccessorThatWasFoundedWithoutIt() throws IOException {
    Device keeper = seatKeeper();
    saved(in(keeper).hold(true));
    eventually().until(() -> summary(alice).charter().held());
    RestoreStory.goOffline(keeper);
    Control.Predecessor cited = new Control.Predecessor(ward, summary(alice).head(), Hash.ZERO);
    Send founding = get(alice.found(new NewConversation("Ward 7", List.of(), Optional.of(cited))));
    saved(founding);
    ward = founding.conversation().id();

    assertThat(get(in(alice).eraseBefore(1).settled()))
        .isEqualTo(new Outcome.Refused(Refusal.ON_HOLD));
    keeper.resume();
    eventually().until(() -> summary(alice).charter().held());
  }

  private Device seatKeeper() throws IOException {
    Device keeper = hospital.device("keeper");
    nameKeeper("keeper", alice);
    awaitSeat(keeper);
    return keeper;
  }

  private void fork() {
    relay.fork(ward, bob.user());
    writeAtOnce();
    awaitEvidence(alice, bob);
  }

  private Conversation continued(Device admin) {
    Send founding = get(in(admin).continueInSuccessor());
    saved(founding);
    return founding.conversation();
  }
}
