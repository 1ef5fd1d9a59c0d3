package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.AlertRemarks;
import org.chainmail.client.content.AlertState.Stage;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.people.Reached;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Wakes;
import org.chainmail.frames.Protos;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;
import org.junit.jupiter.api.Test;

/** An alert that one person takes, where it meets the other features. */
class TakingAlertsTest extends AlertedWard {
  TakingAlertsTest() {
    super(1);
  }

  @Test
  void aTakeEndsTheCallForAllThoughItsSenderIsOffline() {
    Message alert = alert("K 6.4", Alert.USUAL);
    assertThat(paging.woken).containsExactlyInAnyOrder(sister.user(), doctor.user(), nurse.user());
    suspend(lab, sister);

    assertThat(take(nurse, alert).isWith(nurse.user())).isTrue();

    assertThat(calledFor(alert)).isEmpty();
    assertThat(take(doctor, alert).taker()).contains(nurse.user());
    assertThat(from(alert, doctor).owedBy(doctor.user())).isEmpty();
    paging.woken.clear();
    world.runFor(Duration.ofMinutes(20));
    assertThat(List.of(paging.woken, paging.calledAgain, paging.paged)).allMatch(List::isEmpty);
  }

  @Test
  void itCallsThoseWhoAreOnDutyNowAndMutedOrNot() {
    goOffDuty(doctor);
    this.<Done>await(nurse, (it, done) -> it.attention().setMuted(ward, true, done));
    Message alert = alert("K 6.4", Alert.USUAL);
    world.runFor(Duration.ofMinutes(4));
    assertThat(paging.woken).containsOnly(sister.user(), nurse.user());
    List<Reached> reached = await(lab, (it, result) -> it.reaching().of(alert, result));
    assertThat(reached)
        .filteredOn(it -> it.stage() == Reached.Stage.OFF_DUTY)
        .extracting(Reached::user)
        .containsExactly(doctor.user());
    world.runFor(Duration.ofMinutes(2));
    assertThat(paging.paged).containsOnly(sister.user(), nurse.user());

    comeOnDuty(doctor);
    goOffDuty(nurse);
    assertThat(calledFor(alert)).containsOnly("sister", "doctor");
  }

  @Test
  void withNobodyOnDutyItCallsThemAll() {
    List.of(sister, doctor, nurse).forEach(this::goOffDuty);

    alert("K 6.4", Alert.USUAL);

    assertThat(paging.woken).containsOnly(sister.user(), doctor.user(), nurse.user());
  }

  @Test
  void oneThatIsGivenBackCallsAndPagesTheOthersAnew() {
    Message alert = alert("K 6.4", Alert.USUAL);
    world.runFor(Duration.ofMinutes(6));
    take(nurse, alert);
    suspend(lab);
    look(doctor);
    world.runFor(Duration.ofHours(1));
    paging.woken.clear();
    paging.paged.clear();

    giveBack(nurse, alert);

    assertThat(paging.woken).containsExactlyInAnyOrder(sister.user(), doctor.user());
    assertThat(stateOn(doctor, alert).stage()).isEqualTo(Stage.CALLING);
    assertThat(paging.paged).isEmpty();
    world.runFor(Duration.ofMinutes(6));
    assertThat(paging.paged).containsExactlyInAnyOrder(sister.user(), doctor.user());
    assertThat(paging.woken).as("its sender, who must phone").contains(lab.user());
    assertThat(take(doctor, alert).taker()).contains(doctor.user());
    assertThat(calledFor(alert)).isEmpty();
  }

  @Test
  void onlyItsTakerCanGiveItBackAndFromAnyOfHerDevices() {
    SimulatedDevice tablet = enrol("nurse");
    Message alert = alert("K 6.4", Alert.USUAL);
    take(nurse, alert);

    post(doctor, AlertRemarks.givingBack(alert));
    post(doctor, AlertRemarks.takingFor(registrar.user(), alert));
    assertThat(stateOn(tablet, alert).isWith(nurse.user())).isTrue();
    assertThat(calledFor(alert)).isEmpty();

    giveBack(tablet, alert);
    giveBack(nurse, alert);
    assertThat(calledFor(alert)).containsOnly("sister", "doctor");
  }

  @Test
  void anAcknowledgementSparesOnlyItsAuthorAndTakesNothing() {
    Message alert = alert("K 6.4", Alert.USUAL);

    acknowledge(nurse, alert);

    assertThat(stateOn(lab, alert).stage()).isEqualTo(Stage.CALLING);
    assertThat(calledFor(alert)).containsOnly("sister", "doctor");
  }

  @Test
  void aTakeThatWaitedOutAnOutageIsNotSent() {
    Message alert = alert("K 6.4", Alert.USUAL);
    suspend(nurse);
    nurse.run(it -> it.alerts().offerToTake(alert, noted()));
    world.runFor(Duration.ofSeconds(70));
    assertThat(stateOn(nurse, alert).taker()).isEmpty();

    wake(nurse);

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
    assertThat(calledFor(alert)).containsOnly("sister", "doctor", "nurse");
  }

  @Test
  void itGoesOnToTheRoleWhoseAnswerEndsTheWardsCall() {
    Patient patient = new Patient("Ada Okafor", "H123");
    Message alert = say(Content.of("K 6.4").about(patient).asAlert(withRole));
    assertThat(toTheRole()).isEmpty();

    world.runFor(PATIENCE);

    Message copy = toTheRole().getFirst();
    assertThat(words(copy)).contains("Ward 7").startsWith("K 6.4");
    assertThat(copy.content().flatMap(Content::patient)).contains(patient);
    assertThat(calledFor(copy)).containsOnly("registrar");
    assertThat(calledFor(alert)).containsOnly("sister", "doctor", "nurse");

    acknowledge(registrar, copy);

    assertThat(stateOn(nurse, alert).taker()).contains(registrar.user());
    assertThat(calledFor(alert)).isEmpty();
    assertThat(toTheRole())
        .hasSize(2)
        .last()
        .matches(it -> words(it).matches("(?i).*registrar.* has this alert."));
    assertThat(told).containsExactly(Stage.CALLING, Stage.PASSED_ON, Stage.TAKEN);
  }

  @Test
  void whoeverIsOnCallIsToldOnceItIsGivenBackForThem() {
    Message alert = alert("K 6.4", withRole);
    world.runFor(PATIENCE);
    acknowledge(registrar, toTheRole().getFirst());

    giveBack(lab, alert);
    take(nurse, alert);
    world.runFor(PATIENCE);

    assertThat(stateOn(lab, alert).taker()).contains(nurse.user());
    assertThat(toTheRole()).hasSize(3);
    Message last = toTheRole().getLast();
    assertThat(words(last)).containsIgnoringCase("registrar").contains("no longer has this alert");
    assertThat(last.content().orElseThrow().mentioned()).containsExactly(registrar.user());
  }

  @Test
  void aTakeInTheWardEndsTheCallOnTheRole() {
    Message alert = alert("K 6.4", withRole);
    world.runFor(PATIENCE);
    Message copy = toTheRole().getFirst();

    take(nurse, alert);

    assertThat(calledFor(copy)).isEmpty();
    assertThat(words(toTheRole().getLast()))
        .containsIgnoringCase("nurse")
        .endsWith("has this alert.");
  }

  @Test
  void whoeverIsOnCallLosesToAnEarlierTakeAndIsTold() {
    Message alert = alert("K 6.4", withRole);
    world.runFor(PATIENCE);
    suspend(lab);
    acknowledge(registrar, toTheRole().getFirst());
    take(nurse, alert);

    wake(lab);

    assertThat(stateOn(lab, alert).taker()).contains(nurse.user());
    Message result = toTheRole().getLast();
    assertThat(words(result)).containsIgnoringCase("nurse");
    assertThat(result.content().orElseThrow().mentioned()).containsExactly(registrar.user());
  }

  @Test
  void inTheEndItsSenderIsToldToPhoneEvenInAnOutage() {
    alert("K 6.4", withRole);
    relay.nodes().forEach(node -> node.machine().kill());

    world.runFor(PATIENCE.multipliedBy(2));

    assertThat(told).containsExactly(Stage.CALLING, Stage.PHONE);
    assertThat(paging.woken).contains(registrar.user(), lab.user());
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));
    assertThat(toTheRole()).hasSize(1);
  }

  @Test
  void withItsSenderOfflineTheRoleIsWokenAndToldWhomToPhone() {
    Message alert = alert("K 6.4", withRole);
    suspend(lab);

    world.runFor(PATIENCE.plusSeconds(30));

    assertThat(paging.woken).contains(registrar.user()).doesNotContain(consultant.user());
    look(registrar);
    settle();
    assertThat(now(registrar, DeviceCore::notices))
        .singleElement()
        .matches(it -> it.text().matches("(?i)Nobody has taken an alert.*Phone .*lab.*"));
    world.runFor(Duration.ofMinutes(5));
    assertThat(calledFor(alert)).containsOnly("sister", "doctor", "nurse", "consultant");
    take(nurse, alert);
    assertThat(calledFor(alert)).isEmpty();
  }

  @Test
  void theRoleGetsOneCopyThroughARestartAndFromTwoDevices() {
    SimulatedDevice second = enrol("lab");
    Message alert = alert("K 6.4", withRole);
    lab.machine().kill();
    lab.start();
    world.runFor(PATIENCE.plusSeconds(40));
    assertThat(toTheRole()).hasSize(1);
    switchOff(lab);

    acknowledge(registrar, toTheRole().getFirst());

    assertThat(stateOn(second, alert).taker()).contains(registrar.user());
  }

  @Test
  void aRoleThatCannotBeCalledIsNotWaitedFor() {
    Message alert = alert("K 6.4", Alert.USUAL.after(PATIENCE).then("Nobody at all"));

    world.runFor(PATIENCE);

    assertThat(told.getLast()).isEqualTo(Stage.PHONE);
    assertThat(stateOn(nurse, alert).roleFailed()).isTrue();
  }

  @Test
  void aCorrectionIsTakenAfreshAndTheFirstTakerMustAnswerIt() {
    Message first = alert("K 6.4", Alert.USUAL);
    take(nurse, first);
    goOffDuty(nurse);
    goOffDuty(sister);
    paging.woken.clear();

    Message second = say(Content.of("K 4.6").correcting(first));

    assertThat(paging.woken).containsOnly(doctor.user(), nurse.user());
    assertThat(take(sister, first).stage()).isEqualTo(Stage.REPLACED);
    suspend(lab);
    take(doctor, second);
    assertThat(calledFor(second)).containsOnly("nurse");
    assertThat(from(second, nurse).owedBy(nurse.user())).hasSize(1);
    acknowledge(nurse, second);
    assertThat(calledFor(second)).isEmpty();
  }

  @Test
  void aCorrectionStartsNoNewPatienceAndReachesTheRolesCopy() {
    Message first = alert("K 6.4", withRole);
    world.runFor(Duration.ofSeconds(80));
    Message second = say(Content.of("K 6.5").correcting(first));
    world.runFor(Duration.ofSeconds(25));
    assertThat(stateOn(nurse, second).stage()).isEqualTo(Stage.PASSED_ON);
    assertThat(calledFor(first)).isEmpty();

    Message third = say(Content.of("K 6.6").correcting(second));

    List<Message> copies = toTheRole();
    assertThat(copies).hasSize(2);
    assertThat(
            from(copies.getFirst(), registrar)
                .successorOf(copies.getFirst())
                .map(RestorableWard::words)
                .orElseThrow())
        .startsWith("K 6.6");
    acknowledge(registrar, copies.getLast());
    assertThat(stateOn(nurse, third).taker()).contains(registrar.user());
  }

  @Test
  void aWithdrawalCallsOnlyItsTakerAndReachesTheRolesCopy() {
    Message alert = alert("K 6.4", withRole);
    world.runFor(PATIENCE);
    take(nurse, alert);
    paging.woken.clear();

    Message withdrawal = say(Content.withdrawing(alert));

    assertThat(paging.woken).contains(nurse.user()).doesNotContain(sister.user(), doctor.user());
    assertThat(calledFor(withdrawal)).containsOnly("nurse");
    Message copy = toTheRole().getFirst();
    assertThat(from(copy, registrar).withdrawalOf(copy)).isPresent();
    acknowledge(nurse, withdrawal);
    assertThat(calledFor(withdrawal)).isEmpty();
  }

  @Test
  void itsSenderCanEndItAndNobodyThenHasIt() {
    Message alert = alert("K 6.4", withRole);
    lab.run(it -> it.conversation(ward).callOff(alert, SendWatcher.NONE));
    settle();

    assertThat(take(nurse, alert).stage()).isEqualTo(Stage.CALLED_OFF);
    world.runFor(PATIENCE.multipliedBy(3));
    assertThat(calledFor(alert)).isEmpty();
    assertThat(toTheRole()).isEmpty();
  }

  @Test
  void aNewcomerIsCalledAndCanTakeItAndALeaverIsSpared() {
    SimulatedDevice locum = enrol("locum");
    Message alert = alert("K 6.4", Alert.USUAL);
    suspend(lab);
    change(sister, new Control.Members(List.of(doctor.user()), List.of()));
    add(locum);
    assertThat(calledFor(alert)).containsOnly("sister", "nurse", "locum");

    take(locum, alert);

    assertThat(calledFor(alert)).isEmpty();
  }

  @Test
  void itIsTakenAndGivenBackAcrossARestore() {
    Message alert = alert("K 6.4", withRole);
    take(nurse, alert);
    restoreAndGoOn();
    assertThat(take(doctor, alert).taker()).contains(nurse.user());

    giveBack(nurse, alert);
    assertThat(calledFor(alert)).containsOnly("sister", "doctor");
    world.runFor(PATIENCE);
    acknowledge(registrar, toTheRole().getFirst());

    assertThat(stateOn(sister, alert).taker()).contains(registrar.user());
    assertThat(calledFor(alert)).isEmpty();
  }

  @Test
  void aTakeThatTheRelayLostStillStandsAfterTheRestore() {
    Message alert = alert("K 6.4", Alert.USUAL);
    List<Long> backup = relay.backUp();
    take(nurse, alert);

    restore(backup);
    post(sister, Content.of("we go on"));

    assertThat(take(doctor, alert).taker()).contains(nurse.user());
    assertThat(calledFor(alert)).isEmpty();
  }

  @Test
  void anAuthorityThatLostItsCallsHearsOnlyOfThoseStillOpen() {
    Message taken = alert("K 6.4", Alert.USUAL);
    Message open = alert("Na 119", Alert.USUAL);
    take(nurse, taken);
    suspend(lab);

    paging.loseOpenCalls();
    world.runFor(Duration.ofMinutes(2));

    assertThat(calledFor(taken)).isEmpty();
    assertThat(calledFor(open)).containsOnly("sister", "doctor", "nurse");
  }

  @Test
  void oneWhoseSenderNeverHadItsReceiptCallsThoseOnDutyUntilItIsTaken() throws IOException {
    goOffDuty(doctor);
    Message alert = alert("K 6.4", Alert.USUAL);
    Hash send = Wakes.namesOf(alert).getLast();
    List<UserId> all = List.of(sister.user(), doctor.user(), nurse.user());
    suspend(lab);
    paging.loseOpenCalls();
    paging.woken.clear();
    paging.callUnsettledAlert(lab.user(), send, all);
    assertThat(paging.woken).containsExactly(sister.user(), nurse.user());

    take(nurse, alert);
    assertThat(paging.calling(sister.user())).isEmpty();

    paging.callUnsettledAlert(lab.user(), send, all);
    assertThat(paging.calling(sister.user())).as("once a taker has come first").isEmpty();
  }

  @Test
  void aStrangerCannotEndItsCall() throws IOException {
    Message alert = alert("K 6.4", Alert.USUAL);
    Summons.Builder over =
        Summons.newBuilder()
            .setMessage(Protos.bytes(alert.hash()))
            .setConversation(Protos.bytes(ward))
            .setCaller("lab")
            .setReporter("registrar")
            .setAsOf(1000)
            .setAlert(Summons.Alert.newBuilder().addSpared("registrar"));
    Wake lie = Wake.newBuilder().addSummonses(over).build();

    paging.wake(registrar.user(), lie);
    assertThat(calledFor(alert)).containsOnly("sister", "doctor", "nurse");

    paging.loseOpenCalls();
    paging.wake(registrar.user(), lie);
    world.runFor(Duration.ofMinutes(1));
    assertThat(calledFor(alert)).containsOnly("sister", "doctor", "nurse");
  }

  @Test
  void itIsRefusedWhileDevicesOfTheLastReleaseMayBeInTheWard() {
    RestorableWard old = new RestorableWard(1, Level.THREE);

    old.post(old.sister, Content.of("K 6.4").asAlert(Alert.USUAL));

    assertThat(old.outcomes).containsExactly(new Outcome.Refused(Refusal.LEVEL_TOO_LOW));
  }
}
