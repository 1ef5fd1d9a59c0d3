package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.crypto.Entropy;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a true restore, those who were put out of the ward try to get into its successor. */
class SuccessorIntrusionTest extends Story {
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
    eventually()
        .until(
            () ->
                send.settled().isDone()
                    || get(bob.conversation(next).summary())
                        .status()
                        .waitingFor()
                        .contains(Status.Wait.REMOVAL));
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

  private void removeEve() {
    saved(in(alice).remove(eve.user()));
    say(alice, "Eve has gone");
    awaitTexts(bob, "Eve has gone");
  }

  private Branch successorBy(Forger founder, Branch old) throws IOException {
    int shard = (ward.shard() + 1) % 4;
    RestoreNotice notice =
        RestoreNotice.decode(
            hospital
                .authority()
                .announceRestore(Map.of(ward.shard(), shard))
                .getRestoreNotices(0)
                .toByteArray());
    List<Control.Seat> seats =
        old.state().access().members().entrySet().stream()
            .map(each -> new Control.Seat(each.getKey(), each.getValue().admin()))
            .toList();
    Control.Found found =
        new Control.Found(
            seats,
            EpochKey.generate(Entropy.SOURCE).commitment(),
            new byte[0],
            Optional.of(
                new Control.Predecessor(ward, old.state().head(), Hash.ZERO, Optional.of(notice))));
    return founder.post(Branch.empty(ConversationId.foundedBy(shard, found.encode())), found);
  }

  private ConversationId lead(Device device, Branch next) {
    relay.show(next);
    eventually().until(() -> summary(device).successor().isPresent());
    return next.conversation();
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
