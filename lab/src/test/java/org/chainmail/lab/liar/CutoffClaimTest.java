package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Lookup;
import org.junit.jupiter.api.Test;

/** Alice's phone, which founded the ward, is revoked, and somebody tries to move its cut-off. */
class CutoffClaimTest extends Story {
  @Test
  void aNewDeviceDoesNotVouchForAThiefWhoHasLeft() throws IOException {
    Forger thief = new Forger(hospital.credentialsOf(alice));
    Forger mallory = new Forger(hospital.enrol("mallory", "mallory"));
    revokeAndTell(bob);
    relay.hold(attempt -> attempt.device().equals(bob.certificate()));
    Branch seated = thief.post(relay.trunk(ward), Forger.seating(mallory.user(), false));
    relay.show(thief.post(seated, new Control.Members(List.of(alice.user()), List.of())));
    eventually().until(() -> summary(bob).unconfirmed().contains(mallory.user()));

    Device tablet = hospital.device("bob");
    get(in(tablet).catchUp());
    long index = say(tablet, "from my new tablet").index();
    eventually().until(() -> summary(bob).head().index() >= index);

    assertThat(summary(bob).unconfirmed()).containsExactly(mallory.user());
  }

  @Test
  void aSpitefulClaimThatNoWitnessRefutesIsHeldAlikeByAllAndAnAdminUndoesIt() throws IOException {
    Device carol = hospital.device("carol");
    saved(in(alice).add(carol.user()));
    say(alice, "welcome");
    awaitTexts(carol, "welcome");
    Forger spiteful = new Forger(hospital.credentialsOf(bob));
    bob.suspend();
    revokeUndated(alice);
    Revocation revocation = revokeAndTell(carol);
    say(carol, "the phone is on record as revoked");
    Device tablet = hospital.device("alice");
    awaitTexts(tablet, "the phone is on record as revoked");

    Control claim = new Control.Revoke(revocation, Optional.of(new Control.Cutoff(0, 0, 0)));
    Branch claimed = spiteful.post(relay.trunk(ward), claim);
    relay.show(claimed);
    for (Device device : List.of(tablet, carol)) {
      eventually().until(() -> summary(device).unconfirmed().contains(carol.user()));
    }
    saved(in(tablet).add(carol.user()));
    say(carol, "still here");
    awaitTexts(tablet, "still here");

    assertThat(summary(carol).unconfirmed()).isEmpty();
    assertThat(summary(tablet).unconfirmed()).isEmpty();
  }

  @Test
  void anIntruderWhoRepeatsAClaimDoesNotSendEveryoneBackForANewKey() throws IOException {
    Forger thief = new Forger(hospital.credentialsOf(alice));
    Forger mallory = new Forger(hospital.enrol("mallory", "mallory"));
    Revocation revocation = revokeAndTell(bob);
    relay.extend(ward, trunk -> thief.post(trunk, Forger.seating(mallory.user(), false)));
    eventually().until(() -> summary(bob).unconfirmed().contains(mallory.user()));
    long first = say(bob, "after the theft").index();

    Control claim = new Control.Revoke(revocation, Optional.of(new Control.Cutoff(9, 9, 0)));
    relay.extend(ward, trunk -> mallory.post(trunk, claim));
    eventually().until(() -> summary(bob).head().index() > first);
    long second = say(bob, "again").index();

    Branch trunk = relay.trunk(ward);
    assertThat(trunk.entryAt(second).header().epoch())
        .isEqualTo(trunk.entryAt(first).header().epoch());
  }

  private Revocation revokeAndTell(Device listener) throws IOException {
    alice.suspend();
    UserId owner = alice.user();
    hospital.authority().revoke(owner, alice.certificate().id());
    eventually().until(() -> get(listener.audit()).revoked().test(alice.certificate().id()));
    Lookup all = Lookup.getDefaultInstance();
    return Revocation.decode(
        hospital.authority().directory().lookup(all).getRevocationsList().getLast().toByteArray());
  }
}
