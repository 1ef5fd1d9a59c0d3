package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a true restore, those who were put out of the ward try to get into its successor. */
class SuccessorIntrusionTest extends RestoreStory {
  private Forger eve;
  private Forger mallory;
  private Branch inEvesTime;

  @BeforeEach
  void eveIsAnAdmin() throws IOException {
    eve = new Forger(hospital.enrol("eve", "eve"));
    mallory = new Forger(hospital.enrol("mallory", "mallory"));
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(eve.user(), true))));
    inEvesTime = relay.trunk(ward);
  }

  @Test
  void aFormerAdminSeatsAnAccompliceAndLeaves() throws IOException {
    removeEve();
    Branch next = eve.post(successorBy(eve, inEvesTime), Forger.seating(mallory.user(), true));

    assertAliceWritesInPrivate(eve.post(next, removalOf(eve.user())));
  }

  @Test
  void aFormerAdminAdmitsHerselfAgain() throws IOException {
    removeEve();
    Control again =
        new Control.Members(List.of(eve.user()), List.of(new Control.Seat(eve.user(), true)));

    assertAliceWritesInPrivate(eve.post(successorBy(eve, inEvesTime), again));
  }

  @Test
  void aPlainMemberWaitsForAnAdminToPutTheAccompliceOut() throws IOException {
    removeEve();
    alice.suspend();
    Branch seated = eve.post(successorBy(eve, inEvesTime), Forger.seating(mallory.user(), false));
    ConversationId next = lead(bob, eve.post(seated, removalOf(eve.user())));

    Send send = in(bob).send("the patient's name is");
    awaitStopOrOutcome(send, next, Status.Wait.REMOVAL);
    assertThat(send.settled()).isNotDone();

    alice.resume();
    assertGangCannotRead(next, send);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedPhoneSeatsAnAccomplice(boolean pastACheckpoint) throws IOException {
    hospital.authority().revoke(eve.user(), eve.device().id());
    for (Device member : List.of(alice, bob)) { // One who had not heard would vouch for the seat.
      eventually().until(() -> get(member.audit()).revoked().test(eve.device().id()));
    }
    Branch next = eve.post(successorBy(eve, inEvesTime), Forger.seating(mallory.user(), false));

    assertAliceWritesInPrivate(pastACheckpoint ? eve.padPastTwoCheckpoints(next) : next);
  }

  @Test
  void anAdminWhoWasRemovedFromTheSuccessorWritesOnTheOldChain() throws IOException {
    ConversationId next = lead(alice, successorBy(eve, inEvesTime));
    saved(alice.conversation(next).remove(eve.user()));

    Branch handedBack = eve.post(inEvesTime, Forger.seating(mallory.user(), false));
    relay.show(handedBack);
    eventually().until(() -> summary(alice).head().index() == handedBack.head());

    assertGangCannotRead(next, in(alice).send("the patient's name is"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatOnlyTheWitnessHoldsBindsThoseWhoDidNotFound(boolean onlyDemoted)
      throws IOException {
    eventually().until(() -> summary(bob).isAdmin(eve.user()));
    goOffline(bob);
    saved(onlyDemoted ? demoteEve() : in(alice).remove(eve.user()));
    get(alice.heads().check(ward));
    goOffline(alice);
    relay.show(inEvesTime);
    bob.resume();
    ConversationId next =
        lead(bob, eve.post(successorBy(eve, inEvesTime), Forger.seating(mallory.user(), false)));

    Send send = bob.conversation(next).send("the patient's name is");

    if (onlyDemoted) {
      awaitStopOrOutcome(send, next, Status.Wait.REMOVAL);
      assertThat(send.settled()).isNotDone();
    } else {
      long index = saved(send).index();
      Entry message = relay.trunk(next).entryAt(index);
      assertThat(Loot.of(relay, next, List.of(eve, mallory), List.of()).opens(message)).isFalse();
    }
    assertThat(Loot.of(relay, next, List.of(mallory), List.of()).keys()).isEmpty();
  }

  @Test
  void nothingIsSealedInASuccessorUntilTheWitnessHasAnswered() throws IOException {
    hospital.stopWitness(0);
    ConversationId next = lead(bob, successorBy(eve, inEvesTime));

    Send send = bob.conversation(next).send("the patient's name is");

    awaitStopOrOutcome(send, next, Status.Wait.WITNESS);
    assertThat(relay.attempts()).noneMatch(attempt -> attempt.user().equals(bob.user()));
    hospital.startWitness(0, "witness-0");
    saved(send);
  }

  @Test
  void aRemovedAdminSeatsARoleThatListsHer() throws IOException {
    ListRole listing = ListRole.newBuilder().setName("Cardiology").addPeople("eve").build();
    UserId role =
        Rota.decode(hospital.authority().listRoles(List.of(listing)).getRotas(0).toByteArray())
            .role();
    removeEve();
    Branch seated = eve.post(successorBy(eve, inEvesTime), Forger.seating(role, false));
    assertAliceWritesInPrivate(eve.post(seated, removalOf(eve.user())));
  }

  @Test
  void aDemotedAdminSeatsAnAccomplice() throws IOException {
    saved(demoteEve());
    ConversationId next =
        lead(alice, eve.post(successorBy(eve, inEvesTime), Forger.seating(mallory.user(), true)));

    long index = saved(in(alice).send("the patient's name is")).index();

    assertThat(
            Loot.of(relay, next, List.of(mallory), List.of())
                .opens(relay.trunk(next).entryAt(index)))
        .isFalse();
    Summary after = get(alice.conversation(next).summary());
    assertThat(after.members().keySet()).contains(eve.user()).doesNotContain(mallory.user());
    assertThat(after.isAdmin(eve.user())).isFalse();
  }

  @Test
  void aDemotedAdminWhoPutsTheAdminOutGainsNoReaderAndLosesTheWard() throws IOException {
    saved(demoteEve());
    Control coup =
        new Control.Members(List.of(alice.user()), List.of(new Control.Seat(mallory.user(), true)));
    ConversationId next = lead(bob, eve.post(successorBy(eve, inEvesTime), coup));

    Send send = in(bob).send("the patient's name is");

    awaitStopOrOutcome(send, next, Status.Wait.REMOVAL);
    assertThat(send.settled()).isNotDone();
    eventually().until(() -> status(alice).waitingFor().contains(Status.Wait.SUCCESSOR));
    assertThat(get(in(alice).continueInSuccessor()).conversation().id()).isNotIn(ward, next);
  }

  @Test
  @KnownIssue(failsAt = "the members of the successor")
  void aDemotedAdminCannotPutTheAdminOut() throws IOException {
    saved(demoteEve());

    ConversationId next =
        lead(bob, eve.post(successorBy(eve, inEvesTime), removalOf(alice.user())));

    assertThat(get(bob.conversation(next).catchUp()).members())
        .as("the members of the successor")
        .containsKey(alice.user());
  }

  private Send demoteEve() {
    return in(alice).changeMembers(List.of(), List.of(new Control.Seat(eve.user(), false)));
  }

  private void awaitStopOrOutcome(Send send, ConversationId next, Status.Wait wait) {
    eventually()
        .until(
            () ->
                send.settled().isDone()
                    || get(bob.conversation(next).summary()).status().waitingFor().contains(wait));
  }

  private void removeEve() {
    saved(in(alice).remove(eve.user()));
    say(alice, "Eve has gone");
    awaitTexts(bob, "Eve has gone");
  }

  private void assertAliceWritesInPrivate(Branch next) {
    assertGangCannotRead(lead(alice, next), in(alice).send("the patient's name is"));
  }

  private void assertGangCannotRead(ConversationId next, Send send) {
    long index = saved(send).index();
    Entry message = relay.trunk(next).entryAt(index);
    assertThat(Loot.of(relay, next, List.of(eve, mallory), List.of()).opens(message))
        .as("whether the gang can read it")
        .isFalse();
    assertThat(get(alice.conversation(next).summary()))
        .matches(
            it ->
                !it.members().containsKey(mallory.user())
                    || it.unconfirmed().contains(mallory.user()),
            "Mallory can be given no key");
  }

  private static Control removalOf(UserId user) {
    return new Control.Members(List.of(user), List.of());
  }
}
