package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.Question;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever is added after a restore reads all that came before it. */
class AddedAfterRestoreTest extends DisasterWard {
  private static final String ALLERGY = "allergic to penicillin";

  @BeforeEach
  void write() {
    send(doctor, ALLERGY);
  }

  @Test
  void aNewcomerReadsEveryPartWithNoMemberOnline() {
    restoreAndGoOn();
    restoreAndGoOn();
    SimulatedDevice agency = enrol("agency");
    switchOff(agency);
    add(agency);
    switchOff(sister, doctor, nurse);

    agency.start();
    settle();

    assertThat(wordsOn(agency)).containsExactly(ALLERGY, "we go on", "we go on");
    partsOn(agency)
        .forEach(part -> assertThat(summaryOn(agency, part).status().alarms()).isEmpty());
  }

  @Test
  void catchingUpWithTheNewestPartBringsTheEarlier() {
    restoreAndGoOn();
    SimulatedDevice agency = enrol("agency");
    suspend(agency);
    add(agency);
    ConversationId newest = newestOn(sister);

    agency.run(DeviceCore::resume);
    summaryOn(agency, newest);

    assertThat(held(agency)).map(RestorableWard::words).containsExactly(ALLERGY, "we go on");
  }

  @Test
  void herAnswerToAnOldMessageGoesToTheSuccessor() {
    restoreAndGoOn();
    SimulatedDevice agency = enrol("agency");
    add(agency);

    post(agency, ward, Content.of("noted"), PATIENT.withSeen(1));

    assertThat(wordsOn(nurse)).containsExactly(ALLERGY, "we go on", "noted");
  }

  @ParameterizedTest(name = "she had been a member of the old part: {0}")
  @ValueSource(booleans = {false, true})
  void aDeviceThatHasYetToHearOfHerSeatWritesUnderTheOldId(boolean returns) {
    SimulatedDevice away = addedWhileAway(returns);

    away.start();
    send(away, "noted");
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(doctor)).containsExactly(ALLERGY, "we go on", "noted");
  }

  @Test
  void oneWhoReturnsIsNotRefusedWhileThePushOfHerSeatIsLate() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    restoreAndGoOn();
    addUnannounced(nurse);

    send(nurse, "noted");
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(doctor)).containsExactly(ALLERGY, "we go on", "noted");
  }

  @Test
  void norIsANewcomer() {
    restoreAndGoOn();
    SimulatedDevice agency = enrol("agency");
    addUnannounced(agency);

    send(agency, "noted");
    world.runFor(Duration.ofMinutes(2));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  /** Her device stays connected, and gets no word of it. */
  private void addUnannounced(SimulatedDevice device) {
    device.setLie(
        ServerRole.RELAY,
        bytes ->
            Question.conversationIn(Lie.parse(bytes)).isPresent() ? List.of() : List.of(bytes));
    add(device);
    device.setLie(ServerRole.RELAY, List::of);
    outcomes.clear();
  }

  @Test
  void oneWhoseReturnWasLostWaitsForItHoweverLateTheRestoreIsAnnounced() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    suspend(nurse);
    List<Long> backup = relay.backUp();
    switchOff(doctor);
    add(nurse);
    switchOff(sister);
    loseAllSince(backup);
    outcomes.clear();
    wake(nurse);
    post(nurse, Content.of("noted"));
    world.runFor(Duration.ofSeconds(30));

    resume();
    sister.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aDeviceThatHasYetToHearOfHerSeatReadsUnderTheOldId() {
    SimulatedDevice away = addedWhileAway(false);

    away.start();

    assertThat(summaryOn(away, ward).successor()).contains(newestOn(sister));
  }

  @Test
  void oneWhoReturnsRaisesNoAlarmOverAnErasureThatFollowedHerRemoval() {
    switchOff(nurse);
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    change(sister, new Control.Erase(2));
    restoreAndGoOn();
    add(nurse);

    ConversationId next = newestOn(sister);

    SimulatedDevice tablet = enrol("nurse");
    tablet.setLie(
        ServerRole.RELAY,
        bytes -> {
          boolean isTooSoon =
              Question.conversationIn(Lie.parse(bytes)).equals(Optional.of(ward))
                  && tablet.view(next).filter(it -> it.head().index() > 0).isEmpty();
          // It shows the old shard her seat only once it has asked for keys.
          return isTooSoon || Lie.parse(bytes).hasKeys() ? List.of() : List.of(bytes);
        });
    settle();
    tablet.setLie(ServerRole.RELAY, List::of);
    tablet.cutFrom(ServerRole.RELAY);
    settle();

    assertThat(summaryOn(tablet, ward).status().alarms()).isEmpty();
    assertThat(tablet.view(ward).orElseThrow().head())
        .isEqualTo(sister.view(ward).orElseThrow().head());
  }

  @ParameterizedTest(name = "she was removed and added again: {0}")
  @ValueSource(booleans = {false, true})
  void noSendOvertakesOneThatWaitsBehindAPartThatIsYetToBeFetched(boolean returns) {
    suspend(nurse);
    post(nurse, Content.of("give dose"));
    restoreAndGoOn();
    ConversationId hidden = newestOn(sister);
    if (returns) {
      change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    }
    restoreAndGoOn();
    ConversationId later = newestOn(sister);
    if (returns) {
      add(nurse);
    }
    nurse.setLie(
        ServerRole.RELAY,
        bytes ->
            Question.conversationIn(Lie.parse(bytes)).equals(Optional.of(hidden))
                ? List.of()
                : List.of(bytes));
    wake(nurse);

    post(nurse, later, Content.of("stop dose"), PATIENT);
    if (!returns) {
      restoreAndGoOn();
    }
    nurse.setLie(ServerRole.RELAY, List::of);
    nurse.cutFrom(ServerRole.RELAY);
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(doctor)).endsWith("give dose", "stop dose");
  }

  @Test
  void noSendWaitsForOneInAnotherWardOfTheClosedShard() {
    assertThatAnotherWardHoldsNothingUp(1);
  }

  @Test
  @KnownIssue(failsAt = "the send in the healthy shard")
  void norForOneInAnotherClosedShard() {
    assertThatAnotherWardHoldsNothingUp(2);
  }

  private void assertThatAnotherWardHoldsNothingUp(int restores) {
    SimulatedDevice agency = enrol("agency");
    for (int number = 10; number < 30; number++) {
      NewConversation plan = NewConversation.of("Ward " + number, List.of(agency.user()));
      sister.run(it -> it.found(plan, it.newSendId(), SendWatcher.NONE));
    }
    settle();
    ConversationId other =
        agency.recorder().heardOf().stream()
            .filter(it -> it.shard() == ward.shard())
            .findFirst()
            .orElseThrow();
    switchOff(agency);
    IntStream.range(0, restores).forEach(_ -> restoreAndGoOn());
    add(agency);
    ConversationId newest = newestOn(sister);
    agency.setLie(
        ServerRole.RELAY,
        bytes ->
            Question.conversationIn(Lie.parse(bytes))
                    .or(() -> agency.askedAbout(Lie.parse(bytes).getRequest()))
                    .filter(it -> !it.equals(newest))
                    .isPresent()
                ? List.of()
                : List.of(bytes));
    agency.start();
    post(agency, other, Content.of("routine"), PATIENT);

    post(agency, newest, Content.of("stop dose"), PATIENT);
    world.runFor(Duration.ofMinutes(1));

    assertThat(agency.pendingIn(other)).hasSize(1);
    assertThat(wordsOn(doctor)).as("the send in the healthy shard").endsWith("stop dose");
  }

  @Test
  void theSendsOfOneWhoseReturnWasLostEnd() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    suspend(nurse);
    List<Long> backup = relay.backUp();
    switchOff(doctor);
    add(nurse);
    switchOff(sister);
    restore(backup);
    outcomes.clear();

    wake(nurse);
    post(nurse, Content.of("noted"));
    world.runFor(Duration.ofSeconds(30));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.NOT_A_MEMBER));
  }

  /** Her wait for the lost entries begins with her send, however long she has missed them. */
  @Test
  @KnownIssue(failsAt = "five seconds after her send")
  void andSoonIfTheRestoreIsLongPast() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    suspend(nurse);
    List<Long> backup = relay.backUp();
    switchOff(doctor);
    add(nurse);
    switchOff(sister);
    restore(backup);
    wake(nurse);
    world.runFor(Duration.ofMinutes(5));
    outcomes.clear();

    beginSending(nurse, "noted");
    world.runFor(Duration.ofSeconds(5));
    List<Outcome> soon = List.copyOf(outcomes);
    world.runFor(Duration.ofSeconds(15));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.NOT_A_MEMBER));
    assertThat(soon).as("five seconds after her send").isNotEmpty();
  }

  @Test
  void noSendOvertakesOnADeviceThatHasOnlyEveryOtherPart() {
    switchOff(nurse);
    restoreAndGoOn();
    ConversationId second = newestOn(sister);
    Set<ConversationId> hidden = new HashSet<>(Set.of(ward));
    SimulatedDevice tablet = enrol("nurse");
    tablet.setLie(
        ServerRole.RELAY,
        bytes ->
            Question.conversationIn(Lie.parse(bytes)).filter(hidden::contains).isPresent()
                ? List.of()
                : List.of(bytes));
    settle();
    suspend(tablet);
    post(tablet, second, Content.of("give dose"), PATIENT);
    restoreAndGoOn();
    hidden.add(newestOn(sister));
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    restoreAndGoOn();
    add(nurse);
    wake(tablet);

    post(tablet, newestOn(sister), Content.of("stop dose"), PATIENT);
    hidden.clear();
    tablet.cutFrom(ServerRole.RELAY);
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(doctor)).endsWith("give dose", "stop dose");
  }

  @Test
  void aFormerMemberIsStillRefusedUnderTheOldId() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    restoreAndGoOn();
    outcomes.clear();

    send(nurse, "hello");

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.NOT_A_MEMBER));
  }

  @Test
  void soIsOneWhoWasAddedToTheSuccessorAndRemovedAgain() {
    Control removal = new Control.Members(List.of(nurse.user()), List.of());
    change(sister, removal);
    switchOff(nurse);
    send(doctor, "while she was away");
    restoreAndGoOn();
    add(nurse);
    change(sister, removal);
    nurse.start();
    outcomes.clear();

    post(nurse, Content.of("hello"));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.NOT_A_MEMBER));
  }

  @Test
  void soIsSomeoneWhoNeverWasOne() {
    restoreAndGoOn();
    SimulatedDevice stranger = enrol("stranger");
    settle();
    outcomes.clear();

    send(stranger, "hello");
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes)
        .as("the outsider's send")
        .containsExactly(new Outcome.Refused(Refusal.NOT_A_MEMBER));
  }

  @Test
  void butNotAMemberWhoseWholeWardHasYetToBeHandedBack() {
    switchOff(sister, doctor, nurse);
    restore(List.of());
    SimulatedDevice tablet = enrol("nurse");
    outcomes.clear();
    post(tablet, Content.of("hello"));
    world.runFor(Duration.ofMinutes(2));

    sister.start();
    world.runFor(Duration.ofMinutes(2));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @ParameterizedTest(name = "after {0} restores")
  @ValueSource(ints = {1, 2})
  void someoneWhoWasAddedAndRemovedWhileAwayGetsThePartsInOrder(int restores) {
    SimulatedDevice agency = enrol("agency");
    switchOff(agency);
    IntStream.range(0, restores).forEach(_ -> restoreAndGoOn());
    add(agency);
    send(doctor, "stop dose");
    change(sister, new Control.Members(List.of(agency.user()), List.of()));
    List<String> hers = wordsOn(doctor);
    send(doctor, "not for her");
    List<String> told = new ArrayList<>();

    agency.start();
    agency.run(
        it ->
            it.listen(
                new DeviceListener() {
                  @Override
                  public void onMessage(Message message) {
                    told.add(words(message));
                  }
                }));
    world.runFor(Duration.ofMinutes(1));
    assertThat(told).isEqualTo(hers);

    add(agency);
    assertThat(told).isEqualTo(wordsOn(doctor));
  }

  private SimulatedDevice addedWhileAway(boolean returns) {
    SimulatedDevice away = returns ? nurse : enrol("agency");
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    switchOff(away);
    restoreAndGoOn();
    add(away);
    outcomes.clear();
    return away;
  }

  @Test
  void someoneWhoIsAddedAgainReadsWhatSheMissed() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    send(doctor, "while she was away");
    restoreAndGoOn();
    assertThat(wordsOn(nurse)).containsExactly(ALLERGY);

    add(nurse);

    assertThat(wordsOn(nurse)).containsExactly(ALLERGY, "while she was away", "we go on");
  }

  @ParameterizedTest(name = "after a second restore: {0}")
  @ValueSource(booleans = {false, true})
  void sheReadsWhatComesBackLateUnderAKeyThatTheFounderLacked(boolean twice) {
    change(
        doctor,
        new Control.Members(List.of(), List.of(new Control.Seat(enrol("porter").user(), false))));
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(new UserId("porter")), List.of()));
    send(doctor, "stop dose");
    switchOff(doctor);
    restore(backup);
    wake(sister, nurse);
    if (twice) {
      outcomeOf(sister, new Control.Voided());
      restore(relay.backUp());
    }
    SimulatedDevice agency = enrol("agency");
    add(agency);

    doctor.start();
    world.runFor(Duration.ofMinutes(2));

    assertThat(wordsOn(agency)).containsExactly(ALLERGY, "stop dose");
  }

  @Test
  void sheJoinsLongPartsAndStillReadsTheStart() {
    fill();
    restoreAndGoOn();
    fill();
    SimulatedDevice agency = enrol("agency");
    add(agency);

    assertThat(messagesOn(agency)).map(RestorableWard::words).startsWith(ALLERGY);
  }

  @Test
  void aNewKeeperReadsAWardWhoseStaffHaveAllLeft() {
    enrol("keeper");
    site.authority().nameKeeper(Optional.of(new UserId("keeper")));
    world.runFor(Duration.ofMinutes(2)); // Each device seats the keeper within a minute.
    for (SimulatedDevice leaver : List.of(sister, doctor, nurse)) {
      switchOff(leaver);
      leaver.revoke();
      site.authority().recordDeparture(leaver.user());
    }
    world.runFor(Duration.ofMinutes(1));
    restore(relay.backUp());

    SimulatedDevice auditor = enrol("auditor");
    site.authority().nameKeeper(Optional.of(auditor.user()));
    world.runFor(Duration.ofMinutes(2));

    assertThat(wordsOn(auditor)).containsExactly(ALLERGY);
  }

  @Test
  void aNewcomerToARotaReadsTheCallsFromBeforeTheRestore() {
    UserId role = new UserId("@cardiology");
    site.authority().listRole(role, List.of(doctor.user()), 300);
    settle();
    ConversationId calls = await(sister, (it, result) -> it.roles().writeTo(role, result));
    post(sister, calls, Content.of("bed 4 has chest pain"), PATIENT);
    restore(relay.backUp());
    SimulatedDevice locum = enrol("locum");
    site.authority().listRole(role, List.of(doctor.user(), locum.user()), 300);
    settle();

    post(sister, calls, Content.of("any news?"), PATIENT);
    settle();

    assertThat(messagesOn(locum, calls))
        .map(RestorableWard::words)
        .containsExactly("bed 4 has chest pain");
  }

  @Test
  void aStrangerGainsNothingByFoundingASuccessorOfHerOwn() {
    restore(relay.backUp());
    SimulatedDevice stranger = enrol("stranger");
    SimulatedDevice friend = enrol("friend");
    Summary old = summaryOn(sister, ward);
    NewConversation hers =
        new NewConversation(
            "Ward 7",
            List.of(new Control.Seat(stranger.user(), true)),
            Optional.of(
                new Control.Predecessor(
                    ward,
                    old.head(),
                    Hash.ZERO,
                    old.restore(),
                    Control.Predecessor.Terms.NONE,
                    true)));
    outcomes.clear();
    stranger.run(it -> it.found(hers, it.newSendId(), noted()));
    settle();
    assertThat(outcomes).as("her founding").singleElement().isInstanceOf(Outcome.Saved.class);
    Control seating =
        new Control.Members(List.of(), List.of(new Control.Seat(friend.user(), false)));
    for (ConversationId id : stranger.recorder().heardOf()) {
      stranger.run(it -> it.conversation(id).change(seating, it.newSendId(), SendWatcher.NONE));
    }
    world.runFor(Duration.ofMinutes(1));

    assertThat(friend.view(ward).filter(view -> !view.chain().isEmpty())).isEmpty();
  }

  private void add(SimulatedDevice device) {
    Control.Seat seat = new Control.Seat(device.user(), false);
    assertThat(outcomeOf(sister, new Control.Members(List.of(), List.of(seat))))
        .isInstanceOf(Outcome.Saved.class);
  }
}
