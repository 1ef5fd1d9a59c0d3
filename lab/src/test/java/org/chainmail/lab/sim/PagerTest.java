package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Unread;
import org.chainmail.client.people.Absence;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.client.people.Person;
import org.chainmail.client.people.Reached;
import org.chainmail.client.people.TeamCall;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.MessageSearch;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedPaging;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Mutes;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nurse has a phone that every message may wake. */
class PagerTest extends DisasterWard {
  private static final UserId ROLE = new UserId("@cardiology");

  private final SimulatedPaging paging = site.authority().paging();

  @BeforeEach
  void subscribeTheNurse() {
    site.openDesk();
    // A device is told of the authority when it connects.
    List.of(sister, doctor, nurse).forEach(device -> device.cutFrom(ServerRole.RELAY));
    settle();
    subscribe(nurse);
  }

  @Test
  void aPhoneIsWokenOnlyWhileItIsClosedOrPutAway() {
    assertThat(ringsFor(sister, Content.of("open"))).isFalse();

    nurse.run(it -> it.attention().setInUse(false));
    assertThat(ringsFor(sister, Content.of("in a pocket"))).isTrue();
    nurse.run(it -> it.attention().setInUse(true));
    suspend(nurse);
    assertThat(ringsFor(sister, Content.of("closed"))).isTrue();

    wake(nurse);
    relay.nodes().forEach(SimulatedNode::handOver);
    assertThat(ringsFor(sister, Content.of("open again"))).isFalse();
    for (SimulatedNode node : relay.nodes()) {
      node.machine().kill();
      settle();
      node.start();
      assertThat(ringsFor(sister, Content.of("on another node"))).isFalse();
    }
  }

  @Test
  void aConnectionThatHasBecomeItsSpareDoesNotKeepAPhoneFromBeingWoken() {
    for (SimulatedNode node : relay.nodes()) {
      Runnable thaw = node.machine().process().freeze();
      world.runFor(Duration.ofSeconds(3));
      thaw.run();

      nurse.run(it -> it.attention().setInUse(false));
      paging.rung.clear();
      post(sister, Content.of("in a pocket"));

      assertThat(paging.rung).isNotEmpty();
      nurse.run(it -> it.attention().setInUse(true));
      world.runFor(Duration.ofMinutes(1));
    }
  }

  @Test
  void neitherHerOwnMessageNorARemarkNorAChangeWakesHer() {
    SimulatedDevice desktop = enrol("nurse");
    post(sister, Content.of("Bed 1").asUrgent());
    suspend(nurse);

    assertThat(ringsFor(desktop, Content.of("mine"))).isFalse();
    assertThat(ringsFor(doctor, Content.acknowledging(held(doctor, "Bed 1")))).isFalse();
    change(sister, new Control.Members(List.of(doctor.user()), List.of()));
    assertThat(paging.rung).isEmpty();
  }

  @Test
  void aPushThatIsOwedOutlastsAnOutageOfTheAuthorityUnlessSheHasLooked() {
    suspend(nurse);
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    assertThat(ringsFor(sister, Content.of("one"))).isFalse();
    undoings.forEach(Runnable::run);
    settle();
    assertThat(paging.rung).hasSize(1);

    undoings = cutTheRelayFromTheAuthority();
    assertThat(ringsFor(sister, Content.of("two"))).isFalse();
    wake(nurse);
    suspend(nurse);
    undoings.forEach(Runnable::run);
    settle();
    assertThat(paging.rung).isEmpty();
  }

  @Test
  void aMuteHoldsOnEveryDeviceAndThroughARestoreAndAMentionGetsThrough() {
    SimulatedDevice desktop = enrol("nurse");
    settle();
    mute(desktop, true);
    assertThat(isMutedOn(nurse)).isTrue();
    assertThat(isMutedOn(sister)).isFalse();

    restoreAndGoOn();
    SimulatedDevice newPhone = enrol("nurse");
    suspend(nurse);
    assertThat(ringsFor(sister, Content.of("routine"))).isFalse();
    assertThat(isMutedOn(newPhone)).isTrue();
    post(sister, Content.of("for you").mentioning(List.of(nurse.user(), new UserId("stranger"))));
    assertThat(paging.mentioned).containsExactly(nurse.user());
    ConversationId newest = newestOn(desktop);
    Unread unread =
        now(
            desktop,
            it ->
                reading(it, newest).overview(it.conversation(newest).history().summary()).unread());
    assertThat(unread.mentions()).isOne();

    mute(newPhone, false);
    assertThat(isMutedOn(desktop)).isFalse();
    assertThat(ringsFor(sister, Content.of("again"))).isTrue();
  }

  @Test
  void aRelayCanNeitherForgeAMuteNorBringAnOldOneBack() {
    List<byte[]> heard = new ArrayList<>();
    nurse.setLie(
        ServerRole.RELAY,
        frame -> {
          if (!assertDoesNotThrow(() -> RelayFrame.parseFrom(frame))
              .getDirectory()
              .getMutes()
              .isEmpty()) {
            heard.add(frame);
          }
          return List.of(frame);
        });
    mute(nurse, true);
    mute(nurse, false);
    Mutes forged =
        Mutes.issue(nurse.user(), 1L << 60, List.of(ward), SigningKey.generate(Ed25519.fastest()));
    byte[] forgery =
        RelayFrame.newBuilder()
            .setDirectory(Directory.newBuilder().setMutes(Protos.bytes(forged.encode())))
            .build()
            .toByteArray();

    nurse.setLie(ServerRole.RELAY, frame -> List.of(frame, heard.getFirst(), forgery));
    send(sister, "hello");

    assertThat(isMutedOn(nurse)).isFalse();
  }

  @Test
  void offDutyEndsByItselfAndMeanwhileNamesTheCover() {
    long until = now(nurse, it -> it.time().hospitalMillis()) + Duration.ofMinutes(2).toMillis();
    this.<Done>await(
        nurse, (it, done) -> it.attention().goOffDuty(until, Optional.of(doctor.user()), done));
    suspend(nurse);

    assertThat(ringsFor(sister, Content.of("one"))).isFalse();
    assertThat(nursesAbsence())
        .singleElement()
        .satisfies(it -> assertThat(it.cover().map(Person::user)).contains(doctor.user()));

    world.runFor(Duration.ofMinutes(2));
    assertThat(nursesAbsence()).isEmpty();
    assertThat(ringsFor(sister, Content.of("two"))).isTrue();
  }

  @Test
  void anUrgentMessageCallsEachUntilTheyAnswerAndItsSenderSeesHowFarItHasGot() {
    suspend(doctor, nurse);
    post(sister, Content.of("Bed 1").asUrgent());
    Message urgent = held(sister, "Bed 1");
    world.runFor(Duration.ofMinutes(1));
    assertThat(stages(urgent))
        .containsExactly("doctor: could not be woken", "nurse: not reached yet");
    assertThat(paging.calledAgain).containsOnly(doctor.user(), nurse.user());

    wake(nurse);
    assertThat(stages(urgent)).contains("nurse: reached a device");
    nurse.run(it -> reading(it, ward).saw(Spans.of(0, urgent.index())));
    this.<Boolean>await(nurse, (it, done) -> it.conversation(ward).readMarks().share(done));
    assertThat(stages(urgent)).contains("nurse: read");
    assertThat(calledInTheNext(Duration.ofMinutes(1))).contains(nurse.user());

    post(nurse, Content.acknowledging(urgent));
    assertThat(calledInTheNext(Duration.ofMinutes(20))).containsOnly(doctor.user());
    assertThat(paging.paged).containsExactly(doctor.user());
    assertThat(stages(urgent))
        .containsExactly("doctor: could not be woken, paged", "nurse: acknowledged");

    sister.run(it -> it.conversation(ward).callOff(urgent, SendWatcher.NONE));
    settle();
    assertThat(calledInTheNext(Duration.ofMinutes(10))).isEmpty();
  }

  @Test
  void aCorrectionCallsInPlaceOfItsOriginalEvenAfterARestore() {
    post(sister, Content.of("5 mg").asUrgent());
    restoreAndGoOn();
    post(sister, Content.of("2 mg").correcting(held(sister, "5 mg")));
    post(nurse, Content.acknowledging(held(nurse, "2 mg")));

    assertThat(calledInTheNext(Duration.ofMinutes(2))).containsOnly(doctor.user());
  }

  @Test
  void someoneWhoWasRemovedIsCalledOnlyUntilSheOpensHerPhone() {
    post(sister, Content.of("Bed 1").asUrgent());
    subscribe(nurse);
    assertThat(calledInTheNext(Duration.ofMinutes(2))).contains(nurse.user());

    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    subscribe(nurse);

    assertThat(calledInTheNext(Duration.ofMinutes(2))).containsOnly(doctor.user());
  }

  @Test
  void aWithdrawalAfterARestoreHidesEveryVersionFromAllButTheKeeper() {
    site.authority().nameKeeper(Optional.of(doctor.user()));
    post(sister, Content.of("HIV positive").about(new Patient("Jane Doe", "4711")).asUrgent());
    Message first = held(sister, "HIV positive");
    post(sister, Content.of("HIV negative").correcting(first));
    assertThat(hitsOn(nurse, "4711")).hasSize(2);
    restoreAndGoOn();

    post(sister, Content.withdrawing(first));

    assertThat(transcriptOn(nurse))
        .contains("WITHDRAWN by its sender")
        .doesNotContain("HIV", "Jane");
    assertThat(transcriptOn(doctor))
        .contains("WITHDRAWN", "HIV positive", "HIV negative", "Jane Doe");
    assertThat(hitsOn(nurse, "HIV")).isEmpty();
    assertThat(hitsOn(nurse, "4711")).isEmpty();
    Message withdrawal = held(nurse).getLast();
    assertThat(from(withdrawal, nurse).owedBy(nurse.user()))
        .extracting(Message::hash)
        .containsExactly(withdrawal.hash());
  }

  @Test
  void aCorrectionAfterAWithdrawalDoesNotNameItsPatient() {
    post(sister, Content.of("HIV positive").about(new Patient("Jane Doe", "4711")));
    Message first = held(sister, "HIV positive");
    post(sister, Content.withdrawing(first));

    post(sister, Content.of("Wrong ward, sorry").correcting(first));

    assertThat(transcriptOn(nurse)).contains("Wrong ward").doesNotContain("Jane");
    assertThat(hitsOn(nurse, "4711")).isEmpty();
  }

  @Test
  void aTeamCallToTheCallersOwnRoleSaysThatNobodyIsCalled() {
    site.authority().listRole(ROLE, List.of(sister.user()), 300);
    settle();
    SendId id = now(sister, DeviceCore::newSendId);

    sister.run(it -> it.teamCalls().start(id, Map.of(ROLE, "Cardiology"), Content.of("Arrest")));
    settle();

    TeamCall call = now(sister, it -> it.teamCalls().find(id)).orElseThrow();
    assertThat(call.legs().getFirst().failure()).contains("nobody but you is on call for it");
    assertThat(call.isSettled()).isTrue();
  }

  @Test
  void onlyItsAuthorCanWithdrawAMessage() {
    post(sister, Content.of("stop dose"));

    post(doctor, Content.withdrawing(held(doctor, "stop dose")));

    assertThat(transcriptOn(nurse)).contains("stop dose").doesNotContainIgnoringCase("withdrawn");
    assertThat(hitsOn(nurse, "dose")).hasSize(1);
  }

  @Test
  void aTeamCallWhoseRolesAreBeingLookedUpLandsBeforeItsDevicesLaterWords() {
    site.authority().listRole(ROLE, List.of(doctor.user()), 300);
    settle();
    Map<UserId, String> roles = Map.of(ROLE, "Cardiology");
    sister.run(it -> it.teamCalls().start(it.newSendId(), roles, Content.of("Arrest")));
    settle();
    ConversationId chat = newestCall().conversation();
    List<Runnable> thaws =
        relay.nodes().stream().map(it -> it.machine().process().freeze()).toList();
    SendId place = now(sister, DeviceCore::newSendId);
    sister.run(it -> it.requests().keepPlace(place, ROLE.name()));
    world.runFor(Duration.ofSeconds(3));
    sister.run(
        it ->
            it.conversation(chat).send(Content.of("STOP").toPayload(), PATIENT, SendWatcher.NONE));
    world.runFor(Duration.ofSeconds(1));
    sister.run(
        it -> it.teamCalls().start(it.newSendId(), roles, Content.of("GIVE"), Map.of(ROLE, place)));
    world.runFor(Duration.ofSeconds(1));
    thaws.forEach(Runnable::run);
    world.runFor(Duration.ofSeconds(30));

    List<Message> read = messagesOn(doctor, chat);
    assertThat(read)
        .map(it -> it.content().orElseThrow().text())
        .containsExactly("Arrest", "GIVE", "STOP");
    assertThat(read).allMatch(it -> it.overtakenBy().isEmpty());
  }

  private Message newestCall() {
    return now(sister, it -> it.teamCalls().recent())
        .getFirst()
        .legs()
        .getFirst()
        .call()
        .orElseThrow();
  }

  @Test
  void aTeamCallCallsEachRoleOnceAndSaysWhichItCouldNot() {
    site.authority().listRole(ROLE, List.of(doctor.user()), 300);
    settle();
    SendId id = now(sister, DeviceCore::newSendId);
    Map<UserId, String> roles =
        new TreeMap<>(Map.of(ROLE, "Cardiology", new UserId("@gone"), "Gone"));
    for (int i = 0; i < 2; i++) {
      sister.run(it -> it.teamCalls().start(id, roles, Content.of("Arrest")));
      settle();
    }
    Message call =
        now(sister, it -> it.teamCalls().recent())
            .getFirst()
            .legs()
            .getFirst()
            .call()
            .orElseThrow();
    assertThat(messagesOn(doctor, call.conversation())).hasSize(1);

    post(doctor, call.conversation(), Content.acknowledging(call), PATIENT);

    List<TeamCall.Leg> legs = now(sister, it -> it.teamCalls().find(id)).orElseThrow().legs();
    assertThat(legs.getFirst().coming()).containsExactly(doctor.user());
    assertThat(legs.getLast().failure()).contains("there is no on-call role @gone");
  }

  @Test
  void aNoticeIsPostedOnceToEachChannelTakesNoReplyAndIsCountedThroughARestore() {
    Board board = Board.named("All staff", new SendId(1, 1));
    sister.run(
        it -> it.conversation(ward).rename(board.titleOf(1), it.newSendId(), SendWatcher.NONE));
    change(sister, new Control.Members(List.of(doctor.user()), List.of()));
    change(
        sister,
        new Control.Members(
            List.of(), List.of(new Control.Seat(nurse.user(), false)), List.of(nurse.user())));
    sister.run(
        it ->
            it.found(
                NewConversation.of(board.titleOf(2), List.of(doctor.user())),
                it.newSendId(),
                SendWatcher.NONE));
    settle();
    restore(relay.backUp());
    SendId id = now(sister, DeviceCore::newSendId);
    for (int i = 0; i < 2; i++) {
      sister.run(it -> it.boards().post(board, id, "Fire drill"));
      settle();
    }

    assertThat(wordsOn(nurse)).containsExactly("Fire drill");
    Message notice = held(nurse, "Fire drill");
    this.<Done>await(
        nurse, (it, done) -> it.boards().acknowledge(notice.conversation(), notice.index(), done));
    Throwable reply =
        now(
            nurse,
            it ->
                catchThrowable(
                    () ->
                        it.conversation(ward)
                            .send(Payload.ofText("Thanks, all"), PATIENT, SendWatcher.NONE)));

    assertThat(reply).hasMessageContaining("nobody can reply");
    NoticeCount count = await(sister, (it, result) -> it.boards().count(board, id, result));
    assertThat(count).isEqualTo(new NoticeCount(2, 0, 1, 1));
  }

  /** A page shares what its user has read a moment after showing it. */
  @Test
  void anAcknowledgementOutlastsAReadMarkThatWasSharedBesideIt() {
    acknowledgeWhileSharingOn(nurse);
  }

  @Test
  @KnownIssue(failsAt = "her acknowledgement")
  void andOneThatAnotherOfHerDevicesShared() {
    SimulatedDevice desktop = enrol("nurse");
    settle();
    acknowledgeWhileSharingOn(desktop);
  }

  private void acknowledgeWhileSharingOn(SimulatedDevice sharer) {
    post(sister, Content.of("Fire drill"));
    settle();
    long index = held(nurse, "Fire drill").index();

    nurse.run(it -> it.boards().acknowledge(ward, index, Callback.of(_ -> {}, _ -> {})));
    sharer.run(
        it -> {
          it.conversation(ward).readMarks().add(new ReadMark(Spans.NONE, index));
          it.conversation(ward).readMarks().share(Callback.of(_ -> {}, _ -> {}));
        });
    settle();

    Map<UserId, ReadMark> marks =
        await(sister, (it, result) -> it.conversation(ward).readMarks().fetchAll(result));
    assertThat(marks.get(nurse.user()).acknowledged())
        .as("her acknowledgement")
        .isEqualTo(index + 1);
  }

  private void subscribe(SimulatedDevice phone) {
    this.<Done>await(
        phone,
        (it, done) ->
            it.wakeThrough(PushSubscription.newBuilder().setEveryMessage(true).build(), done));
    settle();
  }

  private boolean ringsFor(SimulatedDevice author, Content content) {
    settle();
    paging.rung.clear();
    post(author, content);
    assertThat(outcomes.getLast()).isInstanceOf(Outcome.Saved.class);
    return !paging.rung.isEmpty();
  }

  private void mute(SimulatedDevice device, boolean muted) {
    this.<Done>await(device, (it, done) -> it.attention().setMuted(ward, muted, done));
    settle();
  }

  private boolean isMutedOn(SimulatedDevice device) {
    Summary newest = summaryOn(device, newestOn(sister));
    return now(device, it -> it.attention().isMuted(newest));
  }

  private List<Absence> nursesAbsence() {
    return await(sister, (it, result) -> it.attention().absences(List.of(nurse.user()), result));
  }

  private List<UserId> calledInTheNext(Duration time) {
    paging.calledAgain.clear();
    world.runFor(time);
    return paging.calledAgain;
  }

  private List<String> stages(Message urgent) {
    List<Reached> all = await(sister, (it, result) -> it.reaching().of(urgent, result));
    return all.stream().map(it -> it.user() + ": " + it.describe()).toList();
  }

  private String transcriptOn(SimulatedDevice device) {
    return new String(
        whole(device, it -> it.conversation(ward).history().transcript(Long::toString)), UTF_8);
  }

  private List<MessageSearch.Hit> hitsOn(SimulatedDevice device, String words) {
    return now(
        device,
        it ->
            new MessageSearch(id -> it.conversation(id).history(), it.conversations(), words)
                .more(() -> true));
  }
}
