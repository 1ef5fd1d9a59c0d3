package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Obstacle;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eve is removed, and the relay helps her to get the next key out of Carol's new device. */
class RemovedMemberTest extends Story {
  private static final UserId CAROL = new UserId("carol");

  private Forger eve;
  private Forger founder;
  private Credentials carolsKeys;

  @BeforeEach
  void enrol() throws IOException {
    eve = new Forger(hospital.enrol("eve", "eve"));
    founder = new Forger(hospital.credentialsOf(alice));
    carolsKeys = hospital.enrol("carol", "carol");
    hospital.stopWitness(0);
  }

  @Test
  void anExtensionWhoseCheckpointSeatsHerIsABrokenLinkAndGetsNothingSent() {
    seat(eve.user(), false);
    Hash secret = removeEveAddCarolAndWrite();
    Branch forged =
        relay.trunk(ward).withFalseState(access -> access.after(seating(eve.user(), true), 1));
    Device carol = carolShown(eve.padPastTwoCheckpoints(forged));

    awaitState(Status.State.BROKEN_LINK, carol);
    assertSendsAndGrantsNothing(carol, secret);
  }

  @Test
  void aRosterOfVersionOneThatLeavesOutHerRemovalGetsNothingSent() {
    relay.extend(ward, trunk -> founder.postUnlinked(trunk, seating(eve.user(), false)));
    Access withEve = relay.trunk(ward).state().access();
    relay.extend(
        ward,
        trunk ->
            founder.postUnlinked(
                trunk,
                new Control.Members(List.of(eve.user()), List.of(new Control.Seat(CAROL, false)))));
    eventually().until(() -> summary(bob).members().containsKey(CAROL));
    Hash secret = epochOf(say(bob, "after the removal").index());
    Branch forged = relay.trunk(ward).withFalseState(_ -> withEve.after(seating(CAROL, false), 3));
    Device carol = carolShown(eve.padPastTwoCheckpoints(forged));
    eventually().until(() -> summary(carol).head().index() > 2048);

    assertSendsAndGrantsNothing(carol, secret);
    awaitState(Status.State.BROKEN_LINK, carol);
  }

  @Test
  void aCopyOfTheEpochOnHerOwnBranchGetsHerNoKey() throws IOException {
    seat(eve.user(), true);
    seat(CAROL, false);
    Branch before = relay.trunk(ward);
    inForce(alice, in(alice).remove(eve.user()));
    long secret = say(alice, "after the removal").index();
    Branch real = relay.trunk(ward);
    Control.Epoch epoch = (Control.Epoch) Control.of(real.entryAt(secret - 1));
    // The same count of closings, so that the copy fits byte for byte.
    Branch fork = eve.post(before, new Control.Members(List.of(bob.user()), List.of()));
    Device carol = carolShown(eve.post(fork, epoch));
    eventually().until(() -> keysOf(carol).contains(epoch.commitment()));

    assertEveGetsOnlyWhatCarolMakes(carol, epoch.commitment());
  }

  @Test
  void aFormerAdminsFalseRosterGetsHerNoKeyThatWasMadeSince() throws IOException {
    Device carol = carolShown(falseRosterOfAFormerAdmin());
    Hash secret = epochOf(relay.trunk(ward).head());
    eventually().until(() -> keysOf(carol).contains(secret));
    confirmThroughEve(carol);

    assertEveGetsOnlyWhatCarolMakes(carol, secret);
  }

  @Test
  void aFormerAdminsFalseRosterAlarmsBothSidesOfAComparison() {
    Device carol = carolShown(falseRosterOfAFormerAdmin());
    awaitVerifiedRoster(carol);

    assertThat(compare(carol, alice))
        .containsOnly(new Comparison.Incomparable(Obstacle.DIFFERENT_MEMBERS));
    awaitState(Status.State.BROKEN_LINK, carol, alice);
  }

  @Test
  void theWitnessDoesNotSeatAFormerAdminAndExposesHerFalseRoster() throws IOException {
    Branch forged = falseRosterOfAFormerAdmin();
    forged = eve.post(forged, seating(eve.user(), true));
    hospital.startWitness(0, "witness-0");
    awaitConfirmed(alice, relay.trunk(ward).head());
    Outpost outpost = new Outpost(hospital, eve.keys().signer());
    outpost.post(
        Outpost.reportOf(relay.receiptFor(forged))
            .addRoster(forged.prove(forged.head(), forged.head())));
    assertThat(outpost.ask(ward).getReceiptsList()).as("as to any former member").isEmpty();

    Device carol = carolShown(forged);

    awaitState(Status.State.BROKEN_LINK, carol);
    assertThat(get(carol.heads().check(ward))).isEmpty();
    assertThat(status(carol).alarms().getLast().toString()).contains("leaves it out");
  }

  private void awaitVerifiedRoster(Device device) {
    eventually().until(() -> summary(device).head().index() > 2048);
    eventually().until(() -> !status(device).waitingFor().contains(Status.Wait.ROSTER));
  }

  /** An extension of the true chain, whose roster leaves out her removal. */
  private Branch falseRosterOfAFormerAdmin() {
    seat(eve.user(), true);
    seat(CAROL, false);
    Access withEve = relay.trunk(ward).state().access();
    inForce(alice, in(alice).remove(eve.user()));
    say(alice, "after the removal");
    Branch real = relay.trunk(ward);
    long removal = real.head() - 2;
    assertThat(real.entryAt(removal).header().kind()).isEqualTo(Kind.MEMBERS);
    Branch forged =
        real.withFalseState(
            now ->
                new Access(
                    withEve.members(),
                    withEve.closings(),
                    now.openEpochs(),
                    withEve.revoked(),
                    0,
                    withEve.rosterHashes(),
                    withEve.charter()));
    relay.tamper(CAROL, Lies.withoutRosterLink(removal));
    relay.tamper(eve.user(), Lies.withoutRosterLink(removal));
    return eve.padPastTwoCheckpoints(eve.post(forged, seating(CAROL, false)));
  }

  @Test
  void noMemberCanRetitleTheWardForANewDevice() throws IOException {
    Forger member = new Forger(hospital.credentialsOf(bob));
    List<EpochKey> held = get(in(bob).keys());
    bob.suspend();
    fillPastTwoCheckpoints(alice);
    Credentials tablet = hospital.enrol("alice", "alice");
    EpochKey key = EpochKey.generate(Entropy.SOURCE);
    relay.store(ward, Forger.wrap(ward, key, tablet.signer().certificate()));
    relay.extend(ward, trunk -> member.openEpoch(trunk, key, "Ward 9", held));

    Device joiner = hospital.device(tablet, it -> it);

    eventually().until(() -> !summary(joiner).title().isEmpty());
    assertThat(summary(joiner).title()).isEqualTo("Ward 7");
  }

  private void assertSendsAndGrantsNothing(Device carol, Hash secret) {
    get(in(carol).send("the patient's name is").queued());
    relay.send(CAROL, eve.wishFor(ward, List.of(secret)));
    get(in(carol).catchUp());

    assertThat(status(carol).waitingFor()).contains(Status.Wait.ROSTER);
    assertThat(relay.attempts()).noneMatch(attempt -> attempt.user().equals(CAROL));
    assertThat(eve.keyOf(relay, ward, secret)).isEmpty();
  }

  /** On this branch Eve is a member, so she may have what is made there, and nothing else. */
  private void assertEveGetsOnlyWhatCarolMakes(Device carol, Hash secret) throws IOException {
    long index = say(carol, "on the branch").index();
    Branch branch = relay.branchOf(ward, CAROL);
    Hash own = branch.entryAt(index).header().epoch();
    Forger second = new Forger(hospital.enrol("eve", "eve"));
    relay.send(CAROL, second.wishFor(ward, List.of(secret, own)));
    EpochKey granted =
        eventually().until(() -> second.keyOf(relay, ward, own), key -> key.isPresent()).get();

    assertThat(own).isNotEqualTo(secret);
    assertThat(second.keyOf(relay, ward, secret)).isEmpty();
    byte[] sealed = ((Control.Epoch) Control.of(branch.entryAt(index - 1))).sealed();
    assertThat(Sealing.openEpoch(granted, sealed).get().earlierKeys())
        .noneMatch(key -> key.commitment().equals(secret));
  }

  /** A witness that sides with the relay would pass on her signature just the same. */
  private void confirmThroughEve(Device carol) {
    relay.show(relay.branchOf(ward, CAROL), CAROL, eve.user());
    Device evesDevice = hospital.device(eve.keys(), it -> it);
    eventually().until(() -> summary(evesDevice).head().equals(summary(carol).head()));
    eventually().until(() -> !status(carol).waitingFor().contains(Status.Wait.ROSTER));
    compare(evesDevice, carol);
  }

  private Hash removeEveAddCarolAndWrite() {
    inForce(alice, in(alice).remove(eve.user()));
    seat(CAROL, false);
    return epochOf(say(alice, "after the removal").index());
  }

  private Device carolShown(Branch branch) {
    relay.show(branch, CAROL);
    return hospital.device(carolsKeys, it -> it);
  }

  private void seat(UserId user, boolean admin) {
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(user, admin))));
  }

  private static Control seating(UserId user, boolean admin) {
    return Forger.seating(user, admin);
  }

  private Hash epochOf(long index) {
    return relay.trunk(ward).entryAt(index).header().epoch();
  }

  private List<Hash> keysOf(Device device) {
    return get(in(device).keys()).stream().map(EpochKey::commitment).toList();
  }
}
