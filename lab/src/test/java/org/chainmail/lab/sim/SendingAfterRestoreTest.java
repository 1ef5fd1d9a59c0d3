package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Status;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether sends come to an end after a restore, and soon. Nobody lies. */
class SendingAfterRestoreTest extends DisasterWard {
  /** Far longer than any wait for lost entries, and shorter than a send lives. */
  private static final Duration SOON = Duration.ofSeconds(90);

  @Test
  @KnownIssue(failsAt = "the fate of the send")
  void aSendThatWasOnItsWayIsSavedOrRefused() {
    assertThat(fateOf(doctor, sentIntoARestore()))
        .as("the fate of the send")
        .isInstanceOfAny(Outcome.Saved.class, Outcome.Refused.class);
  }

  @Test
  void oneThatOnlyAnOfflinePhoneHasSeenLandsOnceThoughNoWitnessKnowsOfIt() {
    List<Long> backup = relay.backUp();
    switchOff(sister);
    site.witnesses().forEach(witness -> nurse.machine().cutWayTo(witness.machine()));
    doctor.setLie(ServerRole.RELAY, _ -> List.of());
    doctor.lieOnSparesToo();
    SendId id = queue(doctor, "stop dose");
    switchOff(doctor);
    assertThat(wordsOn(nurse)).containsExactly("stop dose");
    switchOff(nurse);
    restore(backup);
    doctor.setLie(ServerRole.RELAY, List::of);
    doctor.start();
    world.runFor(SOON);

    nurse.start();
    world.runFor(SOON);

    assertThat(wordsOn(nurse)).containsExactly("stop dose");
    assertThat(fateOf(doctor, id)).isInstanceOf(Outcome.Saved.class);
  }

  @ParameterizedTest(name = "it has reached the relay: {0}")
  @ValueSource(booleans = {false, true})
  void oneWhosePlaceAnotherEntryHasTakenLandsOnce(boolean reached) {
    SendId id = sentIntoARestoreOfABusyWard(reached);

    assertThat(fateOf(doctor, id)).isInstanceOf(Outcome.Saved.class);
    for (SimulatedDevice reader : List.of(sister, doctor, nurse)) {
      assertThat(wordsOn(reader)).containsExactlyInAnyOrder("stop dose", "obs are fine");
    }
    assertThat(now(doctor, DeviceCore::notices)).isEmpty();
  }

  @ParameterizedTest(name = "its holder is back in time: {0}")
  @ValueSource(booleans = {false, true})
  void oneWaitsForALostEntryFromTheNoticeOnThoughThatWasMissedLongBefore(boolean returns) {
    letTheSisterMissALostEntry(Duration.ZERO);

    announceTheRestore();
    SendId id = queue(sister, "stop dose");
    world.runFor(Duration.ofSeconds(3));
    assertThat(wordsOn(sister)).as("what is shown while members hand back").isEmpty();
    if (returns) {
      doctor.start();
    }
    world.runFor(Duration.ofSeconds(15));

    assertThat(fateOf(sister, id)).isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(sister))
        .isEqualTo(returns ? List.of("give dose", "stop dose") : List.of("stop dose"));
  }

  @Test
  @KnownIssue(failsAt = "what is shown while members hand back")
  void soDoesOneWhoseClockIsHalfAMinuteFast() {
    letTheSisterMissALostEntry(Duration.ofSeconds(30));

    announceTheRestore();
    queue(sister, "stop dose");
    world.runFor(Duration.ofSeconds(3));

    assertThat(wordsOn(sister)).as("what is shown while members hand back").isEmpty();
  }

  @ParameterizedTest(name = "it is put right while the device is off: {0}")
  @ValueSource(booleans = {false, true})
  void aFastClockThatIsPutRightMakesThatWaitNoLonger(boolean off) {
    Duration error = Duration.ofHours(2);
    letTheSisterMissALostEntry(error);
    if (off) {
      switchOff(sister);
    }
    sister.machine().shiftClock(-error.toMillis());
    if (off) {
      sister.start();
    }

    announceTheRestore();
    SendId id = queue(sister, "stop dose");
    world.runFor(Duration.ofSeconds(30));

    assertThat(fateOf(sister, id)).isInstanceOf(Outcome.Saved.class);
  }

  private void letTheSisterMissALostEntry(Duration clockAhead) {
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(DisasterWard::switchOff);
    send(doctor, "give dose");
    settle();
    switchOff(doctor);
    loseAllSince(backup);
    sister.machine().shiftClock(clockAhead.toMillis());
    sister.start();
    world.runFor(Duration.ofMinutes(1));
    relay.addShard();
    settle();
    assertThat(summaryOn(sister, ward).status().missing().orElseThrow().overdue()).isTrue();
  }

  private void announceTheRestore() {
    site.authority().announceRestore(Maps.toMap(relay.shards(true), _ -> relay.shardCount() - 1));
    world.runFor(Duration.ofSeconds(3));
    assertThat(summaryOn(sister, ward).restore()).isPresent();
  }

  @Test
  void oneWhoseReturnASecondRestoreLostFromTheSuccessorIsNotRefusedMeanwhile() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    restoreAndGoOn();
    switchOff(nurse);
    List<Long> backup = relay.backUp();
    Control back = new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false)));
    assertThat(outcomeOf(sister, back)).isInstanceOf(Outcome.Saved.class);
    loseAllSince(backup);
    nurse.start();
    settle();

    SendId id = queue(nurse, "stop the drip");
    settle();
    resume();
    world.runFor(SOON);

    assertThat(fateOf(nurse, id)).as("a member's send").isInstanceOf(Outcome.Saved.class);
  }

  private SendId sentIntoARestoreOfABusyWard(boolean reached) {
    List<Long> backup = relay.backUp();
    List<Runnable> cuts =
        relay.nodes().stream()
            .map(
                node ->
                    reached
                        ? node.machine().cutWayTo(doctor.machine())
                        : doctor.machine().cutWayTo(node.machine()))
            .toList();
    SendId id = queue(doctor, "stop dose");
    world.runFor(Duration.ofMinutes(1));
    send(sister, "obs are fine");
    loseAllSince(backup);
    cuts.forEach(Runnable::run);
    resume();
    world.runFor(SOON);
    return id;
  }

  private SendId sentIntoARestore() {
    List<Long> backup = relay.backUp();
    List<Runnable> cuts =
        relay.nodes().stream().map(node -> doctor.machine().cutWayTo(node.machine())).toList();
    SendId id = queue(doctor, "stop dose");
    loseAllSince(backup);
    cuts.forEach(Runnable::run);
    resume();
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(10));
    return id;
  }

  @Test
  void theAuthorOfASendThatWasOnItsWayIsToldToLookBeforeRepeatingIt() {
    SendId id = sentIntoARestore();

    assertThat(fateOf(doctor, id)).isEqualTo(Outcome.UNKNOWN);
    List<Notice> notices = now(doctor, DeviceCore::notices);
    assertThat(notices)
        .map(Notice::text)
        .singleElement()
        .asString()
        .contains("cannot tell", "Look there before you repeat", "stop dose");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfAFolderKnowsThatItsSendLandedThoughItHasBeenErased(boolean underALaterKey) {
    suspend(doctor);
    SendId id = queue(doctor, "stop dose");
    settle();
    doctor.backUp();
    if (underALaterKey) {
      change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    }
    wake(doctor);
    long index = ((Outcome.Saved) fateOf(doctor, id)).index();
    doctor.machine().kill();
    assertThat(outcomeOf(sister, new Control.Erase(index + 1))).isInstanceOf(Outcome.Saved.class);

    doctor.restoreAtNextStart();
    doctor.start();
    world.runFor(SOON);

    assertThat(fateOf(doctor, id)).as("what the copy says of it").isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aMemberWhoIsLeftOutOfTheSuccessorIsToldSo() {
    SimulatedDevice agency = enrol("agency");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    agency.machine().kill();
    doctor.machine().kill();
    doctor.revoke();
    goOnFrom(backup);
    agency.start();
    settle();

    assertThat(soonAfterSending(agency))
        .as("her send has ended")
        .isInstanceOfAny(Outcome.Saved.class, Outcome.Refused.class);
  }

  @Test
  void aSenderWhoseRemovalTheRestoreTookIsToldSo() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    send(doctor, "lost for good, so that nothing after it can be handed back");
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    doctor.machine().kill();
    restore(backup);
    wake(nurse);

    assertThat(soonAfterSending(nurse))
        .as("her send is refused")
        .isEqualTo(new Outcome.Refused(Refusal.NOT_A_MEMBER));
  }

  @Test
  @KnownIssue(failsAt = "the send of the one who doubts")
  void aMemberWhoAloneDoubtsASeatCanStillSend() {
    letTheNurseAloneDoubtASeat();

    assertThat(soonAfterSending(nurse))
        .as("the send of the one who doubts")
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void anAdminIsAskedToSettleThatDoubt() {
    SimulatedDevice tablet = letTheNurseAloneDoubtASeat();
    SendId id = queue(nurse, "is anyone there?");
    tablet.start();
    world.runFor(SOON);
    assertThat(now(tablet, DeviceCore::notices))
        .filteredOn(it -> it.kind() == Notice.Kind.MEMBERS)
        .map(Notice::text)
        .singleElement()
        .asString()
        .contains("agency", "A colleague cannot send");

    change(
        tablet,
        new Control.Members(List.of(), List.of(new Control.Seat(new UserId("agency"), false))));

    assertThat(fateOf(nurse, id)).isInstanceOf(Outcome.Saved.class);
    assertThat(now(tablet, DeviceCore::notices)).noneMatch(it -> it.kind() == Notice.Kind.MEMBERS);
  }

  /** Gives the admin's device that founded the successor, and is now off. */
  private SimulatedDevice letTheNurseAloneDoubtASeat() {
    SimulatedDevice agency = enrol("agency");
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    doctor.machine().kill();
    List<Runnable> undoings = cutTheRelayFromTheAuthority(); // Or it would countersign the heads.
    doctor.revoke();
    settle();
    undoings.forEach(Runnable::run);
    restore(relay.backUp());
    world.runFor(Duration.ofHours(2)); // Too long for the witness to say what came in time.
    enrol("porter").revoke(); // Only then does this authority sign a new head.
    site.witnesses().forEach(SimulatedWitness::start);
    SimulatedDevice tablet = enrol("sister");
    wake(nurse);
    send(tablet, "we go on");
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    tablet.machine().kill();

    return tablet;
  }

  @Test
  void aNewDeviceGoesByItsOwnersWordWhileTheWitnessIsDown() {
    goOnFrom(relay.backUp());
    site.witnesses().forEach(witness -> witness.machine().kill());

    assertThat(soonAfterSending(enrol("sister"))).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aNewDeviceDoesNotGoByOneColleagueWhoMayHaveBeenRemoved() {
    switchOff(doctor, nurse); // So nobody else can have asked the witness.
    goOnFrom(relay.backUp());
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice tablet = enrol("nurse");
    settle();

    assertThat(soonAfterSending(tablet)).isEqualTo(Outcome.PENDING);
    assertThat(summaryOn(tablet, newestOn(tablet)).status().waitingFor())
        .contains(Status.Wait.WITNESS);
  }

  @Test
  void aWardThatHasLongGoneOnNeedsNoWitness() {
    goOnFrom(relay.backUp());
    send(doctor, "so do I");
    world.runFor(Duration.ofMinutes(10));
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice tablet = enrol("nurse");
    settle();
    assertThat(wordsOn(tablet)).containsExactly("we go on", "so do I");

    assertThat(soonAfterSending(tablet))
        .as("a send while the witness is down")
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  @KnownIssue(failsAt = "a send while the witness is down")
  void norDoesOneInWhichOnlyOneColleagueHasWritten() {
    assertANewDeviceSendsAfterOneColleague(site.witnesses());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneOfItsTwoOwnersIsEnoughForThat(int down) {
    assertANewDeviceSendsAfterOneColleague(List.of(site.ownersOf(ward).get(down)));
  }

  private void assertANewDeviceSendsAfterOneColleague(List<SimulatedWitness> down) {
    goOnFrom(relay.backUp());
    world.runFor(Duration.ofMinutes(10));
    down.forEach(witness -> witness.machine().kill());
    SimulatedDevice tablet = enrol("nurse");
    settle();
    assertThat(wordsOn(tablet)).containsExactly("we go on");

    assertThat(soonAfterSending(tablet))
        .as("a send while the witness is down")
        .isInstanceOf(Outcome.Saved.class);
  }

  private void goOnFrom(List<Long> backup) {
    restore(backup);
    wake(sister);
    SendId id = queue(sister, "we go on");
    world.runFor(SOON);
    assertThat(fateOf(sister, id)).isInstanceOf(Outcome.Saved.class);
  }

  private Outcome soonAfterSending(SimulatedDevice device) {
    SendId id = queue(device, "is anyone there?");
    world.runFor(SOON);
    return fateOf(device, id);
  }

  private SendId queue(SimulatedDevice device, String text) {
    return now(
        device, it -> it.conversation(ward).send(Payload.ofText(text), PATIENT, SendWatcher.NONE));
  }

  private Outcome fateOf(SimulatedDevice device, SendId id) {
    return now(device, it -> it.outcome(id)).orElseThrow();
  }
}
