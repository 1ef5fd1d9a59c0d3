package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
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
    relay.show(thief.post(relay.trunk(ward), new Control.Members(List.of(ousted), List.of())));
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
  @KnownIssue(failsAt = "members who get no key")
  void theHeirCanAddSomeoneThoughSheNeverComesBack() throws IOException {
    saved(in(bob).add(hospital.device("carol").user()));

    assertThat(summary(bob).unconfirmed()).as("members who get no key").isEmpty();
  }

  private void makeAdmin(Device admin, UserId user) {
    saved(in(admin).changeMembers(List.of(), List.of(new Control.Seat(user, true))));
  }
}
