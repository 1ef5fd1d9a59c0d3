package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.evidence.Comparison;
import org.junit.jupiter.api.Test;

/** Three witness processes, which forward to each other, and what their failures can do. */
class WitnessTest extends Story {
  private static final int WITNESSES = 3;

  @Override
  CompromisedHospital newHospital(Path folder) throws IOException {
    return new CompromisedHospital(folder, WITNESSES, CompromisedHospital.QUICK_ROUND);
  }

  @Test
  void eachMemberIsConfirmedByTheOtherAndNeverByItself() throws IOException {
    long index = say(alice, "stop dose").index();
    awaitConfirmed(alice, index);
    awaitConfirmed(bob, index);
    assertThat(status(alice).confirmation().orElseThrow().by()).isEqualTo(bob.user());

    Device tablet = hospital.device("alice");
    ward = create(alice);
    say(alice, "note to self");
    awaitTexts(tablet, "note to self");
    assertThat(get(tablet.heads().check(ward))).isEmpty();
    assertThat(get(alice.heads().check(ward))).isEmpty();
  }

  @Test
  void aConfirmationStopsAtWhatTheOtherMemberSigned() {
    long shared = say(alice, "stop dose").index();
    awaitConfirmed(alice, shared);
    bob.suspend();
    say(alice, "are you there?");

    awaitConfirmed(alice, shared);
  }

  @Test
  void aRaceLeavesNothingUnresolvedAndAccusesNobody() throws IOException {
    Device[] staff = new Device[8];
    for (int i = 0; i < staff.length; i++) {
      staff[i] = hospital.device("nurse" + i);
    }
    ward = create(alice, staff);
    for (int round = 0; round < 10; round++) {
      Stream.of(staff).map(nurse -> in(nurse).send("here")).toList().forEach(Story::saved);
    }

    Stream.of(staff).forEach(nurse -> awaitConfirmed(nurse, relay.trunk(ward).head()));
    assertNoAlarm(staff);
  }

  @Test
  void withEveryWitnessDownChatGoesOnUnconfirmed() {
    IntStream.range(0, WITNESSES).forEach(hospital::stopWitness);
    say(alice, "stop dose");
    awaitTexts(bob, "stop dose");

    assertThat(get(bob.heads().check(ward))).isEmpty();
    assertThat(status(bob).state()).isEqualTo(Status.State.UNCONFIRMED);
    assertThat(compare(alice, bob)).hasOnlyElementsOfType(Comparison.Agreed.class);
    awaitState(Status.State.CONFIRMED, alice, bob);
  }

  @Test
  void devicesOfADeadWitnessMoveAndOtherPartitionsStayCovered() {
    IntStream.range(0, WITNESSES).filter(each -> each != owner()).forEach(hospital::stopWitness);
    relay.withhold(ward, bob.user());
    say(alice, "stop dose");

    awaitState(Status.State.BEHIND, bob);
  }

  @Test
  void aRestartForgetsNoHeadOfAMemberWhoHasLeft() throws IOException {
    bob.suspend();
    relay.withhold(ward, bob.user());
    handOver(alice, say(alice, "stop dose").index());
    restartOwners("witness-");
    bob.resume();

    awaitState(Status.State.BEHIND, bob);
  }

  @Test
  void aRestartLosesNoEvidence() throws IOException {
    Device tablet = hospital.device("alice");
    awaitTexts(tablet, "good morning");
    tablet.suspend();
    forkWhileTheOwnersAreDown();
    awaitEvidence(alice, bob);
    alice.suspend();
    bob.suspend();
    restartOwners("witness-");
    tablet.resume();

    awaitEvidence(tablet);
  }

  @Test
  void aWitnessThatLostItsDiskGetsItsEvidenceBackFromADevice() throws IOException {
    Device tablet = hospital.device("alice");
    awaitTexts(tablet, "good morning");
    tablet.suspend();
    forkWhileTheOwnersAreDown();
    awaitEvidence(alice, bob);
    bob.suspend();
    restartOwners("emptied-");
    tablet.resume();

    awaitEvidence(tablet);
  }

  @Test
  void aWitnessThatLostItsDiskIsRefilledByDevices() throws IOException {
    Device carol = hospital.device("carol");
    carol.suspend();
    relay.keepInTheDark(carol.user());
    awaitConfirmed(alice, saved(in(alice).add(carol.user())).index());
    restartOwners("emptied-");
    carol.resume();

    awaitState(Status.State.BEHIND, carol);
  }

  @Test
  void aFormerMemberIsNeitherBehindNorToldOfLaterHeads() {
    long removal = saved(in(alice).remove(bob.user())).index();
    eventually().until(() -> summary(bob).head().index() == removal);
    say(alice, "bob has gone");
    get(alice.heads().check(ward));

    assertThat(get(bob.heads().check(ward))).isEmpty();
    assertThat(status(bob).state()).isEqualTo(Status.State.UNCONFIRMED);
  }

  private void forkWhileTheOwnersAreDown() throws IOException {
    hospital.ownersOf(ward).forEach(hospital::stopWitness);
    relay.fork(ward, bob.user());
    say(alice, "stop dose");
    say(bob, "give dose");
    startOwners("witness-");
  }

  private void handOver(Device device, long index) {
    assertThat(summary(device).head().index()).isEqualTo(index);
    // A check would also end unanswered, as it may while the witnesses are finding each other.
    new Outpost(hospital, hospital.signerOf(device))
        .askUntil(
            ward,
            dossier ->
                dossier.getReceiptsList().stream()
                    .anyMatch(it -> Receipt.decode(it.toByteArray()).head().index() == index));
    device.suspend();
  }

  private void restartOwners(String folderPrefix) throws IOException {
    hospital.ownersOf(ward).forEach(hospital::stopWitness);
    startOwners(folderPrefix);
  }

  private void startOwners(String folderPrefix) throws IOException {
    for (int owner : hospital.ownersOf(ward)) {
      hospital.startWitness(owner, folderPrefix + owner);
    }
  }

  private int owner() {
    return hospital.ownersOf(ward).getFirst();
  }
}
