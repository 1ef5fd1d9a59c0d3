package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A thief with the only admin's revoked phone removes her, and the relay takes that. */
class HeirAfterTheftTest extends Story {
  private UserId ousted;

  @BeforeEach
  void oustTheAdmin() throws IOException {
    Forger thief = new Forger(hospital.credentialsOf(alice));
    ousted = thief.user();
    alice.close();
    hospital.authority().revoke(ousted, thief.device().id());
    eventually().until(() -> get(bob.audit()).revoked().test(thief.device().id()));
    relay.extend(ward, trunk -> thief.post(trunk, new Control.Members(List.of(ousted), List.of())));
    eventually().until(() -> summary(bob).isAdmin(bob.user()));
  }

  @Test
  void theHeirGivesHerHerSeatBackAndSheConfirmsHim() throws IOException {
    Device tablet = hospital.device("alice");
    Device carol = hospital.device("carol");

    makeAdmin(bob, ousted);
    awaitTexts(tablet, "good morning");
    makeAdmin(tablet, bob.user());
    eventually().until(() -> summary(bob).head().index() >= summary(tablet).head().index());
    saved(in(bob).add(carol.user()));

    awaitTexts(carol, "good morning");
    assertThat(summary(bob).unconfirmed()).isEmpty();
  }

  @Test
  void nobodyElseWhomTheHeirSeatsGetsAKey() throws IOException {
    UserId mallory = hospital.device("mallory").user();

    makeAdmin(bob, mallory);

    assertThat(summary(bob).unconfirmed()).containsExactly(mallory);
  }

  @Test
  void theHeirCanAddSomeoneThoughSheNeverComesBackOnceAnOperatorConfirmsHim() throws IOException {
    UserId mallory = hospital.device("mallory").user();
    saved(in(bob).add(mallory));
    Device carol = hospital.device("carol");

    hospital.authority().confirmAdmin(ward, bob.user());
    Hash word = lastWord().certificate();
    eventually().until(() -> get(bob.audit()).revoked().test(word));
    saved(in(bob).add(carol.user()));

    assertThat(summary(bob).unconfirmed()).as("members who get no key").containsExactly(mallory);
    awaitTexts(carol, "good morning");
  }

  private Revocation lastWord() {
    return hospital.authority().directory().revocations(0).getLast();
  }

  private void makeAdmin(Device admin, UserId user) {
    saved(in(admin).changeMembers(List.of(), List.of(new Control.Seat(user, true))));
  }
}
