package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The doctor is the only admin, and stays the one who decides, or her heir does. */
class RulingAfterRestoreTest extends DisasterWard {
  @BeforeEach
  void demoteTheOthers() {
    List<Control.Seat> plain =
        List.of(new Control.Seat(sister.user(), false), new Control.Seat(nurse.user(), false));
    change(doctor, new Control.Members(List.of(), plain));
  }

  @Test
  void anHeirErasesTheOldPart() {
    send(doctor, "past its time");
    long index = held(doctor, "past its time").index();
    restore(relay.backUp());
    send(sister, "we go on");
    leave(doctor);
    Summary next = summaryOn(sister, newestOn(sister));
    SimulatedDevice heir = next.isAdmin(sister.user()) ? sister : nurse;
    assertThat(next.isAdmin(heir.user())).isTrue();

    assertThat(outcomeOf(heir, new Control.Erase(index + 1))).isInstanceOf(Outcome.Saved.class);

    SimulatedDevice tablet = enrol("nurse");
    settle();
    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .as("what a new device is served")
        .containsExactly(Message.Legibility.ERASED);
  }

  @ParameterizedTest(name = "after an admin who was added since too: {0}")
  @ValueSource(booleans = {false, true})
  void soDoesAnHeirWhoWasAddedAfterTheRestore(boolean afterAnother) {
    send(doctor, "past its time");
    long index = held(doctor, "past its time").index();
    restore(relay.backUp());
    SimulatedDevice agency = enrol("agency");
    SimulatedDevice locum = enrol("locum");
    outcomeOf(
        doctor,
        new Control.Members(
            List.of(sister.user(), nurse.user()),
            List.of(
                new Control.Seat(agency.user(), false),
                new Control.Seat(locum.user(), afterAnother))));
    leave(doctor);
    leave(locum);

    assertThat(outcomeOf(agency, new Control.Erase(index + 1))).isInstanceOf(Outcome.Saved.class);

    assertThat(messagesOn(enrolledAndSettled("agency")))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.ERASED);
  }

  @Test
  void theHeirIsStillWhoeverHasServedLongest() {
    outcomeOf(doctor, seating(enrol("agency")));
    restoreAndGoOn();

    leave(doctor);

    assertThat(summaryOn(nurse, newestOn(nurse)).isAdmin(nurse.user())).as("who inherits").isTrue();
  }

  @ParameterizedTest(name = "and removed once more, in an entry that stays lost: {0}")
  @ValueSource(booleans = {false, true})
  void someoneWhoWasRemovedAndAddedAgainComesBackWithThatEntry(boolean removedAgain) {
    Control removal = new Control.Members(List.of(nurse.user()), List.of());
    SimulatedDevice tablet = enrolledAndSettled("doctor");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, removal);
    change(doctor, seating(nurse));
    switchOff(doctor);
    if (removedAgain) {
      change(tablet, removal);
    }
    switchOff(tablet);
    restore(backup);
    wake(sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));
    ConversationId next = newestOn(sister);
    assertThat(summaryOn(sister, next).members()).doesNotContainKey(nurse.user());

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(sister.view(next).orElseThrow().roster().steps())
        .filteredOn(step -> step.admitted().contains(nurse.user()))
        .hasSize(removedAgain ? 0 : 1);
    assertThat(summaryOn(sister, next).members().containsKey(nurse.user()))
        .isNotEqualTo(removedAgain);
  }

  @ParameterizedTest(name = "by adding someone: {0}")
  @ValueSource(booleans = {true, false})
  void aRepeatedChangeThatMakesAWardOfAChatKeepsSomeoneWhoHadReturned(boolean byAdding) {
    ConversationId chat = await(doctor, (it, id) -> it.chatWith(nurse.user(), id));
    leave(nurse);
    SimulatedDevice back = enrolledAndSettled("nurse");
    post(doctor, chat, Content.of("welcome back"), PATIENT);
    List<Long> backup = relay.backUp();
    suspend(back);
    doctor.run(
        it -> {
          if (byAdding) {
            it.conversation(chat).change(seating(sister), it.newSendId(), SendWatcher.NONE);
          } else {
            it.conversation(chat).rename("Bed 4", it.newSendId(), SendWatcher.NONE);
          }
        });
    settle();
    switchOff(doctor, sister);
    restore(backup);
    wake(back);
    post(back, chat, Content.of("we go on"), PATIENT);
    world.runFor(Duration.ofMinutes(1));

    doctor.start();
    world.runFor(Duration.ofMinutes(1));
    post(doctor, chat, Content.of("stop dose"), PATIENT);

    Summary next = summaryOn(doctor, summaryOn(doctor, chat).successor().orElseThrow());
    assertThat(next.partner()).isEmpty();
    assertThat(next.members()).containsKey(back.user());
  }

  @Test
  void someoneWhoWasDemotedAndPromotedAgainEndsAsAnAdmin() {
    Control promotion =
        new Control.Members(List.of(), List.of(new Control.Seat(sister.user(), true)));
    change(doctor, promotion);
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    doctor.run(
        it ->
            it.conversation(ward)
                .changeRights(
                    List.of(new Control.Seat(sister.user(), false)), it.newSendId(), noted()));
    settle();
    change(doctor, promotion);
    switchOff(doctor);
    restore(backup);
    wake(sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(sister, ward).isAdmin(sister.user())).isTrue();
    assertThat(summaryOn(sister, newestOn(sister)).isAdmin(sister.user()))
        .as("the rights that were saved last")
        .isTrue();
  }

  private static Control seating(SimulatedDevice device) {
    return new Control.Members(List.of(), List.of(new Control.Seat(device.user(), false)));
  }

  private void leave(SimulatedDevice leaver) {
    leaver.machine().kill();
    leaver.revoke();
    site.authority().recordDeparture(leaver.user());
    world.runFor(Duration.ofMinutes(2));
  }

  @Test
  void noDeviceErasesItsCopyForAnOrderThatTurnsUpAfterItsAuthorWasPutOut() {
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(sister.user(), true))));
    send(sister, "evidence");
    long index = held(sister, "evidence").index();
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    change(doctor, new Control.Erase(index + 1));
    switchOff(doctor);
    restore(backup);
    site.witnesses().forEach(SimulatedWitness::start);
    wake(sister, nurse);
    assertThat(outcomeOf(sister, new Control.Members(List.of(doctor.user()), List.of())))
        .isInstanceOf(Outcome.Saved.class);

    doctor.start();
    settle();
    assertThat(nurse.view(ward).orElseThrow().access().erasedBefore()).isEqualTo(index + 1);
    passDays(1);
    passDays(16);

    assertThat(wordsOn(nurse)).containsExactly("evidence");
  }

  enum Spoiling {
    HERSELF_ALONE,
    HERSELF_AS_THE_ADMIN,
    AN_ENTRY_THAT_NEVER_WAS
  }

  @ParameterizedTest
  @EnumSource
  void aMemberCannotSpoilTheSuccessor(Spoiling how) {
    send(doctor, "give dose");
    outcomes.clear();
    restore(relay.backUp());
    Summary old = summaryOn(nurse, ward);
    // In the true order of service, or that alone would give the founding away.
    List<Control.Seat> seats =
        List.of(new Control.Seat(doctor.user(), false), new Control.Seat(nurse.user(), true));
    Head cited = how == Spoiling.AN_ENTRY_THAT_NEVER_WAS ? new Head(999, Hash.ZERO) : old.head();
    NewConversation hers =
        new NewConversation(
            "Ward 7",
            how == Spoiling.HERSELF_ALONE ? seats.subList(1, 2) : seats,
            Optional.of(
                new Control.Predecessor(
                    ward, cited, Hash.ZERO, old.restore(), Control.Predecessor.Terms.NONE, true)));
    nurse.run(it -> it.found(hers, it.newSendId(), SendWatcher.NONE));
    settle();

    send(doctor, "stop dose");
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).as("the admin's send").singleElement().isInstanceOf(Outcome.Saved.class);
    send(sister, "stopped");
    assertThat(wordsOn(enrolledAndSettled("sister")))
        .containsExactly("give dose", "stop dose", "stopped");
  }

  @Test
  void aFounderCannotPutHerselfAheadOfThoseWhoHaveServedLonger() {
    assertThatAFounderWhoListsHerselfFirstIsNoHeir(true);
  }

  @Test
  void norByLeavingTheOrderOut() {
    assertThatAFounderWhoListsHerselfFirstIsNoHeir(false);
  }

  private void assertThatAFounderWhoListsHerselfFirstIsNoHeir(boolean bySeniority) {
    SimulatedDevice agency = enrol("agency");
    outcomeOf(doctor, seating(agency));
    restore(relay.backUp());
    Summary old = summaryOn(agency, ward);
    List<Control.Seat> seats =
        Stream.of(agency, doctor, nurse, sister)
            .map(it -> new Control.Seat(it.user(), it.equals(doctor)))
            .toList();
    Control.Predecessor cited =
        new Control.Predecessor(
            ward,
            old.head(),
            Hash.ZERO,
            old.restore(),
            Control.Predecessor.Terms.NONE,
            bySeniority);
    NewConversation hers = new NewConversation("Ward 7", seats, Optional.of(cited));
    agency.run(it -> it.found(hers, it.newSendId(), SendWatcher.NONE));
    settle();
    send(doctor, "stop dose");
    world.runFor(Duration.ofMinutes(1));

    leave(doctor);

    assertThat(summaryOn(nurse, newestOn(nurse)).isAdmin(nurse.user())).as("who inherits").isTrue();
  }

  @Test
  void anAdminWhomASoundSuccessorLeavesOutFoundsNoOther() {
    SimulatedDevice agency = enrol("agency");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), true))));
    switchOff(agency, doctor);
    restore(backup);
    wake(sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));
    agency.start();
    settle();
    outcomes.clear();

    send(agency, "stop dose");
    world.runFor(Duration.ofMinutes(2));

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.NOT_A_MEMBER));
  }

  private SimulatedDevice enrolledAndSettled(String user) {
    SimulatedDevice device = enrol(user);
    settle();
    return device;
  }
}
