package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** A thief with the only admin's revoked phone removes her, and the relay takes that. */
class HeirAfterTheftTest extends Story {
  @Test
  @KnownIssue(failsAt = "members who get no key")
  void theHeirCanStillAddSomeone() throws IOException {
    Forger thief = new Forger(hospital.credentialsOf(alice));
    alice.close();
    hospital.authority().revoke(thief.user(), thief.device().id());
    eventually().until(() -> get(bob.audit()).revoked().test(thief.device().id()));
    relay.show(
        thief.post(relay.trunk(ward), new Control.Members(List.of(thief.user()), List.of())));
    eventually().until(() -> summary(bob).isAdmin(bob.user()));

    saved(in(bob).add(hospital.device("carol").user()));

    assertThat(summary(bob).unconfirmed()).as("members who get no key").isEmpty();
  }
}
