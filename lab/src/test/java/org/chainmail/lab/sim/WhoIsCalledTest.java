package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.Notice;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.content.Content;
import org.chainmail.client.people.Reached;
import org.chainmail.client.people.TeamCall;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Wakes;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedPaging;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Those whom the authority calls are exactly those who owe an answer. The sister calls her ward, or
 * a role which the doctor holds and of which the nurse is the backup.
 */
class WhoIsCalledTest extends DisasterWard {
  private static final UserId ROLE = new UserId("@cardiology");
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final SimulatedPaging paging = site.authority().paging();
  private SimulatedDevice locum;
  private ConversationId thread;

  @BeforeEach
  void listTheRole() {
    site.openDesk();
    // A device is told of the authority when it connects.
    List.of(sister, doctor, nurse).forEach(device -> device.cutFrom(ServerRole.RELAY));
    locum = enrol("locum");
    site.authority()
        .listRole(
            ROLE, List.of(doctor.user(), nurse.user(), locum.user()), (int) PATIENCE.toSeconds());
    handOver(doctor, nurse);
    thread = await(sister, (it, result) -> it.roles().writeTo(ROLE, result));
    settle();
  }

  @Test
  void theConversationsWithRolesAreFoundWithoutTheOthers() {
    List<Summary> found = ask(sister, it -> it.roles().withDuties());
    assertThat(found).extracting(Summary::id).containsExactly(thread);
  }

  @Test
  void aNewcomerIsWokenThoughTheSenderIsOffline() {
    post(doctor, Content.of("Bed 4").asUrgent());
    suspend(doctor);
    paging.woken.clear();

    add(locum);

    assertThat(paging.woken).containsExactly(locum.user());
    assertThat(calledSoon()).containsOnly(sister.user(), nurse.user(), locum.user());
  }

  @Test
  void aNewcomerIsCalledForWhatWasSentBeforeTheDeviceKeptAListOfCalls() {
    Message answered = call(ward, Content.of("Bed 3").asUrgent());
    acknowledge(doctor, answered);
    acknowledge(nurse, answered);
    Message open = call(ward, Content.of("Bed 4").asUrgent());
    byte[] none = new Encoder().list(List.<UserId>of(), UserId::write).toBytes();
    sister.run(_ -> sister.rewriteNote("open-calls", none));
    settle();

    add(locum);

    assertThat(paging.calling(locum.user())).containsExactly(open.hash());
  }

  @Test
  void someoneWhoWasRemovedAndLookedIsCalledAgainOnceSheIsBack() {
    post(doctor, Content.of("Bed 4").asUrgent());
    suspend(doctor);
    remove(nurse);
    look(nurse);
    assertThat(calledSoon()).containsOnly(sister.user());

    add(nurse);

    assertThat(calledSoon()).containsOnly(sister.user(), nurse.user());
  }

  @Test
  void aBackupWhoLooksIsAskedToAnswerAndIsStillCalled() {
    suspend(doctor, nurse, locum);
    sister.machine().shiftClock(50_000);
    Message call = call(thread, Content.of("Bed 4").asUrgent());
    suspend(sister);
    world.runFor(PATIENCE);
    assertThat(paging.woken).contains(nurse.user());
    wake(nurse);
    assertThat(from(call, nurse).isEscalated(call)).as("overdue by its own date").isFalse();

    look(nurse);

    assertThat(from(call, nurse).owedBy(nurse.user())).hasSize(1);
    assertThat(calledSoon()).containsOnly(doctor.user(), nurse.user());
  }

  @Test
  void whoeverTookACallOwesAnAnswerToItsCorrectionWhoeverElseAnswers() {
    Message first = call(thread, Content.of("digoxin 5 mg").asUrgent());
    acknowledge(doctor, first);
    handOver(locum, nurse);
    paging.woken.clear();

    Message second = call(thread, Content.of("digoxin 0.5 mg").correcting(first));
    suspend(sister);
    acknowledge(locum, second);

    assertThat(paging.woken).containsOnly(doctor.user(), locum.user());
    assertThat(from(second, doctor).owedBy(doctor.user())).hasSize(1);
    assertThat(calledSoon()).containsOnly(doctor.user());
  }

  @Test
  void aCallerWhoHasReachedThemEndsTheCallForAll() {
    for (ConversationId where : List.of(ward, thread)) {
      Message call = call(where, Content.of("Bed 4").asUrgent());
      callOff(call);
      world.runFor(PATIENCE);
      assertThat(from(call, doctor).owedBy(doctor.user())).isEmpty();
      assertThat(from(call, nurse).acknowledgementsOf(call).excused()).contains(doctor.user());
      assertThat(from(call, nurse).isEscalated(call)).isFalse();
    }

    assertThat(calledSoon()).isEmpty();
  }

  @Test
  void anAuthorityThatHasLostItsCallsIsToldAgainAndMeanwhileTheCallerIsNotMisled() {
    suspend(doctor);
    look(nurse);
    acknowledge(nurse, call(ward, Content.of("Bed 4").asUrgent()));
    Message onRole = call(thread, Content.of("Bed 5").asUrgent());
    world.runFor(Duration.ofSeconds(10));

    paging.loseOpenCalls();

    List<Reached> shown = await(sister, (it, result) -> it.reaching().of(onRole, result));
    assertThat(shown).extracting(Reached::stage).containsOnly(Reached.Stage.NOT_WOKEN);
    assertThat(calledSoon()).contains(doctor.user());
    assertThat(paging.calling(doctor.user())).hasSize(2);
    assertThat(paging.calling(nurse.user())).isSubsetOf(onRole.hash());
  }

  @Test
  void aCallOutlastsAnHourWithoutTheAuthorityDuringWhichTheCallerIsToldToPhone() {
    suspend(doctor, nurse);
    sister.setLie(ServerRole.AUTHORITY, _ -> List.of());
    Message call = call(ward, Content.of("Bed 4").asUrgent());
    world.runFor(Duration.ofSeconds(10));
    List<Reached> shown = await(sister, (it, result) -> it.reaching().of(call, result));
    assertThat(shown).hasSize(2).allMatch(it -> it.describe().contains("phone"));

    sister.machine().shiftClock(Duration.ofMinutes(65).toMillis());
    world.runFor(Duration.ofMinutes(2));
    paging.loseOpenCalls();
    sister.setLie(ServerRole.AUTHORITY, List::of);
    world.runFor(Duration.ofMinutes(2));

    assertThat(paging.calling(doctor.user())).containsExactly(call.hash());
  }

  @Test
  void aCallFromBeforeARestoreGoesByTheMembersOfToday() {
    Message call = call(ward, Content.of("Bed 4").asUrgent());
    restoreAndGoOn();
    acknowledge(nurse, call);

    add(locum);
    remove(doctor);

    Acknowledgements answers = from(call, sister).acknowledgementsOf(call);
    assertThat(answers.outstanding()).containsExactly(locum.user());
    assertThat(answers.departed()).containsExactly(doctor.user());
    look(locum);
    assertThat(calledSoon()).containsOnly(locum.user());
  }

  @Test
  void aCallThatGoesByItsSendEndsAtAnAnswerOrAtALookIfItNeverLanded() throws IOException {
    Message call = call(ward, Content.of("Bed 4").asUrgent());
    acknowledge(doctor, call);
    suspend(sister);
    paging.loseOpenCalls();
    Hash landed = Wakes.namesOf(call).getLast();
    for (Hash send : List.of(landed, Hash.ZERO)) {
      paging.repeatUnsettled(sister.user(), send, List.of(nurse.user()));
    }

    look(nurse);
    settle();
    assertThat(paging.calling(nurse.user())).contains(landed).isSubsetOf(landed, call.hash());
    assertThat(now(nurse, DeviceCore::notices))
        .map(Notice::kind)
        .containsExactly(Notice.Kind.CALLED);

    // In its turn her device states the call by its hash, which must not call her twice.
    world.runFor(Duration.ofMinutes(6));
    assertThat(paging.calling(nurse.user())).containsExactlyInAnyOrder(landed, call.hash());
    assertThat(paging.paged).containsExactly(nurse.user());

    acknowledge(nurse, call);
    assertThat(calledSoon()).isEmpty();
  }

  @Test
  void aNewHolderWhomNobodyHasLetInIsToldWhomToPhoneAndIsStillCalled() {
    SimulatedDevice newcomer = enrol("newcomer");
    call(thread, Content.of("Bed 4").asUrgent());
    Head last = summaryOn(sister, thread).duty().orElseThrow().head();
    suspend(sister, doctor, nurse, locum);
    settle();
    site.authority().listRole(ROLE, List.of(newcomer.user()), 300);
    site.authority()
        .handOver(
            Handover.Request.sign(
                ROLE, last, newcomer.user(), Optional.empty(), now(newcomer, DeviceCore::signer)));
    settle();

    look(newcomer);

    assertThat(calledSoon()).containsOnly(newcomer.user());
    assertThat(now(newcomer, DeviceCore::notices))
        .singleElement()
        .extracting(Notice::text)
        .asString()
        .containsIgnoringCase("sister");
  }

  @Test
  void aTeamCallSaysWhoIsNotWokenAndWhatBecameOfIt() {
    suspend(doctor);
    SendId id = now(sister, DeviceCore::newSendId);
    sister.run(it -> it.teamCalls().start(id, Map.of(ROLE, "Cardiology"), Content.of("Arrest")));
    settle();
    assertThat(legOf(id).unwoken()).containsExactly(doctor.user());

    Message call = legOf(id).call().orElseThrow();
    callOff(call);
    assertThat(legOf(id).isCalledOff()).isTrue();

    post(sister, thread, Content.withdrawing(call), PATIENT);
    assertThat(legOf(id).isWithdrawn()).isTrue();
    assertThat(legOf(id).called()).containsExactly(doctor.user());
  }

  @Test
  void aTeamCallCanBeWatchedAfterTenLaterOnes() {
    List<SendId> ids = new ArrayList<>();
    for (int i = 0; i < 11; i++) {
      SendId id = now(sister, DeviceCore::newSendId);
      ids.add(id);
      sister.run(it -> it.teamCalls().start(id, Map.of(ROLE, "Cardiology"), Content.of("Arrest")));
    }

    assertThat(legOf(ids.getFirst()).called()).containsExactly(doctor.user());
  }

  @Test
  void aDeviceSaysAgainThatItHasACallOnceTheOneThatSaidSoIsRevoked() {
    SimulatedDevice pc = enrol("doctor");
    settle();
    suspend(doctor);
    Message call = call(thread, Content.of("Bed 4").asUrgent());
    wake(doctor);

    pc.revoke();
    world.runFor(Duration.ofSeconds(40));

    List<Reached> shown = await(sister, (it, result) -> it.reaching().of(call, result));
    assertThat(shown).map(Reached::stage).containsExactly(Reached.Stage.DEVICE);
  }

  @Test
  void aHolderWhoCallsHerOwnRoleCallsTheBackupAtOnce() {
    ConversationId own = await(doctor, (it, result) -> it.roles().writeTo(ROLE, result));

    post(doctor, own, Content.of("I need help").asUrgent(), PATIENT);

    assertThat(paging.woken).containsOnly(nurse.user());
    assertThat(from(messagesOn(nurse, own).getLast(), nurse).owedBy(nurse.user())).hasSize(1);
  }

  @Test
  void soDoesACallerWhoIsGivenTheRoleWhileSheIsOffline() {
    ConversationId own = await(locum, (it, result) -> it.roles().writeTo(ROLE, result));
    post(locum, own, Content.of("I need help").asUrgent(), PATIENT);
    suspend(locum, doctor, nurse);
    paging.woken.clear();

    handOver(locum, nurse);

    assertThat(paging.woken).containsOnly(nurse.user());
    assertThat(paging.calling(nurse.user())).hasSize(1);
  }

  @Test
  void everyCallOfALongBacklogKeepsCallingTheRole() {
    suspend(doctor, nurse, locum);
    for (int i = 0; i < 101; i++) {
      Content result = Content.of("K " + i).asUrgent();
      sister.run(it -> it.conversation(thread).send(result.toPayload(), PATIENT, SendWatcher.NONE));
    }
    settle();

    assertThat(paging.calling(doctor.user())).hasSize(101);
  }

  @Test
  void aCallOutlastsTheLossOfTheAuthoritysNotesThoughItsSenderIsOffline() {
    call(ward, Content.of("Bed 4").asUrgent());
    suspend(sister);

    paging.loseOpenCalls();
    world.runFor(Duration.ofMinutes(5));

    assertThat(calledSoon()).as("called while the sender is offline").contains(doctor.user());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatWasAnsweredBeforeTheAuthorityHeardOfItWakesNobody(boolean forgetsTheAnswers) {
    sister.setLie(ServerRole.AUTHORITY, _ -> List.of());
    Message onWard = call(ward, Content.of("Bed 4").asUrgent());
    Message onRole = call(thread, Content.of("Bed 5").asUrgent());
    sister.machine().kill();
    paging.loseOpenCalls();
    acknowledge(doctor, onWard);
    acknowledge(nurse, onWard);
    acknowledge(doctor, onRole);
    if (forgetsTheAnswers) {
      paging.restart();
    }
    paging.woken.clear();

    sister.setLie(ServerRole.AUTHORITY, List::of);
    sister.start();

    assertThat(calledSoon()).isEmpty();
    assertThat(paging.woken).isEmpty();
  }

  @Test
  void aCallOfWhichTheAuthorityHearsLateGoesToTheBackupOnTime() {
    suspend(doctor, nurse, locum);
    long sentMillis = world.millis();
    callUnheard(thread);
    world.runFor(Duration.ofSeconds(60));
    sister.start();
    world.runFor(Duration.ofSeconds(10));
    suspend(sister);
    assertThat(paging.woken).containsOnly(doctor.user());

    world.runFor(PATIENCE.plusSeconds(10).minusMillis(world.millis() - sentMillis));

    assertThat(paging.woken).contains(nurse.user());
  }

  @Test
  void aCallOfWhichTheAuthorityNeverHeardCallsThoughItsSenderIsOffline() {
    callUnheard(ward);
    world.runFor(Duration.ofMinutes(5));

    assertThat(calledSoon()).as("called while the sender is offline").contains(doctor.user());
  }

  @Test
  void aNewcomerIsCalledThoughTheDeviceThatAddsHerHasNoKey() {
    call(ward, Content.of("Bed 4").asUrgent());
    suspend(sister, doctor, nurse);
    SimulatedDevice desk = enrol("sister");
    settle();

    change(desk, new Control.Members(List.of(), List.of(new Control.Seat(locum.user(), false))));

    assertThat(summaryOn(desk, ward).members()).containsKey(locum.user());
    assertThat(calledSoon()).as("called after the addition").contains(locum.user());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatCrossesACorrectionIsCalledForThatThoughTheSenderIsOffline(boolean isLast) {
    Message first = call(thread, Content.of("digoxin 5 mg").asUrgent());
    Message second = call(thread, Content.of("digoxin 0.5 mg").correcting(first));
    suspend(sister, locum);
    if (isLast) {
      acknowledge(doctor, second);
    }
    suspend(doctor);
    paging.woken.clear();

    acknowledge(nurse, first);
    suspend(nurse);
    assertThat(paging.woken).containsExactly(nurse.user());
    wake(doctor);
    acknowledge(doctor, second);

    assertThat(calledSoon()).containsOnly(nurse.user());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatWasSentAndCorrectedUnheardGoesToTheBackupOnTime(boolean byAReader) {
    suspend(nurse, locum);
    List.of(sister, doctor).forEach(it -> it.setLie(ServerRole.AUTHORITY, _ -> List.of()));
    long sentMillis = world.millis();
    Message first = call(thread, Content.of("digoxin 5 mg").asUrgent());
    world.runFor(Duration.ofSeconds(40));
    call(thread, Content.of("digoxin 0.5 mg").correcting(first));
    List.of(sister, doctor).forEach(it -> it.machine().kill());
    paging.loseOpenCalls();
    paging.woken.clear();
    SimulatedDevice teller = byAReader ? doctor : sister;
    teller.setLie(ServerRole.AUTHORITY, List::of);
    teller.start();
    world.runFor(Duration.ofSeconds(30));
    suspend(teller);
    assertThat(paging.woken).containsOnly(doctor.user());

    world.runFor(PATIENCE.plusSeconds(10).minusMillis(world.millis() - sentMillis));

    assertThat(paging.woken).contains(nurse.user());
  }

  @Test
  void someoneWhoWasPagedForASendIsNotPagedAgainForItsMessage() throws IOException {
    suspend(doctor);
    Message call = callUnheard(ward);
    paging.repeatUnsettled(
        sister.user(), Wakes.namesOf(call).getLast(), List.of(doctor.user(), nurse.user()));
    world.runFor(Duration.ofMinutes(6));

    sister.start();
    world.runFor(Duration.ofMinutes(6));

    assertThat(paging.calling(doctor.user())).containsExactly(call.hash());
    assertThat(paging.paged).containsExactlyInAnyOrder(doctor.user(), nurse.user());
  }

  @Test
  @KnownIssue(failsAt = "called while no member is online")
  void aCallOfWhichTheAuthorityNeverHeardCallsThoughNoMemberIsOnline() {
    suspend(doctor, nurse);
    callUnheard(ward);
    world.runFor(Duration.ofMinutes(5));

    assertThat(calledSoon()).as("called while no member is online").contains(doctor.user());
  }

  @Test
  @KnownIssue(failsAt = "called while no member is online")
  void aCallOutlastsTheLossOfTheAuthoritysNotesThoughNoMemberIsOnline() {
    call(ward, Content.of("Bed 4").asUrgent());
    suspend(sister, doctor, nurse);

    paging.loseOpenCalls();
    world.runFor(Duration.ofMinutes(5));

    assertThat(calledSoon()).as("called while no member is online").contains(doctor.user());
  }

  @ParameterizedTest
  @ValueSource(ints = {13, -13})
  void aCallOutlastsAMomentInWhichTheAuthoritysClockIsFarOut(int hours) {
    call(ward, Content.of("Bed 4").asUrgent());

    putTheAuthoritysClockOutBy(Duration.ofHours(hours));

    assertThat(calledSoon()).contains(doctor.user());
  }

  @ParameterizedTest
  @ValueSource(ints = {13, -13})
  void soDoesOneForWhichNoMemberIsOnline(int hours) {
    callAndAllLeave();

    putTheAuthoritysClockOutBy(Duration.ofHours(hours));

    assertBothAreCalled();
  }

  @ParameterizedTest
  @ValueSource(ints = {13, -13})
  void callsOutlastARestartAfterTheAuthoritysClockWasSet(int hours) {
    callAndAllLeave();
    site.authority().machine().shiftClock(Duration.ofHours(hours).toMillis());
    world.runFor(Duration.ofSeconds(5));

    paging.restart();
    world.runFor(Duration.ofMinutes(5));

    assertBothAreCalled();
  }

  @Test
  @KnownIssue(failsAt = "called while no member is online")
  void callsOutlastARestartThatPutsASlowClockRight() {
    callAndAllLeave();
    site.authority().machine().shiftClock(-Duration.ofHours(13).toMillis());
    world.runFor(Duration.ofSeconds(5));

    site.authority().machine().shiftClock(Duration.ofHours(13).toMillis());
    paging.restart();
    world.runFor(Duration.ofMinutes(5));

    assertBothAreCalled();
  }

  @Test
  @KnownIssue(failsAt = "called by devices that started after the leap")
  void aCallIsNoOlderOnDevicesThatStartAfterTheAuthoritysClockWasPutForward() {
    Message call = call(ward, Content.of("Bed 4").asUrgent());
    site.authority().machine().shiftClock(Duration.ofHours(13).toMillis());
    world.runFor(Duration.ofMinutes(30));
    for (SimulatedDevice device : List.of(sister, doctor, nurse)) {
      device.machine().kill();
      device.start();
    }
    world.runFor(Duration.ofMinutes(1));

    paging.loseOpenCalls();
    world.runFor(Duration.ofMinutes(6));

    assertThat(calledFor(call))
        .as("called by devices that started after the leap")
        .contains(doctor.user());
  }

  @Test
  void aCallIsNoOlderOnDevicesThatFollowTheAuthoritysClockForward() {
    Message call = call(ward, Content.of("Bed 4").asUrgent());
    site.authority().machine().shiftClock(Duration.ofHours(13).toMillis());
    world.runFor(Duration.ofMinutes(30));
    for (SimulatedDevice device : List.of(sister, doctor, nurse)) {
      assertThat(now(device, DeviceCore::time).errorMillis()).as("it has followed").isNegative();
    }

    paging.loseOpenCalls();
    add(locum);
    world.runFor(Duration.ofMinutes(6));

    assertThat(calledFor(call)).containsExactly(doctor.user(), nurse.user(), locum.user());
    assertThat(owing(call)).containsExactlyInAnyOrderElementsOf(calledFor(call));
  }

  @Test
  void callsOutlastAStartWithAClockThatIsFarBehind() {
    callAndAllLeave();
    site.authority().machine().shiftClock(-Duration.ofDays(400).toMillis());

    paging.restart();
    world.runFor(Duration.ofMinutes(5));

    assertBothAreCalled();
  }

  @Test
  @KnownIssue(failsAt = "called while no member is online")
  void callsOutlastAStartWithAClockThatIsFarAhead() {
    callAndAllLeave();
    site.authority().machine().shiftClock(Duration.ofHours(13).toMillis());

    paging.restart();
    world.runFor(Duration.ofMinutes(5));

    assertBothAreCalled();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void theBackupIsCalledOnTimeThoughTheAuthoritysClockIsSet(int hours) {
    suspend(doctor, nurse, locum);
    callAndLeave(thread, Content.of("Bed 4").asUrgent());

    site.authority().machine().shiftClock(Duration.ofHours(hours).toMillis());
    world.runFor(Duration.ofSeconds(10));
    assertThat(paging.woken).containsOnly(doctor.user());

    world.runFor(PATIENCE);
    assertThat(paging.woken).contains(nurse.user());
  }

  private void callAndAllLeave() {
    call(ward, Content.of("Bed 4").asUrgent());
    call(thread, Content.of("Bed 5").asUrgent());
    suspend(sister, doctor, nurse, locum);
  }

  /** The nurse is in the ward, and is the role's backup. */
  private void assertBothAreCalled() {
    assertThat(calledSoon()).as("called while no member is online").contains(doctor.user());
    assertThat(paging.calling(doctor.user())).hasSize(2);
    assertThat(paging.calling(nurse.user())).hasSize(2);
  }

  @Test
  void aStandInWhoLosesHisOnlyDeviceGivesWay() {
    standInForTheNurse(doctor, locum);

    doctor.revoke();
    world.runFor(Duration.ofMinutes(5));

    assertThat(duty().holder())
        .as("the holder once the stand-in has no device")
        .contains(locum.user());
    assertThat(duty().backup()).isEmpty();
  }

  @Test
  void aStandInWhoOnlyChangesPhonesGetsTheRoleBack() {
    standInForTheNurse(doctor, locum);
    doctor.revoke();
    world.runFor(Duration.ofMinutes(1));
    assertThat(duty().holder()).contains(locum.user());

    enrol("doctor");
    world.runFor(Duration.ofMinutes(1));

    assertThat(duty().holder()).contains(doctor.user());
    assertThat(duty().backup()).contains(locum.user());
  }

  @Test
  void everyoneIsCalledIfNeitherAStandInNorHisBackupHasADevice() {
    standInForTheNurse(doctor, locum);

    locum.revoke();
    world.runFor(Duration.ofMinutes(1));
    assertThat(duty().nextCalled()).contains(nurse.user());

    doctor.revoke();
    world.runFor(Duration.ofMinutes(1));
    assertThat(duty().holder()).isEmpty();
    assertThat(duty().firstCalled()).contains(nurse.user());
  }

  @Test
  void theBackupOfARoleWithNoTimesIsWokenAtOnceIfItsHolderHasNoDevice() {
    doctor.revoke();
    world.runFor(Duration.ofMinutes(1));
    suspend(nurse, locum);

    Message call = call(thread, Content.of("Bed 4").asUrgent());

    assertThat(paging.woken).as("woken at once").contains(nurse.user());
    wake(nurse);
    assertThat(from(call, nurse).owedBy(nurse.user())).hasSize(1);
  }

  @Test
  void aCallToARoleWithNoTimesGoesOnToTheRotaIfItsBackupHasNoDevice() {
    nurse.revoke();
    world.runFor(Duration.ofMinutes(1));
    suspend(doctor, locum);

    Message call = call(thread, Content.of("Bed 4").asUrgent());
    assertThat(paging.woken).containsOnly(doctor.user());
    world.runFor(PATIENCE.multipliedBy(2));

    assertThat(paging.woken).as("woken after the patience").contains(locum.user());
    wake(locum);
    assertThat(from(call, locum).owedBy(locum.user())).hasSize(1);
  }

  @Test
  void anOpenCallGoesOnAtOnceWhenTheHolderOfARoleWithNoTimesLosesHisLastDevice() {
    Message call = callAndLeave(thread, Content.of("Bed 4").asUrgent());

    doctor.revoke();
    world.runFor(Duration.ofSeconds(10));

    assertThat(paging.woken).contains(nurse.user(), locum.user());
    assertThat(from(call, nurse).owedBy(nurse.user())).hasSize(1);
  }

  private void standInForTheNurse(SimulatedDevice holder, SimulatedDevice backup) {
    long from = site.authority().machine().wallMillis() + 1000;
    ListRole.Builder order = ListRole.newBuilder();
    List.of(doctor, nurse, locum).forEach(it -> order.addPeople(it.user().name()));
    order
        .addShiftsBuilder()
        .setFromMs(from)
        .setToMs(from + Duration.ofHours(8).toMillis())
        .setHolder(nurse.user().name())
        .setBackup(locum.user().name());
    paging.setShifts(ROLE, order.build());
    world.runFor(Duration.ofMinutes(1));
    assertThat(duty().holder()).contains(nurse.user());
    handOver(holder, backup);
  }

  private Duty duty() {
    return summaryOn(sister, thread).duty().orElseThrow();
  }

  @Test
  void aSendersCallPastTheThousandthEndsHerOldestAndSheIsToldToPhoneForThat() throws IOException {
    suspend(doctor, nurse, locum);
    Message oldest = call(ward, Content.of("Bed 4").asUrgent());
    List<Hash> later = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      later.add(Hash.digest(new Encoder().u64(i).toBytes()));
    }
    world.runFor(Duration.ofSeconds(10));

    for (Hash send : later.subList(0, 999)) {
      paging.repeatUnsettled(sister.user(), send, List.of(doctor.user()));
    }
    assertThat(paging.calling(doctor.user())).hasSize(1000).contains(oldest.hash());
    paging.repeatUnsettled(sister.user(), later.getLast(), List.of(doctor.user()));

    List<Reached> shown = await(sister, (it, result) -> it.reaching().of(oldest, result));
    assertThat(shown).extracting(Reached::stage).containsOnly(Reached.Stage.NOT_WOKEN);
    world.runFor(Duration.ofMinutes(2));
    assertThat(paging.calling(doctor.user())).containsExactlyInAnyOrderElementsOf(later);
  }

  @Test
  @KnownIssue(failsAt = "the calls that the holder is called for")
  void aLyingReaderWhoIsFirstToStateALostCallDoesNotKeepItFromBeingRepeated() throws IOException {
    suspend(doctor);
    Message call = callAndLeave(thread, Content.of("Bed 4").asUrgent());
    paging.loseOpenCalls();

    paging.wake(
        locum.user(),
        Wake.newBuilder()
            .addSummonses(
                Summons.newBuilder()
                    .setMessage(Protos.bytes(call.hash()))
                    .setConversation(Protos.bytes(thread))
                    .setIndex(call.index())
                    .setCaller(sister.user().name())
                    .setReporter(locum.user().name())
                    .setRole("@nobody"))
            .build());
    world.runFor(Duration.ofMinutes(5));

    assertThat(paging.calling(doctor.user()))
        .as("the calls that the holder is called for")
        .contains(call.hash());
  }

  private void putTheAuthoritysClockOutBy(Duration error) {
    site.authority().machine().shiftClock(error.toMillis());
    world.runFor(Duration.ofSeconds(5));
    site.authority().machine().shiftClock(-error.toMillis());
    world.runFor(Duration.ofMinutes(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {35, 70})
  void aReaderWhoSleptThroughTheAnswersHasNobodyCalledOnceTheNotesAreLost(int seconds) {
    Message call = call(ward, Content.of("Bed 4").asUrgent());
    acknowledge(nurse, call);
    nurse.setLie(ServerRole.RELAY, _ -> List.of());
    Runnable wake = nurse.machine().process().freeze();
    acknowledge(doctor, call);
    world.runFor(Duration.ofSeconds(seconds));
    suspend(sister, doctor);
    paging.loseOpenCalls();
    paging.woken.clear();

    wake.run();

    assertThat(calledSoon()).isEmpty();
    assertThat(paging.woken).isEmpty();
  }

  @Test
  void aReaderStatesACallOnARoleWithoutLookingItUp() {
    suspend(nurse, locum);
    call(thread, Content.of("Bed 4").asUrgent());
    suspend(sister);
    world.runFor(Duration.ofMinutes(30));
    doctor.machine().kill();
    doctor.start();
    settle();
    paging.loseOpenCalls();
    int before = doctor.requests();

    world.runFor(Duration.ofMinutes(5));

    assertThat(paging.calling(doctor.user())).hasSize(1);
    assertThat(doctor.questionsSince(before)).allMatch(it -> it.users().isEmpty());
  }

  @Test
  void aDeviceThatIsGivenNoRotaAsksForItEverLessOften() {
    call(thread, Content.of("Bed 4").asUrgent());
    doctor.run(_ -> doctor.rewriteNote("decrees", new byte[0]));
    settle();
    doctor.machine().kill();
    doctor.lieOnSparesToo();
    List.of(ServerRole.WITNESS, ServerRole.AUTHORITY)
        .forEach(it -> doctor.setLie(it, _ -> List.of()));
    doctor.setLie(
        ServerRole.RELAY,
        bytes -> {
          var frame = Lie.parse(bytes).toBuilder();
          if (frame.hasDirectory()) {
            frame.getDirectoryBuilder().clearDuties();
          }
          return List.of(frame.build().toByteArray());
        });
    doctor.start();
    world.runFor(Duration.ofMinutes(5));
    int before = doctor.requests();

    world.runFor(Duration.ofMinutes(5));

    assertThat(doctor.questionsSince(before))
        .filteredOn(it -> it.users().contains(ROLE.name()))
        .hasSizeBetween(1, 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFirstCallToARoleDoesNotWaitForAShardThatIsDown(int down) {
    suspend(doctor, nurse, locum);
    SimulatedDevice porter = enrol("porter");
    settle();
    porter.machine().kill();
    porter.setLie(
        ServerRole.RELAY,
        bytes ->
            Lie.parse(bytes).hasHeads() && Lie.parse(bytes).getHeads().getShard() == down
                ? List.of()
                : List.of(bytes));
    porter.start();

    porter.run(
        it ->
            it.teamCalls().start(it.newSendId(), Map.of(ROLE, "Cardiology"), Content.of("Arrest")));
    world.runFor(Duration.ofSeconds(15));

    assertThat(now(porter, DeviceCore::isCaughtUp)).isFalse();
    assertThat(paging.calling(doctor.user())).hasSize(1);
  }

  /** Leaves the sister's device stopped, with a saved call of which the authority knows nothing. */
  private Message callUnheard(ConversationId where) {
    sister.setLie(ServerRole.AUTHORITY, _ -> List.of());
    Message call = call(where, Content.of("Bed 4").asUrgent());
    sister.machine().kill();
    sister.setLie(ServerRole.AUTHORITY, List::of);
    paging.loseOpenCalls();
    paging.woken.clear();
    return call;
  }

  /** As a screen has it that has been open for a while. */
  private TeamCall.Leg legOf(SendId id) {
    settle();
    now(sister, it -> it.teamCalls().find(id));
    world.runFor(Duration.ofSeconds(2));
    return now(sister, it -> it.teamCalls().find(id)).orElseThrow().legs().getFirst();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 26, 142})
  void thoseWhoAreWokenAreExactlyThoseWhoOweAnAnswer(long seed) {
    Random random = new Random(seed);
    Random jumps = new Random(~seed);
    List<SimulatedDevice> staff = new ArrayList<>(List.of(doctor, nurse, locum));
    List<Message> calls = new ArrayList<>();
    calls.add(call(thread, Content.of("first").asUrgent()));
    calls.add(call(ward, Content.of("second").asUrgent()));
    List<Integer> steps = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      Collections.shuffle(staff, random);
      SimulatedDevice one = staff.getFirst();
      Message call = calls.get(calls.size() - 1 - random.nextInt(Math.min(3, calls.size())));
      steps.add(random.nextInt(13));
      switch (steps.getLast()) {
        case 0 -> calls.add(call(ward, Content.of("call " + i).asUrgent()));
        case 1 -> calls.add(call(thread, Content.of("call " + i).asUrgent()));
        case 2, 3 -> acknowledge(one, call);
        case 4 -> calls.add(call(call.conversation(), Content.of("call " + i).correcting(call)));
        case 5 -> add(one);
        case 6 -> remove(one);
        case 7 -> handOver(one, staff.getLast());
        case 8 ->
            (random.nextBoolean() ? one : sister)
                .machine()
                .shiftClock(random.nextLong(-100_000, 100_000));
        case 9 -> paging.loseOpenCalls();
        case 10 -> paging.restart();
        case 11 -> look(one);
        default -> callOff(call);
      }
      maybeJumpTheAuthoritysClock(jumps, calls, sister);
      if (i % 6 == 5) {
        world.runFor(Duration.ofMinutes(2));
        for (Message each : calls) {
          assertThat(calledFor(each))
              .as("those called for '%s' after steps %s", words(each), steps)
              .containsExactlyInAnyOrderElementsOf(owing(each));
        }
      }
    }
    paging.calledAgain.clear();
    world.runFor(Duration.ofMinutes(6));
    Set<UserId> owing = new HashSet<>();
    calls.forEach(each -> owing.addAll(owing(each)));
    assertThat(Set.copyOf(paging.calledAgain)).isEqualTo(owing);
  }

  /** The sister's device runs only to send. The doctor's shows who owes an answer. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 16})
  void theSameHoldsWhileTheSenderIsOffline(long seed) {
    Random random = new Random(seed);
    Random jumps = new Random(~seed);
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(doctor.user(), true))));
    List<SimulatedDevice> staff = new ArrayList<>(List.of(doctor, nurse, locum));
    List<Message> calls = new ArrayList<>();
    calls.add(callAndLeave(thread, Content.of("first").asUrgent()));
    calls.add(callAndLeave(ward, Content.of("second").asUrgent()));
    Set<UserId> removed = new HashSet<>();
    List<String> steps = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      Collections.shuffle(staff, random);
      SimulatedDevice one = staff.getFirst();
      UserId other = (random.nextBoolean() ? nurse : locum).user();
      Message call = calls.get(calls.size() - 1 - random.nextInt(Math.min(3, calls.size())));
      Content words = Content.of("call " + i);
      int step = random.nextInt(14);
      steps.add("%d %s %s '%s'".formatted(step, one.user(), other, words(call)));
      switch (step) {
        case 0 -> calls.add(callAndLeave(ward, words.asUrgent()));
        case 1 -> calls.add(callAndLeave(thread, words.asUrgent()));
        case 2, 3 -> acknowledge(one, call);
        case 4 -> calls.add(callAndLeave(call.conversation(), words.correcting(call)));
        case 5 ->
            change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(other, false))));
        case 6 -> {
          change(doctor, new Control.Members(List.of(other), List.of()));
          removed.add(other);
        }
        case 7 -> handOver(doctor, one, staff.getLast());
        case 8 ->
            (random.nextBoolean() ? one : sister)
                .machine()
                .shiftClock(random.nextLong(-100_000, 100_000));
        case 9, 10 -> paging.loseOpenCalls();
        case 11 -> paging.restart();
        case 12 -> look(one);
        default -> {
          wake(sister);
          callOff(call);
          suspend(sister);
        }
      }
      maybeJumpTheAuthoritysClock(jumps, calls, doctor);
      if (i % 6 == 5) {
        world.runFor(Duration.ofMinutes(5));
        // Only the sender can spare someone else, so those who were removed must look.
        staff.stream().filter(it -> removed.remove(it.user())).forEach(this::look);
        for (Message each : calls) {
          assertThat(calledFor(each))
              .as("those called for '%s' after steps %s", words(each), steps)
              .containsExactlyInAnyOrderElementsOf(
                  from(each, doctor).acknowledgementsOf(each).outstanding());
        }
      }
    }
  }

  /**
   * It has its own dice, so that a seed's other steps stay the same. It looks at once, since
   * members would soon state a lost call again.
   */
  private void maybeJumpTheAuthoritysClock(
      Random random, List<Message> calls, SimulatedDevice reader) {
    if (random.nextInt(3) != 0) {
      return;
    }
    List<List<UserId>> before = calls.stream().map(this::calledFor).toList();
    long most = Duration.ofDays(2).toMillis();
    long jump = random.nextLong(-most, most);
    site.authority().machine().shiftClock(jump);
    world.runFor(Duration.ofSeconds(2));
    for (int i = 0; i < calls.size(); i++) {
      Message call = calls.get(i);
      List<UserId> owing = from(call, reader).acknowledgementsOf(call).outstanding();
      assertThat(calledFor(call))
          .as("those still called for '%s' after a jump of %d ms", words(call), jump)
          .containsAll(before.get(i).stream().filter(owing::contains).toList());
    }
  }

  private Message callAndLeave(ConversationId where, Content content) {
    wake(sister);
    Message call = call(where, content);
    suspend(sister);
    return call;
  }

  private List<UserId> calledFor(Message call) {
    return Stream.of(doctor, nurse, locum)
        .map(SimulatedDevice::user)
        .filter(it -> paging.calling(it).contains(call.hash()))
        .toList();
  }

  private List<UserId> owing(Message call) {
    return from(call, sister).acknowledgementsOf(call).outstanding();
  }

  private Message call(ConversationId where, Content content) {
    post(sister, where, content, PATIENT);
    return messagesOn(sister, where).stream()
        .filter(it -> words(it).equals(content.text()))
        .findAny()
        .orElseThrow();
  }

  private void acknowledge(SimulatedDevice device, Message call) {
    if (now(device, it -> it.conversation(call.conversation()).summary()).isPresent()) {
      post(device, call.conversation(), Content.acknowledging(call), PATIENT);
    }
  }

  private void callOff(Message call) {
    sister.run(it -> it.conversation(call.conversation()).callOff(call, SendWatcher.NONE));
    settle();
  }

  private void add(SimulatedDevice newcomer) {
    change(
        sister, new Control.Members(List.of(), List.of(new Control.Seat(newcomer.user(), false))));
  }

  private void remove(SimulatedDevice member) {
    change(sister, new Control.Members(List.of(member.user()), List.of()));
  }

  private void handOver(SimulatedDevice holder, SimulatedDevice backup) {
    handOver(sister, holder, backup);
  }

  private void handOver(SimulatedDevice online, SimulatedDevice holder, SimulatedDevice backup) {
    Head last = thread == null ? Head.ZERO : summaryOn(online, thread).duty().orElseThrow().head();
    site.authority()
        .handOver(
            Handover.Request.sign(
                ROLE,
                last,
                holder.user(),
                Optional.of(backup.user()),
                now(holder, DeviceCore::signer)));
    settle();
  }

  /** As the page does when it is opened. */
  private void look(SimulatedDevice phone) {
    this.<Done>await(
        phone,
        (it, done) ->
            it.wakeThrough(PushSubscription.newBuilder().setEveryMessage(true).build(), done));
    settle();
  }

  private List<UserId> calledSoon() {
    paging.calledAgain.clear();
    world.runFor(Duration.ofSeconds(100));
    return paging.calledAgain;
  }
}
