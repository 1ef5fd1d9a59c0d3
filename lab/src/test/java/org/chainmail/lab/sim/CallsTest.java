package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Called;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sister calls a role which the doctor holds, and of which the nurse is the backup. */
class CallsTest extends DisasterWard {
  private static final UserId ROLE = new UserId("@cardiology");
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private ConversationId thread;

  @BeforeEach
  void listTheRole() {
    site.authority()
        .listRole(ROLE, List.of(doctor.user(), nurse.user()), (int) PATIENCE.toSeconds());
    site.authority()
        .handOver(
            Handover.Request.sign(
                ROLE,
                Head.ZERO,
                doctor.user(),
                Optional.of(nurse.user()),
                now(doctor, DeviceCore::signer)));
    settle();
    thread = await(sister, (it, result) -> it.roles().writeTo(ROLE, result));
    settle();
  }

  @Test
  void aCorrectionThatOnlyKeepsItsUrgencyGoesOnToTheBackup() {
    SimulatedDevice phone = enrol("sister");
    write(sister, Content.of("K 5.4"));
    Message first = saying("K 5.4");
    suspend(phone);
    write(sister, Content.of("K 6.4").correcting(first).asUrgent());
    write(phone, Content.of("K 7.4").correcting(first));
    wake(phone);

    world.runFor(PATIENCE);

    assertThat(calledBy("K 7.4")).containsOnly(doctor.user(), nurse.user());
  }

  @Test
  void aCorrectionStartsNoNewPatienceUnlessTheCallWasAnswered() {
    write(sister, Content.of("Bed 1").asUrgent());
    write(sister, Content.of("Bed 2").asUrgent());
    write(doctor, Content.acknowledging(saying("Bed 2")));
    world.runFor(PATIENCE.dividedBy(2));
    write(sister, Content.of("Bed 11").correcting(saying("Bed 1")));
    write(sister, Content.of("Bed 12").correcting(saying("Bed 2")));

    world.runFor(PATIENCE.dividedBy(2));
    assertThat(calledBy("Bed 11")).containsOnly(doctor.user(), nurse.user());
    assertThat(calledBy("Bed 12")).containsOnly(doctor.user());

    world.runFor(PATIENCE.dividedBy(2));
    assertThat(calledBy("Bed 12")).containsOnly(doctor.user(), nurse.user());
  }

  @Test
  void aReaderWhoBeginsAtACorrectionKnowsWhetherItCallsTheBackup() {
    write(sister, Content.of("Bed 1").asUrgent());
    write(sister, Content.of("Bed 2").asUrgent());
    world.runFor(PATIENCE.plusMinutes(1));
    write(doctor, Content.acknowledging(saying("Bed 2")));
    write(sister, Content.of("Bed 11").correcting(saying("Bed 1")));
    write(sister, Content.of("Bed 12").correcting(saying("Bed 2")));
    write(sister, Content.of("Bed 21").correcting(saying("Bed 11")));

    assertThat(calledForAReaderFrom("Bed 21")).containsOnly(doctor.user(), nurse.user());
    assertThat(calledForAReaderFrom("Bed 12")).containsOnly(doctor.user());
  }

  @Test
  void aCorrectionAfterARestoreCallsTheBackupToWhomItsCallHadGoneOn() {
    write(sister, Content.of("obs"));
    write(sister, Content.of("Bed 1").asUrgent());
    world.runFor(PATIENCE.plusMinutes(1));
    restore(relay.backUp());
    write(sister, Content.of("Bed 11").correcting(saying("Bed 1")));

    assertThat(calledBy("Bed 11")).containsOnly(doctor.user(), nurse.user());
  }

  @Test
  void aCallersOwnAcknowledgementEndsNoWakingAndStartsNoPatience() {
    site.openDesk();
    for (SimulatedDevice device : List.of(sister, doctor)) {
      device.cutFrom(ServerRole.RELAY); // A device is told of the authority when it connects.
    }
    settle();
    write(sister, Content.of("Bed 1").asUrgent());
    world.runFor(PATIENCE.dividedBy(2));
    List<UserId> toldTheAuthority = new ArrayList<>();
    for (SimulatedDevice device : List.of(sister, doctor)) {
      device.setLie(
          ServerRole.AUTHORITY,
          frame -> {
            if (assertDoesNotThrow(() -> AuthorityReply.parseFrom(frame)).getDone()) {
              toldTheAuthority.add(device.user());
            }
            return List.of(frame);
          });
    }

    write(sister, Content.acknowledging(saying("Bed 1")));
    assertThat(site.authority().paging().calling(doctor.user())).contains(saying("Bed 1").hash());
    write(sister, Content.of("Bed 11").correcting(saying("Bed 1")));
    world.runFor(PATIENCE.dividedBy(2));
    assertThat(calledBy("Bed 11")).containsOnly(doctor.user(), nurse.user());

    suspend(sister); // Or her device would restate the call.
    toldTheAuthority.clear();
    write(doctor, Content.acknowledging(saying("Bed 11")));
    assertThat(toldTheAuthority).containsExactly(doctor.user());
  }

  @Test
  void afterARestoreOnlyTheCallsThatNobodyAnsweredGoOn() {
    for (String bed : List.of("answered", "unanswered", "corrected")) {
      write(sister, Content.of(bed).asUrgent());
    }
    restore(relay.backUp());
    write(doctor, Content.acknowledging(saying("answered")));
    write(sister, Content.of("mended").correcting(saying("corrected")));

    world.runFor(PATIENCE);

    assertThat(List.of("answered", "unanswered", "corrected", "mended"))
        .filteredOn(words -> from(saying(words), nurse).isEscalated(saying(words)))
        .containsExactly("unanswered", "mended");
  }

  @Test
  void aCallFromAClockThatIsOverAShiftSlowGoesOnToABackupWhoWasAway() {
    suspend(doctor, nurse, sister);
    long slowness = Duration.ofHours(13).toMillis();
    for (SimulatedDevice device : List.of(doctor, nurse)) {
      device.machine().shiftClock(slowness);
    }
    site.authority().machine().shiftClock(slowness);
    wake(sister);
    write(sister, Content.of("Bed 9").asUrgent());
    switchOff(sister);
    enrol("porter").revoke(); // Only then does this authority sign a new head.
    settle();

    wake(nurse);
    world.runFor(PATIENCE.plusMinutes(1));

    assertThat(calledBy("Bed 9")).containsOnly(doctor.user(), nurse.user());
  }

  @Test
  void aCallStaysWithTheHolderWhenItsCallerLeavesSomeoneOnTheRotaAsAdmin() {
    changeMembers(List.of(), List.of(new Control.Seat(nurse.user(), true)));
    write(sister, Content.of("Bed 9").asUrgent());
    changeMembers(List.of(sister.user()), List.of());

    assertThat(summaryOn(nurse, thread).members()).doesNotContainKey(sister.user());
    Message call = saying("Bed 9");
    assertThat(from(call, nurse).acknowledgementsOf(call).outstanding())
        .containsOnly(doctor.user());
  }

  @Test
  void theCallerIsCalledBySomeoneOnTheRotaWhomSheMadeAnAdmin() {
    changeMembers(List.of(), List.of(new Control.Seat(doctor.user(), true)));
    write(doctor, Content.of("Stop the infusion").asUrgent());
    write(sister, Content.of("Bed 9").asUrgent());

    assertThat(calledBy("Stop the infusion")).containsOnly(sister.user());
    assertThat(calledBy("Bed 9")).containsOnly(doctor.user());
    View view =
        doctor.views().stream().filter(it -> it.id().equals(thread)).findAny().orElseThrow();
    Called woken = new Called(doctor.user(), view.access(), summaryOn(doctor, thread).duty());
    assertThat(woken.users()).containsOnly(sister.user());
  }

  @Test
  void aMemberOfAClosedPartGetsItsKeysThoughTheRotaThatSeatedHerIsReplaced() {
    SimulatedDevice locum = enrol("locum");
    write(sister, Content.of("Bed 9"));
    suspend(locum);
    site.authority().listRole(ROLE, List.of(doctor.user(), nurse.user(), locum.user()), 300);
    settle();
    restore(relay.backUp());
    site.authority().listRole(ROLE, List.of(doctor.user(), nurse.user()), 300);
    settle();

    SimulatedDevice tablet = enrol("locum");
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(tablet, thread)).map(RestorableWard::words).containsExactly("Bed 9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBackupIsCalledWhileTheShardIsClosedAndStaysCalledOnceItIsResumed(boolean callIsLost) {
    List<Long> beforeTheCall = relay.backUp();
    write(sister, Content.of("Bed 1").asUrgent());
    write(sister, Content.of("Bed 2").asUrgent());
    write(doctor, Content.acknowledging(saying("Bed 2")));
    loseAllSince(callIsLost ? beforeTheCall : relay.backUp());
    assertThat(calledBy("Bed 1")).containsOnly(doctor.user());

    world.runFor(PATIENCE.plusMinutes(1));

    Message call = saying("Bed 1");
    assertThat(calledBy("Bed 1")).containsOnly(doctor.user(), nurse.user());
    assertThat(calledBy("Bed 2")).isEmpty();
    assertThat(from(call, sister).isEscalated(call)).as("the caller cannot know that").isFalse();

    resume();
    assertThat(calledBy("Bed 1")).containsOnly(doctor.user(), nurse.user());
    world.runFor(Duration.ofMinutes(1));
    assertThat(from(call, sister).isEscalated(call)).isTrue();
  }

  private void changeMembers(List<UserId> removed, List<Control.Seat> added) {
    Control change = new Control.Members(removed, added);
    sister.run(it -> it.conversation(thread).change(change, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private void write(SimulatedDevice device, Content content) {
    post(device, thread, content, PATIENT);
  }

  private List<UserId> calledBy(String words) {
    Message call = saying(words);
    return now(
        nurse,
        it ->
            reading(it, call.conversation())
                .annotationsSince(0, it.conversation(call.conversation()).history().summary())
                .acknowledgementsOf(call)
                .outstanding());
  }

  private List<UserId> calledForAReaderFrom(String words) {
    Message call = saying(words);
    return from(call, nurse).acknowledgementsOf(call).outstanding();
  }

  private Message saying(String words) {
    return now(
        nurse,
        it ->
            it.conversation(thread).history().parts().stream()
                .map(part -> it.conversation(part).history())
                .flatMap(part -> Item.messagesIn(part.between(0, part.summary().shown())).stream())
                .filter(message -> words(message).equals(words))
                .findAny()
                .orElseThrow());
  }
}
