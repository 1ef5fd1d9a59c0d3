package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.heads.Kept;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A legal hold outlasts a restore, and can be placed after one. */
class HoldsAfterRestoreTest extends DisasterWard {
  private static final Outcome ON_HOLD = new Outcome.Refused(Refusal.ON_HOLD);

  private final SimulatedDevice keeper = enrol("keeper");

  @BeforeEach
  void seatTheKeeper() {
    site.authority().nameKeeper(Optional.of(keeper.user()));
    settle();
    post(doctor, Content.of("evidence"));
    outcomes.clear();
  }

  @Test
  void theKeeperHoldsAWardInWhichNobodyHasWrittenSince() {
    restore(relay.backUp());
    suspend(sister, doctor, nurse);

    assertThat(outcomeOf(keeper, new Control.Hold(true))).isInstanceOf(Outcome.Saved.class);

    wake(sister, doctor, nurse);
    assertThat(outcomeOf(sister, new Control.Erase(3))).isEqualTo(ON_HOLD);
    post(nurse, Content.of("we go on"));
    assertThat(wordsOn(doctor)).containsExactly("evidence", "we go on");
  }

  @Test
  void aHoldThatWasLiftedStaysLiftedThroughASecondRestore() {
    long index = held(doctor, "evidence").index();
    outcomeOf(keeper, new Control.Hold(true));
    restoreAndGoOn();
    assertThat(outcomeOf(keeper, new Control.Hold(false))).isInstanceOf(Outcome.Saved.class);
    restoreAndGoOn();

    assertErasable(index);
  }

  @ParameterizedTest(name = "the old shard loses the hold in a second restore: {0}")
  @ValueSource(booleans = {false, true})
  void anAdminCannotEraseTheOldPartFromASuccessorOfHerOwn(boolean restoredAgain) {
    assertThatHerOwnSuccessorErasesNothing(restoredAgain ? this::restoreEveryPart : _ -> {});
  }

  @Test
  @KnownIssue(failsAt = "what is served under the hold")
  void norWhileTheKeeperIsOfflineAfterASecondRestore() {
    assertThatHerOwnSuccessorErasesNothing(
        backup -> {
          switchOff(keeper);
          restoreEveryPart(backup);
        });
  }

  private void assertThatHerOwnSuccessorErasesNothing(
      Consumer<List<Long>> withBackupFromBeforeHold) {
    long index = held(doctor, "evidence").index();
    restore(relay.backUp());
    send(sister, "we go on");
    List<Long> backup = relay.backUp();
    assertThat(outcomeOf(keeper, new Control.Hold(true))).isInstanceOf(Outcome.Saved.class);
    withBackupFromBeforeHold.accept(backup);
    Summary old = summaryOn(doctor, ward);
    NewConversation hers =
        new NewConversation(
            "Ward 7",
            List.of(new Control.Seat(doctor.user(), true), new Control.Seat(nurse.user(), false)),
            Optional.of(
                new Control.Predecessor(
                    ward,
                    old.head(),
                    Hash.ZERO,
                    old.restore(),
                    Control.Predecessor.Terms.REPLACING,
                    true)));
    Set<ConversationId> before = Set.copyOf(doctor.recorder().heardOf());
    doctor.run(it -> it.found(hers, it.newSendId(), noted()));
    settle();
    Control order = new Control.EraseEarlier(ward, index + 1);
    for (ConversationId id : Set.copyOf(doctor.recorder().heardOf())) {
      if (!before.contains(id)) {
        doctor.run(it -> it.conversation(id).change(order, it.newSendId(), noted()));
      }
    }
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).hasSize(3).hasOnlyElementsOfType(Outcome.Saved.class);

    SimulatedDevice tablet = enrol("nurse");
    settle();

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .as("what is served under the hold")
        .containsExactly(Message.Legibility.READABLE);
  }

  @Test
  void aHoldThatCameAndWentSinceTheRestoreBarsNoOrderInALaterPart() {
    long index = held(doctor, "evidence").index();
    restoreAndGoOn();
    outcomeOf(keeper, new Control.Hold(true));
    outcomeOf(keeper, new Control.Hold(false));
    switchOff(keeper);
    restoreAndGoOn();

    assertErasable(index);
  }

  @Test
  void theOldPartIsCalledHeldWhileTheWardIs() {
    outcomeOf(keeper, new Control.Hold(true));
    restoreAndGoOn();
    assertThat(summaryOn(keeper, ward).charter().held()).isTrue();

    outcomeOf(keeper, new Control.Hold(false));
    assertThat(summaryOn(keeper, ward).charter().held()).as("once it is lifted").isFalse();

    outcomeOf(keeper, new Control.Hold(true));
    assertThat(summaryOn(keeper, ward).charter().held()).isTrue();
  }

  @Test
  void aKeeperWhoFoundedTheSuccessorIsStillReplaced() {
    restore(relay.backUp());
    outcomeOf(keeper, new Control.Hold(true));

    site.authority().nameKeeper(Optional.of(enrol("auditor").user()));
    settle();
    post(nurse, Content.of("we go on"));

    assertThat(summaryOn(nurse, newestOn(nurse)).members())
        .containsKey(new UserId("auditor"))
        .doesNotContainKey(keeper.user());
  }

  @ParameterizedTest(name = "the backup has the hold: {0}")
  @ValueSource(booleans = {false, true})
  void aLiftingThatOnlyTheWitnessHasStands(boolean isBackedUp) {
    long index = held(doctor, "evidence").index();

    loseALifting(isBackedUp, () -> {});

    assertThat(summaryOn(nurse, newestOn(nurse)).charter().held()).isFalse();
    assertErasable(index);
  }

  @Test
  void butNotOverALaterHold() {
    loseALifting(true, () -> outcomeOf(keeper, new Control.Hold(true)));

    assertThat(outcomeOf(sister, new Control.Erase(3))).isEqualTo(ON_HOLD);
  }

  @Test
  @KnownIssue(failsAt = "whether the ward is held")
  void aLiftingThatTheWitnessesLostTooStandsOnceItIsBack() {
    loseALifting(
        true,
        () -> {
          switchOff(keeper);
          wipeWitnesses();
        });

    keeper.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(nurse, newestOn(nurse)).charter().held())
        .as("whether the ward is held")
        .isFalse();
  }

  private void loseALifting(boolean isHoldBackedUp, Runnable afterwards) {
    List<Long> unheld = relay.backUp();
    suspend(sister, doctor, nurse);
    outcomeOf(keeper, new Control.Hold(true));
    List<Long> backup = isHoldBackedUp ? relay.backUp() : unheld;
    outcomeOf(keeper, new Control.Hold(false));
    afterwards.run();
    switchOff(keeper);
    restore(backup);
    wake(sister, doctor, nurse);
    post(sister, Content.of("we go on"));
    world.runFor(Duration.ofMinutes(1));
    assertThat(newestOn(nurse)).isNotEqualTo(ward);
  }

  @Test
  void aHoldThatOnlyTheWitnessHasForbidsErasure() {
    List<Long> backup = relay.backUp();
    suspend(sister, doctor, nurse);
    outcomeOf(keeper, new Control.Hold(true));
    keeper.machine().kill();
    restore(backup);
    wake(sister, doctor, nurse);

    assertThat(outcomeOf(sister, new Control.Erase(3))).isEqualTo(ON_HOLD);
    assertThat(summaryOn(nurse, newestOn(nurse)).charter().held()).isTrue();
  }

  @ParameterizedTest(name = "it was lifted again: {0}")
  @ValueSource(booleans = {false, true})
  void nobodyStaysBehindForAHoldThatTheWitnessHas(boolean lifted) {
    List<Long> backup = relay.backUp();
    suspend(sister, doctor, nurse);
    outcomeOf(keeper, new Control.Hold(true));
    if (lifted) {
      outcomeOf(keeper, new Control.Hold(false));
    }
    switchOff(keeper);
    restore(backup);
    wake(sister, doctor, nurse);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(nurse, ward).status().missing()).isEmpty();
    assertThat(summaryOn(nurse, newestOn(nurse)).charter().held()).isEqualTo(!lifted);
  }

  @Test
  void membersGiveAHoldToAWitnessThatHasLostItsDisk() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    outcomeOf(keeper, new Control.Hold(true));
    keeper.machine().kill();
    for (SimulatedWitness witness : site.witnesses()) {
      witness.machine().kill();
      witness.machine().disk().wipe();
      witness.start();
    }
    world.runFor(Duration.ofMinutes(1));
    doctor.machine().kill();
    restore(backup);
    wake(sister, nurse);

    assertThat(outcomeOf(sister, new Control.Erase(3))).isEqualTo(ON_HOLD);
  }

  @Test
  void theyDoSoThoughADeviceThatJoinedAfterTheHoldReportsFirst() {
    outcomeOf(keeper, new Control.Hold(true));
    switchOff(keeper, doctor, nurse);
    fill();
    SimulatedDevice joiner = enrol("sister");
    settle();
    assertThat(joiner.view(ward).orElseThrow().origin().oldest()).isPositive();
    suspend(sister);
    wipeWitnesses();
    world.runFor(Duration.ofMinutes(1));

    wake(sister);
    world.runFor(Duration.ofMinutes(1));

    Optional<Kept> kept = await(sister, (it, done) -> it.heads().kept(ward, 0, done::accept));
    assertThat(kept.orElseThrow().holdIndex()).as("the hold at the witness").isPositive();
  }

  @Test
  void aDeviceErasesNoCopyWhileTheWitnessCannotSayThatThereIsNoHold() {
    outcomeOf(sister, new Control.Erase(3));
    passDays(1);
    site.witnesses().forEach(witness -> witness.machine().kill());

    passDays(16);
    assertThat(wordsOn(nurse)).containsExactly("evidence");

    site.witnesses().forEach(SimulatedWitness::start);
    settle();
    passDays(1);
    assertThat(wordsOn(nurse)).doesNotContain("evidence");
  }

  @Test
  void aNewKeeperIsSeatedInAWardInWhichNobodyHasWrittenSince() {
    restore(relay.backUp());
    SimulatedDevice auditor = enrol("auditor");

    site.authority().nameKeeper(Optional.of(auditor.user()));
    world.runFor(Duration.ofMinutes(3));

    Summary newest = summaryOn(nurse, newestOn(nurse));
    assertThat(newest.members()).containsKey(auditor.user()).doesNotContainKey(keeper.user());
    assertThat(summaryOn(auditor, newest.id()).title()).isEqualTo("Ward 7");
  }

  private void assertErasable(long index) {
    assertThat(outcomeOf(sister, new Control.Erase(index + 1))).isInstanceOf(Outcome.Saved.class);

    SimulatedDevice tablet = enrol("nurse");
    settle();
    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.ERASED);
  }
}
