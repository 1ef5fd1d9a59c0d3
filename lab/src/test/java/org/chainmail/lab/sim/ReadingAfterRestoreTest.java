package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.Alarm;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** What members are shown of the time before a restore. Nobody lies. */
class ReadingAfterRestoreTest extends DisasterWard {
  @Test
  void devicesAgreeOnTheTitleThatARevokedDeviceGaveTheOldPart() {
    List<Long> backup = relay.backUp();
    suspend(nurse);
    doctor.run(it -> it.conversation(ward).rename("Ward 8", it.newSendId(), SendWatcher.NONE));
    settle();
    assertThat(summaryOn(sister, ward).title()).isEqualTo("Ward 8");

    revokeTheDoctorAndRestoreBeforeTheNurseIsBack(backup);

    assertThat(summaryOn(nurse, ward).title())
        .as("the title on both devices")
        .isEqualTo(summaryOn(sister, ward).title())
        .isEqualTo("Ward 8");
  }

  @Test
  void devicesAgreeOnWhetherARevokedDevicesLastMessageStands() {
    List<Long> backup = relay.backUp();
    suspend(nurse);
    send(doctor, "stop dose");

    revokeTheDoctorAndRestoreBeforeTheNurseIsBack(backup);

    assertThat(held(nurse, "stop dose").disowned())
        .as("the mark on both devices")
        .isEqualTo(held(sister, "stop dose").disowned())
        .isFalse();
    SimulatedDevice tablet = enrol("nurse");
    restoreAndGoOn();
    switchOff(nurse);
    nurse.start();
    settle();
    assertThat(List.of(held(tablet, "stop dose"), held(nurse, "stop dose")))
        .as("on a new device, and after a restart")
        .noneMatch(Message::disowned);
  }

  @Test
  @KnownIssue(failsAt = "the saved messages")
  void aSavedMessageIsReadThoughItsOnlyHolderIsOffline() {
    loseWhatOnlyAnOfflineDeviceHolds();

    assertThat(wordsOn(nurse)).as("the saved messages").containsExactly("stop dose", "we go on");
  }

  private void loseWhatOnlyAnOfflineDeviceHolds() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    send(doctor, "stop dose");
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    doctor.machine().kill();
    restore(backup);
    site.witnesses().forEach(SimulatedWitness::start);
    wake(sister, nurse);
    send(sister, "we go on");
  }

  @Test
  void aReadThatLacksWhatOnlyAnOfflineDeviceHoldsSaysThatMessagesMayBeMissing() {
    loseWhatOnlyAnOfflineDeviceHolds();

    assertThat(wordsOn(nurse)).containsExactly("we go on");
    assertThat(summaryOn(nurse, ward).restoreCaution().orElseThrow()).contains("may be missing");
    ConversationId successor = newestOn(nurse);
    MembershipChange seam =
        (MembershipChange)
            now(nurse, it -> it.conversation(successor).history().between(0, 0).getFirst());
    assertThat(TranscriptParts.describe(seam, UserId::name)).contains("may be missing");
  }

  @Test
  void aNewcomerReadsWhatCameBeforeTheRestore() {
    send(doctor, "allergic to penicillin");
    restore(relay.backUp());
    SimulatedDevice agency = enrol("agency");
    Control.Seat seat = new Control.Seat(agency.user(), false);
    assertThat(outcomeOf(sister, new Control.Members(List.of(), List.of(seat))))
        .isInstanceOf(Outcome.Saved.class);
    send(sister, "welcome");
    assertThat(messagesOn(agency, newestOn(sister))).map(RestorableWard::words).contains("welcome");

    assertThat(messagesOn(agency))
        .map(RestorableWard::words)
        .as("what the newcomer reads")
        .contains("allergic to penicillin");
  }

  @Test
  @KnownIssue(failsAt = "what a new device reads")
  void aDemotionThatTheWitnessesLackStillForbidsAnErasure() {
    assertThat(messagesOn(newDeviceAfterAForbiddenErasure()))
        .map(Message::legibility)
        .as("what a new device reads")
        .containsExactly(Message.Legibility.READABLE);
  }

  @Test
  @KnownIssue(failsAt = "the alarms over an honest relay")
  void aDemotionThatComesBackAfterAnErasureRaisesNoAlarm() {
    assertThat(newDeviceAfterAForbiddenErasure().view(ward).orElseThrow().standing().alarms())
        .as("the alarms over an honest relay")
        .isEmpty();
  }

  private SimulatedDevice newDeviceAfterAForbiddenErasure() {
    send(doctor, "to be erased");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    doctor.machine().kill();
    restore(backup);
    site.witnesses().forEach(SimulatedWitness::start);
    wake(sister, nurse);
    assertThat(outcomeOf(nurse, new Control.Erase(2))).isInstanceOf(Outcome.Saved.class);
    doctor.start();
    settle();

    SimulatedDevice tablet = enrol("sister");
    world.runFor(Duration.ofMinutes(1));

    return tablet;
  }

  @Test
  void theAlarmOverADemotionThatComesBackAfterAnErasureNamesTheRestore() {
    SimulatedDevice tablet = newDeviceAfterAForbiddenErasure();

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.UNREADABLE);
    assertThat(tablet.view(ward).orElseThrow().standing().alarms())
        .isNotEmpty()
        .allSatisfy(
            it ->
                assertThat(((Alarm.BrokenLink) it).reason())
                    .contains("The restore may be the cause"));
  }

  @Test
  void anErasedMessageIsNotServedAgain() {
    SimulatedDevice tablet = enrol("nurse");
    settle();
    tablet.machine().kill();
    send(doctor, "to be erased");
    List<Long> backup = relay.backUp();
    assertThat(outcomeOf(doctor, new Control.Erase(2))).isInstanceOf(Outcome.Saved.class);
    Stream.of(sister, doctor, nurse).forEach(device -> device.machine().kill());
    restore(backup);

    tablet.start();
    settle();

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .as("what the first device to return is served")
        .doesNotContain(Message.Legibility.READABLE);
  }

  @Test
  void anErasedMessageIsNotServedWhileTheShardWaitsForTheOperator() {
    send(doctor, "to be erased");
    List<Long> backup = relay.backUp();
    assertThat(outcomeOf(doctor, new Control.Erase(2))).isInstanceOf(Outcome.Saved.class);
    suspend(sister, nurse);
    SimulatedDevice tablet = enrol("nurse");
    Stream.of(tablet, doctor).forEach(device -> device.machine().kill());
    loseAllSince(backup);

    tablet.start();
    settle();

    assertThat(tablet.view(ward).orElseThrow().head().index()).isEqualTo(1);
    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .as("what is served before the operator resumes")
        .containsExactly(Message.Legibility.ERASED);
  }

  @Test
  void anOrderForAnEarlierPartOutlastsASecondRestore() {
    send(doctor, "to be erased");
    restore(relay.backUp());
    send(doctor, "we go on");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    assertThat(outcomeOf(doctor, new Control.Erase(2))).isInstanceOf(Outcome.Saved.class);
    doctor.machine().kill();
    restoreEveryPart(backup);
    wake(nurse);

    SimulatedDevice tablet = enrol("nurse");
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.ERASED);
  }

  /** The witness loses its disk too, so only members can say what came before the revocation. */
  private void revokeTheDoctorAndRestoreBeforeTheNurseIsBack(List<Long> backup) {
    doctor.machine().kill();
    site.witnesses().forEach(witness -> witness.machine().kill());
    site.witnesses().forEach(witness -> witness.machine().disk().wipe());
    doctor.revoke();
    suspend(sister);
    restore(backup);
    site.witnesses().forEach(SimulatedWitness::start);
    wake(nurse); // So she knows of the revocation before the sister hands its entries back.
    wake(sister);
    send(sister, "we go on");
    send(nurse, "so do I");
    world.runFor(Duration.ofMinutes(2));
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  @Test
  @KnownIssue(failsAt = "the ward's history")
  void aSuccessorThatComesBackAfterASecondRestoreDisplacesNoMessage() {
    restore(relay.backUp());
    List<Long> backup = relay.backUp();
    switchOff(sister, nurse);
    send(doctor, "give dose");
    switchOff(doctor);
    wipeWitnesses();
    restore(backup);
    List.of(sister, nurse).forEach(SimulatedDevice::start);
    send(sister, "stop dose");
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(nurse)).as("the ward's history").containsExactly("give dose", "stop dose");
  }
}
