package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** A relay cannot get anyone a key, nor pass off a false membership to a device that joins. */
class IntrusionTest extends Story {
  @Test
  void addingAReaderIsABrokenLink() throws IOException {
    Device mallory = hospital.device("mallory");
    relay.extend(ward, trunk -> signedBy(mallory, trunk, seating(mallory)));

    awaitState(Status.State.BROKEN_LINK, alice, bob);
    assertThat(summary(alice).members()).doesNotContainKey(mallory.user());
    assertThat(wrappedFor(mallory.certificate())).isEmpty();
  }

  @Test
  void addingAReaderWithAPlainMembersHelpIsABrokenLink() throws IOException {
    Device mallory = hospital.device("mallory");
    relay.extend(ward, trunk -> signedBy(bob, trunk, seating(mallory)));

    awaitState(Status.State.BROKEN_LINK, alice);
    assertThat(wrappedFor(mallory.certificate())).isEmpty();
  }

  @Test
  void gettingAKeyForAForgedOrSwappedCertificateIsImpossible() throws IOException {
    Certificate.Claims bobs = bob.certificate().claims();
    Certificate forged =
        Certificate.issue(
            new Certificate.Claims(
                Role.DEVICE,
                bob.user(),
                "bob",
                bobs.signingKey(),
                new WrappingKey(new byte[32]).publicKey()),
            hospital.node().signer().key());
    Certificate outsider = hospital.enrol("mallory", "bob").signer().certificate();
    List<Certificate> planted = List.of(forged, outsider);
    relay.tamper(
        alice.user(),
        Lies.inDirectory(
            list -> planted.forEach(c -> list.addCertificates(Protos.bytes(c.encode())))));
    for (Certificate certificate : planted) {
      relay.send(alice.user(), wish(certificate));
    }

    saved(in(alice).remove(new UserId("nobody")));
    say(alice, "under a new key");
    awaitTexts(bob, "under a new key");
    assertThat(planted).allSatisfy(certificate -> assertThat(wrappedFor(certificate)).isEmpty());
  }

  @Test
  void aHiddenRevocationReachesSendersThroughTheWitness() throws IOException {
    Device stolen = hospital.device("bob");
    awaitTexts(stolen, "good morning");
    hideFutureRevocationsFrom(alice);
    List<Hash> before = wrappedFor(stolen.certificate());
    hospital.authority().revoke(stolen.user(), stolen.certificate().id());
    get(alice.heads().check(ward)); // Any bulletin carries the list.

    long index = say(alice, "after the theft").index();
    awaitTexts(bob, "after the theft");
    assertThat(relay.trunk(ward).entryAt(index).header().epoch()).isNotIn(before);
    assertThat(wrappedFor(stolen.certificate())).isEqualTo(before);
  }

  @Test
  void withTheWitnessDownAHiddenRevocationStopsNewKeysOnceItsHeadExpires() throws IOException {
    hospital.stopWitness(0);
    AtomicReference<Duration> ahead = new AtomicReference<>(Duration.ZERO);
    Device carol =
        hospital.device(
            hospital.enrol("carol", "carol"),
            it -> it.clock(() -> Instant.now().plus(ahead.get())));
    ward = create(carol, bob);
    hideFutureRevocationsFrom(carol);
    hospital.authority().revoke(bob.user(), bob.certificate().id());
    List<Hash> before = wrappedFor(bob.certificate());
    ahead.set(RevocationHead.LIFETIME.plusMinutes(1));

    in(carol).remove(new UserId("nobody"));
    in(carol).send("under a new key");
    eventually().until(() -> status(carol).waitingFor().contains(Status.Wait.REVOCATION_LIST));
    assertThat(wrappedFor(bob.certificate())).isEqualTo(before);
  }

  @Test
  void aFalseCheckpointThatNoMemberSignedIsABrokenLink() throws IOException {
    hospital.stopWitness(0);
    fillPastTwoCheckpoints(alice);
    Branch real = relay.trunk(ward);
    long checkpoint = ChainState.checkpointIndex(real.head());
    Device mallory = hospital.device("mallory");
    Device carol = hospital.device("carol");
    List<Entry> rest =
        LongStream.rangeClosed(checkpoint + 1, real.head()).mapToObj(real::entryAt).toList();
    relay.show(falseCheckpoint(mallory, carol).forcing(rest), carol.user());

    awaitState(Status.State.BROKEN_LINK, carol);
    assertThat(summary(carol).members()).doesNotContainKey(mallory.user());
  }

  @Test
  void aFalseCheckpointSignedByAnOutsiderIsABrokenLink() throws IOException {
    hospital.stopWitness(0);
    fillPastTwoCheckpoints(alice);
    Device mallory = hospital.device("mallory");
    Device carol = hospital.device("carol");
    relay.show(vouchedForBy(mallory, falseCheckpoint(mallory, carol)), carol.user());

    awaitState(Status.State.BROKEN_LINK, carol);
    assertThat(summary(carol).members()).doesNotContainKey(mallory.user());
  }

  @Test
  void aFalseCheckpointSignedByAFormerMemberGetsNothingSentAndIsAFork() throws IOException {
    saved(in(alice).remove(bob.user()));
    hospital.stopWitness(0);
    bob.suspend();
    fillPastTwoCheckpoints(alice);
    Device carol = hospital.device("carol");
    relay.show(vouchedForBy(bob, falseCheckpoint(bob, carol)), carol.user());
    eventually().until(() -> status(carol).waitingFor().contains(Status.Wait.CONFIRMATION));
    get(in(carol).send("the patient's name is").queued());

    hospital.startWitness(0, "witness-0");
    awaitEvidence(alice, carol);
    assertThat(relay.attempts()).noneMatch(attempt -> attempt.user().equals(carol.user()));
  }

  @Test
  void aJoinerGivenAnInvalidLineageProofFlagsABrokenLink() throws IOException {
    fillPastTwoCheckpoints(alice);
    relay.tamper(bob.user(), Lies.invalidProofs());

    awaitState(Status.State.BROKEN_LINK, hospital.device("bob"));
  }

  @Test
  void aJoinerRefusedALineageProofTrustsNoCheckpointAndVerifiesFromTheStart() throws IOException {
    fillPastTwoCheckpoints(alice);
    relay.tamper(bob.user(), Lies.noProofs());
    Device tablet = hospital.device("bob");

    awaitTexts(tablet, "routine");
    assertThat(summary(tablet).oldest()).isZero();
  }

  private Branch falseCheckpoint(Device intruder, Device joiner) {
    Branch real = relay.trunk(ward);
    return real.through(ChainState.checkpointIndex(real.head()))
        .withFalseCheckpoint(
            access -> access.after(seating(intruder), 5).after(seating(joiner), 6));
  }

  /** Every header names the checkpoint before it, so any entries will do. */
  private Branch vouchedForBy(Device signer, Branch branch) {
    Branch vouched = branch;
    for (int i = 0; i < 16; i++) {
      vouched = signedBy(signer, vouched, new Control.Voided());
    }
    return vouched;
  }

  private Branch signedBy(Device device, Branch branch, Control control) {
    return new Forger(hospital.credentialsOf(device)).post(branch, control);
  }

  private static Control seating(Device device) {
    return new Control.Members(List.of(), List.of(new Control.Seat(device.user(), false)));
  }

  private RelayFrame wish(Certificate device) {
    KeysWanted.Builder wanted =
        KeysWanted.newBuilder()
            .setConversation(Protos.bytes(ward))
            .setCertificate(Protos.bytes(device.encode()));
    relay.trunk(ward).state().access().openEpochs().keySet().stream()
        .map(Protos::bytes)
        .forEach(wanted::addEpochs);
    return RelayFrame.newBuilder().setKeysWanted(wanted).build();
  }

  /** From now on the device gets today's directory, whatever it asks. */
  private void hideFutureRevocationsFrom(Device device) {
    Lookup everyone = Lookup.newBuilder().addAllUsers(List.of("alice", "bob", "carol")).build();
    Directory stale = hospital.authority().directory().lookup(everyone);
    relay.tamper(device.user(), Lies.inDirectory(list -> list.clear().mergeFrom(stale)));
  }

  /** The epochs whose keys any member has sealed to a device. */
  private List<Hash> wrappedFor(Certificate device) {
    return relay.wraps(ward).stream()
        .filter(wrap -> Protos.hash(wrap.getDevice()).equals(device.id()))
        .map(wrap -> Protos.hash(wrap.getEpoch()))
        .distinct()
        .toList();
  }

  @Test
  void aSlowClockGivesAHiddenRevocationNoLongerThanARightOne() throws IOException {
    hospital.stopWitness(0);
    AtomicReference<Duration> ahead = new AtomicReference<>(Duration.ofDays(-1));
    Device carol =
        hospital.device(
            hospital.enrol("carol", "carol"),
            it -> it.clock(() -> Instant.now().plus(ahead.get())));
    ward = create(carol, bob);
    hideFutureRevocationsFrom(carol);
    hospital.authority().revoke(bob.user(), bob.certificate().id());
    List<Hash> before = wrappedFor(bob.certificate());
    ahead.updateAndGet(slow -> slow.plus(RevocationHead.LIFETIME).plusMinutes(1));

    in(carol).remove(new UserId("nobody"));
    in(carol).send("under a new key");
    eventually().until(() -> status(carol).waitingFor().contains(Status.Wait.REVOCATION_LIST));
    assertThat(wrappedFor(bob.certificate())).isEqualTo(before);
  }
}
