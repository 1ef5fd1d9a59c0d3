package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.pcollections.TreePMap;

/** A joiner sees none of the changes before the roster's first link, so a lie is put there. */
class UnlinkedPastTest extends Story {
  private static final UserId CAROL = new UserId("carol");

  @Test
  void aJoinerGivesNoKeyToWhomAThiefSeatedWithoutALink() throws IOException {
    Forger thief = new Forger(hospital.enrol("alice", "alice"));
    Forger mallory = new Forger(hospital.enrol("mallory", "mallory"));
    hospital.authority().revoke(alice.user(), thief.device().id());
    for (Device device : List.of(alice, bob)) {
      eventually().until(() -> get(device.audit()).revoked().test(thief.device().id()));
    }
    relay.extend(ward, trunk -> thief.postUnlinked(trunk, Forger.seating(mallory.user(), false)));
    eventually().until(() -> summary(bob).unconfirmed().contains(mallory.user()));
    fillPastTwoCheckpoints(alice);
    long index = say(alice, "after the theft").index();
    Hash secret = relay.trunk(ward).entryAt(index).header().epoch();

    Device tablet = hospital.device("bob");
    awaitTexts(tablet, "after the theft");
    say(tablet, "from my new tablet");
    Forger colleague = new Forger(hospital.enrol("bob", "bob"));
    bob.suspend();
    relay.send(bob.user(), mallory.wishFor(ward, List.of(secret)));
    relay.send(bob.user(), colleague.wishFor(ward, List.of(secret)));
    eventually().until(() -> colleague.keyOf(relay, ward, secret).isPresent());

    assertThat(mallory.keyOf(relay, ward, secret).isPresent()).isFalse();
    assertThat(summary(tablet).unconfirmed()).containsExactly(mallory.user());
  }

  @ParameterizedTest(name = "an accomplice signs the last link: {0}")
  @ValueSource(booleans = {false, true})
  void aThiefsWordDoesNotBringBackARemovedMember(boolean hasAnAccomplice) throws IOException {
    Forger thief = new Forger(hospital.enrol("alice", "alice"));
    Forger mallory = new Forger(hospital.enrol("mallory", "mallory"));
    Forger eve = new Forger(hospital.enrol("eve", "eve"));
    saved(in(alice).add(eve.user()));
    Access withEve = relay.trunk(ward).state().access();
    inForce(alice, in(alice).remove(eve.user()));
    hospital.authority().revoke(alice.user(), thief.device().id());
    eventually().until(() -> get(bob.audit()).revoked().test(thief.device().id()));
    List.of(alice, bob).forEach(Device::suspend);
    hospital.stopWitness(0);
    Branch real = relay.trunk(ward);
    Access unlinked = unlinked(withEve);
    Branch forged =
        thief.post(real.withFalseState(_ -> unlinked), Forger.seating(mallory.user(), true));
    if (hasAnAccomplice) {
      forged = mallory.post(forged, Forger.seating(CAROL, false));
    }
    relay.tamper(bob.user(), Forgery.rosterStartingAfter(real.head(), unlinked));
    relay.show(mallory.padPastTwoCheckpoints(forged), bob.user());

    Device tablet = hospital.device("bob");
    eventually().until(() -> summary(tablet).head().index() > 2048);
    var _ = in(tablet).send("not for eve");
    eventually()
        .until(
            () ->
                status(tablet).state() == Status.State.BROKEN_LINK
                    || !status(tablet).waitingFor().contains(Status.Wait.ROSTER));

    assertThat(status(tablet).state()).isEqualTo(Status.State.BROKEN_LINK);
  }

  @Test
  void aComparisonExposesAFormerAdminWhoPassesTheChainOffAsUnlinked() throws IOException {
    hospital.stopWitness(0);
    Forger eve = new Forger(hospital.enrol("eve", "eve"));
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(eve.user(), true))));
    Access withEve = relay.trunk(ward).state().access();
    inForce(alice, in(alice).remove(eve.user()));
    var carolsKeys = hospital.enrol("carol", "carol");
    saved(in(alice).add(CAROL));
    say(alice, "after the removal");
    Branch real = relay.trunk(ward);
    Access unlinked = unlinked(withEve);
    Branch forged = eve.post(real.withFalseState(_ -> unlinked), new Control.Voided());
    forged = eve.padPastTwoCheckpoints(eve.post(forged, Forger.seating(CAROL, false)));
    relay.tamper(CAROL, Forgery.rosterStartingAfter(real.head(), unlinked));
    relay.show(forged, CAROL);
    Device carol = hospital.device(carolsKeys, it -> it);
    eventually().until(() -> summary(carol).head().index() > 2048);
    eventually().until(() -> !status(carol).waitingFor().contains(Status.Wait.ROSTER));

    var verdicts = compare(carol, alice);

    assertThat(List.of(status(carol).state(), status(alice).state()))
        .as("after %s", verdicts)
        .containsOnly(Status.State.BROKEN_LINK);
  }

  private static Access unlinked(Access access) {
    return new Access(
        access.members(),
        0,
        access.openEpochs(),
        access.revoked(),
        0,
        TreePMap.empty(),
        access.charter());
  }
}
