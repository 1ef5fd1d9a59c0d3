package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Split;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore a ward has one successor, whatever its admins do by hand. */
class OneSuccessorTest extends DisasterWard {
  @Test
  void anAdminCannotContinueByHandWhatTheOperatorWillResume() {
    loseAllSince(relay.backUp());
    relay.addShard();
    post(sister, Content.of("give dose"));
    List<String> failures = new ArrayList<>();

    sister.run(
        it ->
            it.conversation(ward)
                .continueInSuccessor(
                    it.newSendId(),
                    new SendWatcher() {
                      @Override
                      public void onFailed(ChainmailException why) {
                        failures.add(why.getMessage());
                      }
                    }));
    settle();

    assertThat(failures).singleElement().asString().contains("cluster resume");
  }

  @Test
  void aWardThatAnEarlierReleaseContinuedByHandGetsNoSecondSuccessor() {
    loseAllSince(relay.backUp());
    relay.addShard();
    settle();
    foundCitingTheWard(sister);
    resume();

    post(doctor, Content.of("stop dose"));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.CONTINUED));
    assertThat(partsOn(doctor)).containsExactly(ward);
  }

  @Test
  void aWardThatWasContinuedByHandSinceTheBackupGetsNoSecondSuccessor() {
    List<Long> backup = relay.backUp();
    suspend(doctor, nurse);
    foundCitingTheWard(sister);
    switchOff(sister);
    restore(backup);
    wake(doctor);

    post(doctor, Content.of("stop dose"));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.CONTINUED));
    assertThat(partsOn(doctor)).containsExactly(ward);
    assertThat(doctor.recorder().heardOf()).hasSize(2);
  }

  @Test
  void norDoesItSplitIfTheWitnessHasLostThatFoundingToo() {
    writeInBothAfter(this::wipeWitnesses);

    assertThat(outcomes).hasSize(2);
    assertThat(outcomes)
        .filteredOn(Outcome.Saved.class::isInstance)
        .map(saved -> ((Outcome.Saved) saved).receipt().conversation())
        .as("the conversations that take messages")
        .containsOnly(newestOn(doctor));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norIfOneOfItsTwoOwnersHas(int owner) {
    writeInBothAfter(() -> wipe(site.ownersOf(ward).get(owner)));

    assertThat(partsOn(doctor)).containsExactly(ward);
    assertThat(outcomes)
        .hasSize(2)
        .contains(new Outcome.Refused(Refusal.CONTINUED))
        .hasAtLeastOneElementOfType(Outcome.Saved.class);
  }

  @Test
  void whatWasSavedInEitherHalfStaysAndEachPointsToTheOther() {
    ConversationId byHand = splitAfter(id -> post(sister, id, Content.of("give dose"), PATIENT));

    post(nurse, byHand, Content.of("given"), PATIENT);
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.CONTINUED));
    for (SimulatedDevice member : List.of(sister, doctor, nurse)) {
      assertThat(rivalsOn(member, newestOn(member))).containsExactly(byHand);
      assertThat(rivalsOn(member, byHand)).containsExactly(newestOn(member));
      assertThat(wordsOn(member)).containsExactly("we go on");
      assertThat(messagesOn(member, byHand))
          .map(RestorableWard::words)
          .containsExactly("give dose");
    }
  }

  @Test
  void aMessageInTheHalfThatGaveWayCanStillBeCorrected() {
    ConversationId byHand = splitAfter(id -> post(sister, id, Content.of("give dose"), PATIENT));

    Content correction = Content.of("stop dose").correcting(messagesOn(sister, byHand).getFirst());
    post(sister, byHand, correction, PATIENT);
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  @KnownIssue(failsAt = "the conversations that take messages")
  void halvesWithOtherMembersDoNotBothTakeMessages() {
    ConversationId byHand = splitWithANewcomerWhoWrites(enrol("porter"));
    outcomes.clear();

    post(sister, byHand, Content.of("give dose"), PATIENT);
    post(doctor, Content.of("stop dose"));
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).hasSize(2);
    assertThat(
            outcomes.stream()
                .filter(Outcome.Saved.class::isInstance)
                .map(saved -> ((Outcome.Saved) saved).receipt().conversation())
                .distinct())
        .as("the conversations that take messages")
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void halvesWithOtherMembersBothGoOnAndWarnUntilOneIsRetired(boolean retiresHers) {
    SimulatedDevice porter = enrol("porter");
    ConversationId byHand = splitWithANewcomerWhoWrites(porter);
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    ConversationId hers = summaryOn(nurse, byHand).successor().orElseThrow();
    ConversationId his = newestOn(nurse);
    for (SimulatedDevice member : List.of(sister, doctor, nurse)) {
      assertThat(rivalsOn(member, hers)).containsExactly(his);
      assertThat(rivalsOn(member, his)).containsExactly(hers);
    }
    ConversationId retired = retiresHers ? hers : his;
    ConversationId kept = retiresHers ? his : hers;

    sister.run(it -> it.conversation(retired).retire(it.newSendId(), SendWatcher.NONE));
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(nurse, retired).members()).doesNotContainKey(nurse.user());
    assertThat(summaryOn(nurse, kept).members()).containsKey(nurse.user());
    assertThat(rivalsOn(nurse, kept)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eitherHalfCanBeRetiredAfterOneGaveWayAndTheOtherTakesMessages(boolean retiresHers) {
    ConversationId hers = splitAfter(_ -> {});
    ConversationId retired = retiresHers ? hers : newestOn(nurse);
    ConversationId kept = retiresHers ? newestOn(nurse) : hers;

    sister.run(it -> it.conversation(retired).retire(it.newSendId(), SendWatcher.NONE));
    world.runFor(Duration.ofMinutes(1));
    post(nurse, kept, Content.of("given"), PATIENT);
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(rivalsOn(nurse, kept)).isEmpty();
  }

  @Test
  void aHalfThatIsUnderAHoldDoesNotGiveWay() {
    SimulatedDevice keeper = enrol("keeper");
    site.authority().nameKeeper(Optional.of(keeper.user()));
    settle();
    ConversationId byHand =
        splitAfter(
            id -> {
              keeper.run(
                  it ->
                      it.conversation(id).change(new Control.Hold(true), it.newSendId(), noted()));
              world.runFor(Duration.ofMinutes(1));
              assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
              switchOff(keeper);
            });

    post(nurse, byHand, Content.of("given"), PATIENT);
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void someoneWhoIsInOnlyOneHalfIsWarnedToo() {
    SimulatedDevice porter = enrol("porter");
    ConversationId byHand = splitWithANewcomerWhoWrites(porter);

    assertThat(rivalsOn(porter, summaryOn(porter, byHand).successor().orElseThrow()))
        .as("the rivals that the newcomer is warned of")
        .containsExactly(newestOn(doctor));
  }

  @Test
  @KnownIssue(failsAt = "the rivals of a ward that has none")
  void aModifiedDeviceCannotRaiseThatWarning() {
    restoreAndGoOn();
    ConversationId next = newestOn(sister);
    ConversationId invented = new ConversationId(next.shard(), Hash.ZERO);

    say(new Split(invented, 0, true, List.of(nurse.user())), next);

    assertThat(rivalsOn(doctor, next)).as("the rivals of a ward that has none").isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "the rivals of a ward that is still split")
  void norWithdrawIt() {
    SimulatedDevice porter = enrol("porter");
    List<ConversationId> both = continueOnBranchesThatHaveDemotedEachOther();
    seat(porter, both.getFirst());
    assertThat(rivalsOn(porter, both.getFirst())).containsExactly(both.getLast());

    say(new Split(both.getLast(), 1_000_000, false, List.of()), both.getFirst());

    assertThat(rivalsOn(porter, both.getFirst()))
        .as("the rivals of a ward that is still split")
        .containsExactly(both.getLast());
  }

  /** As only a modified device would, without having seen it. */
  private void say(Split word, ConversationId part) {
    long head = summaryOn(nurse, part).head().index();
    nurse.run(it -> it.conversation(part).change(word.change(), it.newSendId(), SendWatcher.NONE));
    for (int i = 0; i < 1000 && nurse.view(part).orElseThrow().head().index() == head; i++) {
      world.runFor(Duration.ofMillis(20));
    }
    switchOff(nurse); // Her outbox does not know such an entry for its own, and would repeat it.
    world.runFor(Duration.ofMinutes(1));
  }

  @Test
  void thatWarningFollowsBothHalvesThroughARestoreAndEndsWithTheOther() {
    SimulatedDevice porter = enrol("porter");
    List<ConversationId> both = continueOnBranchesThatHaveDemotedEachOther();
    seat(porter, both.getFirst());
    assertThat(summaryOn(porter, both.getFirst()).rivals())
        .containsExactly(new Summary.Rival(both.getLast(), List.of(doctor.user())));

    restore(relay.backUp());
    both.forEach(id -> post(nurse, id, Content.of("we go on"), PATIENT));
    ConversationId hers = summaryOn(nurse, both.getFirst()).successor().orElseThrow();
    ConversationId his = summaryOn(nurse, both.getLast()).successor().orElseThrow();
    assertThat(rivalsOn(porter, hers)).containsExactly(his);

    doctor.run(it -> it.conversation(his).retire(it.newSendId(), SendWatcher.NONE));
    settle();
    assertThat(rivalsOn(porter, hers)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyoneIsWarnedWhileTheHalvesShareAMemberAndTheDevicesFallSilent(int seed) {
    Random random = new Random(seed);
    SimulatedDevice porter = enrol("porter");
    SimulatedDevice agency = enrol("agency");
    List<ConversationId> halves = continueOnBranchesThatHaveDemotedEachOther();
    seat(porter, halves.getFirst());
    List<SimulatedDevice> admins = List.of(sister, doctor);

    for (int round = 0; round < 12; round++) {
      int half = random.nextInt(2);
      UserId user = List.of(admins.get(1 - half), nurse, agency).get(random.nextInt(3)).user();
      Control change =
          random.nextInt(3) == 0
              ? new Control.Members(List.of(), List.of(new Control.Seat(user, false)))
              : new Control.Members(List.of(user), List.of());
      admins
          .get(half)
          .run(it -> it.conversation(halves.get(half)).change(change, it.newSendId(), noted()));
      world.runFor(Duration.ofMinutes(1));

      Summary hers = summaryOn(porter, halves.getFirst());
      Set<UserId> others = doctor.view(halves.getLast()).orElseThrow().access().members().keySet();
      assertThat(hers.rivals())
          .as("in round %d, with %s and %s", round, hers.members().keySet(), others)
          .hasSize(
              others.size() < 2 || Collections.disjoint(hers.members().keySet(), others) ? 0 : 1);
      settle();
      assertThat(summaryOn(porter, hers.id()).head()).isEqualTo(hers.head());
    }
  }

  @Test
  void anOutsiderWhoCitesTheWardIsNoRivalOfItsRestoredPart() {
    SimulatedDevice outsider = enrol("porter");
    restore(relay.backUp());
    post(doctor, Content.of("we go on"));
    foundCitingTheWard(outsider);

    assertThat(nurse.recorder().heardOf()).hasSize(3);
    assertThat(rivalsOn(nurse, newestOn(nurse))).isEmpty();
  }

  private void seat(SimulatedDevice newcomer, ConversationId part) {
    Control addition =
        new Control.Members(List.of(), List.of(new Control.Seat(newcomer.user(), false)));
    sister.run(it -> it.conversation(part).change(addition, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private List<ConversationId> rivalsOn(SimulatedDevice device, ConversationId part) {
    return summaryOn(device, part).rivals().stream().map(Summary.Rival::id).toList();
  }

  private void writeInBothAfter(Runnable loss) {
    ConversationId byHand = loseAContinuation(_ -> {}, loss);

    post(sister, byHand, Content.of("give dose"), PATIENT);
    post(doctor, Content.of("stop dose"));
    world.runFor(Duration.ofMinutes(1));
  }

  private ConversationId splitAfter(Consumer<ConversationId> inContinuation) {
    return loseAContinuation(inContinuation, this::wipeWitnesses);
  }

  /** The doctor writes in the ward before the sister is back with what she had founded. */
  private ConversationId loseAContinuation(Consumer<ConversationId> inContinuation, Runnable loss) {
    List<Long> backup = relay.backUp();
    suspend(doctor, nurse);
    foundCitingTheWard(sister);
    ConversationId byHand =
        sister.recorder().heardOf().stream().filter(id -> !id.equals(ward)).findAny().orElseThrow();
    inContinuation.accept(byHand);
    switchOff(sister);
    loss.run();
    restore(backup);
    wake(doctor, nurse);
    post(doctor, Content.of("we go on"));
    sister.start();
    world.runFor(Duration.ofMinutes(1));
    outcomes.clear();
    return byHand;
  }

  @Test
  void anOutsiderWhoCitesTheWardStopsNothing() {
    SimulatedDevice outsider = enrol("porter");
    settle();
    foundCitingTheWard(outsider);
    restore(relay.backUp());

    post(doctor, Content.of("stop dose"));

    assertThat(wordsOn(nurse)).containsExactly("stop dose");
  }

  private void foundCitingTheWard(SimulatedDevice founder) {
    Head head = sister.view(ward).orElseThrow().head();
    NewConversation byHand =
        new NewConversation(
            "Ward 7",
            Stream.of(sister, doctor, nurse).map(it -> new Control.Seat(it.user(), true)).toList(),
            Optional.of(new Control.Predecessor(ward, head, Hash.ZERO)));
    founder.run(it -> it.found(byHand, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  @Test
  void membersAreWarnedOfRivalSuccessorsUntilAnAdminRetiresOne() {
    List<ConversationId> both = continueOnBranchesThatHaveDemotedEachOther();
    ConversationId hers = both.getFirst();
    ConversationId his = both.getLast();
    assertThat(summaryOn(nurse, hers).rivals())
        .containsExactly(new Summary.Rival(his, List.of(doctor.user())));
    assertThat(summaryOn(nurse, his).rivals())
        .containsExactly(new Summary.Rival(hers, List.of(sister.user())));

    doctor.run(it -> it.conversation(his).retire(it.newSendId(), SendWatcher.NONE));
    settle();

    assertThat(both)
        .filteredOn(id -> summaryOn(nurse, id).members().containsKey(nurse.user()))
        .as("the successors that the nurse is in")
        .containsExactly(hers);
    assertThat(summaryOn(nurse, hers).rivals()).isEmpty();
    sister.run(it -> it.conversation(hers).retire(it.newSendId(), SendWatcher.NONE));
    settle();
    assertThat(summaryOn(nurse, hers).members()).as("the last one's members").hasSize(3);
  }

  @Test
  @KnownIssue(failsAt = "the successors that the nurse is in")
  void adminsWhoseBranchesHaveDemotedEachOtherFoundOne() {
    assertThat(continueOnBranchesThatHaveDemotedEachOther())
        .as("the successors that the nurse is in")
        .hasSize(1);
  }

  @Test
  void theWarningOutlastsARestore() {
    List<ConversationId> both = continueOnBranchesThatHaveDemotedEachOther();
    restore(relay.backUp());
    both.forEach(id -> post(nurse, id, Content.of("we go on"), PATIENT));

    List<ConversationId> next =
        both.stream().map(id -> summaryOn(nurse, id).successor().orElseThrow()).toList();

    assertThat(summaryOn(nurse, next.getFirst()).rivals())
        .map(Summary.Rival::id)
        .containsExactly(next.getLast());
  }

  @Test
  void anOutsiderWhoCitesTheWardIsNoRival() {
    foundCitingTheWard(sister);
    ConversationId next =
        nurse.recorder().heardOf().stream().filter(id -> !id.equals(ward)).findAny().orElseThrow();
    SimulatedDevice outsider = enrol("porter");
    settle();
    foundCitingTheWard(outsider);

    assertThat(nurse.recorder().heardOf()).hasSize(3);
    assertThat(summaryOn(nurse, next).rivals()).isEmpty();
  }

  /** Gives the sister's successor, and then the doctor's. */
  private List<ConversationId> continueOnBranchesThatHaveDemotedEachOther() {
    Control.Predecessor cited =
        new Control.Predecessor(
            ward,
            sister.view(ward).orElseThrow().head(),
            Hash.ZERO,
            Optional.empty(),
            Control.Predecessor.Terms.SOLE);
    List<Control.Seat> plain =
        Stream.of(sister, doctor, nurse).map(it -> new Control.Seat(it.user(), false)).toList();
    NewConversation byHand = new NewConversation("Ward 7", plain, Optional.of(cited));

    List.of(sister, doctor)
        .forEach(admin -> admin.run(it -> it.found(byHand, it.newSendId(), noted())));
    settle();

    return Stream.of(sister, doctor)
        .flatMap(
            admin ->
                List.copyOf(nurse.recorder().heardOf()).stream()
                    .filter(id -> !id.equals(ward) && summaryOn(nurse, id).isAdmin(admin.user())))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoSuccessorsThatAreFoundedAtOnceTheRelayTakesOne(boolean withTheSameAdmins) {
    Control.Predecessor cited =
        new Control.Predecessor(
            ward,
            sister.view(ward).orElseThrow().head(),
            Hash.ZERO,
            Optional.empty(),
            Control.Predecessor.Terms.SOLE);
    for (SimulatedDevice admin : List.of(sister, doctor)) {
      List<Control.Seat> seats =
          List.of(
              new Control.Seat(sister.user(), true),
              new Control.Seat(doctor.user(), true),
              new Control.Seat(nurse.user(), withTheSameAdmins || admin.equals(sister)));
      NewConversation byHand = new NewConversation("Ward 7", seats, Optional.of(cited));
      admin.run(it -> it.found(byHand, it.newSendId(), noted()));
    }
    settle();

    assertThat(outcomes).hasSize(2).containsOnlyOnce(new Outcome.Refused(Refusal.CONTINUED));
    assertThat(nurse.recorder().heardOf()).hasSize(2);
  }

  private ConversationId splitWithANewcomerWhoWrites(SimulatedDevice porter) {
    settle();
    suspend(porter);
    ConversationId byHand = splitAfter(id -> seat(porter, id));
    wake(porter);
    post(porter, byHand, Content.of("bed is ready"), PATIENT);
    world.runFor(Duration.ofMinutes(1));
    return byHand;
  }
}
