package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that cannot read a title neither loses it, nor mistakes a ward and a chat. */
class TitleAfterRestoreTest extends DisasterWard {
  @ParameterizedTest(name = "restored again before the key is back: {0}")
  @ValueSource(booleans = {false, true})
  void theTitleOutlastsAFounderWhoLacksItsKey(boolean twice) {
    goOnWithoutTheKeyToTheNewTitle();
    if (twice) {
      restore(relay.backUp());
      send(sister, "and on");
      world.runFor(Duration.ofMinutes(1));
    }
    assertThat(summaryOn(sister, newestOn(sister)))
        .satisfies(next -> assertThat(next.title()).isEmpty())
        .satisfies(next -> assertThat(next.partner()).as("whose chat it is").isEmpty());

    doctor.start();
    world.runFor(Duration.ofMinutes(2));
    SimulatedDevice agency = enrol("agency");
    outcomeOf(
        sister, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));

    SimulatedDevice tablet = enrol("doctor");
    world.runFor(Duration.ofMinutes(1));

    for (SimulatedDevice device : List.of(sister, doctor, agency, tablet)) {
      assertThat(summaryOn(device, newestOn(sister)).title())
          .as("on %s", device.user())
          .isEqualTo("Ward 8");
    }
  }

  @Test
  void anAdminCanGiveAnotherIfTheKeyIsGone() {
    goOnWithoutTheKeyToTheNewTitle();

    rename(sister, "Ward 9");
    doctor.start();
    world.runFor(Duration.ofMinutes(2));

    assertThat(summaryOn(doctor, newestOn(doctor)).title()).isEqualTo("Ward 9");
  }

  @ParameterizedTest(name = "restored again before it is back: {0}")
  @ValueSource(booleans = {false, true})
  void aRenameThatTheFounderHadNotSeenIsMadeAgain(boolean twice) {
    goOnWithoutTheRename();
    if (twice) {
      restore(relay.backUp());
      send(sister, "and on");
    }

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(sister, newestOn(sister)).title()).isEqualTo("Ward 8");
  }

  @Test
  void anAdminDoesNotKnowOfAPatientWhoseTagHerDeviceRepeated() {
    List<Long> backup = relay.backUp();
    suspend(sister);
    Optional<Patient> zed = Optional.of(new Patient("Zed", "9"));
    doctor.run(it -> it.conversation(ward).tag(zed, it.newSendId(), SendWatcher.NONE));
    settle();
    switchOff(doctor);
    suspend(nurse);
    restore(backup);
    wake(sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));
    wake(nurse);
    world.runFor(Duration.ofMinutes(1));
    ConversationId next = newestOn(sister);
    assertThat(summaryOn(sister, next).title()).contains("Zed");

    post(sister, next, Content.of("40 units"), PATIENT.withSeen(0));

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
    Optional<String> known =
        now(sister, it -> it.conversation(next).history().titleKnownFrom(Map.of(), Map.of()));
    assertThat(known).isEmpty();
  }

  @Test
  void norOfOneWhomHerRenameKept() {
    Optional<Patient> ann = Optional.of(new Patient("Ann", "1"));
    sister.run(it -> it.conversation(ward).tag(ann, it.newSendId(), SendWatcher.NONE));
    settle();
    long seen = sister.view(ward).orElseThrow().head().index();
    Optional<Patient> zed = Optional.of(new Patient("Zed", "9"));
    doctor.run(it -> it.conversation(ward).tag(zed, it.newSendId(), SendWatcher.NONE));
    settle();
    sister.run(it -> it.conversation(ward).rename("Bay 4", it.newSendId(), SendWatcher.NONE));
    settle();
    assertThat(summaryOn(sister, ward).title()).contains("Bay 4", "Zed");

    post(sister, ward, Content.of("40 units"), PATIENT.withSeen(seen));

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
    Optional<String> known =
        now(sister, it -> it.conversation(ward).history().titleKnownFrom(Map.of(), Map.of()));
    assertThat(known.flatMap(Patient::inTitle)).isEqualTo(ann);
  }

  @Test
  void itDoesNotUndoALaterOne() {
    goOnWithoutTheRename();
    rename(sister, "Ward 9");

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(doctor, newestOn(doctor)).title()).isEqualTo("Ward 9");
  }

  @Test
  void norIsItMadeAgainForAnAdminWhoHasBeenPutOut() {
    goOnWithoutTheRename();
    change(sister, new Control.Members(List.of(doctor.user()), List.of()));

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(sister, ward).title()).isEqualTo("Ward 8");
    assertThat(summaryOn(sister, newestOn(sister)).title()).isEqualTo("Ward 7");
  }

  @Test
  void itReachesADeviceThatHadTakenOverTheTitleBeforeIt() {
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(sister.user(), false))));
    SimulatedDevice tablet = enrol("doctor");
    settle();
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    rename(doctor, "Ward 8");
    switchOff(doctor, tablet);
    SimulatedDevice courier = enrol("sister");
    settle();
    suspend(courier);
    doctor.start();
    rename(doctor, "Ward 9");
    switchOff(doctor);
    restore(backup);
    wake(courier, sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));
    tablet.start();
    world.runFor(Duration.ofMinutes(1));
    switchOff(tablet);
    assertThat(summaryOn(sister, newestOn(sister)).title()).isEqualTo("Ward 8");

    doctor.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(sister, newestOn(sister)).title()).as("in the end").isEqualTo("Ward 9");
  }

  @ParameterizedTest(name = "which is a rename too: {0}")
  @ValueSource(booleans = {false, true})
  void anotherProcessDoesNotMistakeItForTheSendThatWaits(boolean renames) {
    ConversationId next = repeatWithoutHearingOfIt();
    SendId id = now(doctor, DeviceCore::newSendId);
    doctor.run(
        it -> {
          if (renames) {
            it.conversation(next).rename("Ward 9", id, SendWatcher.NONE);
          } else {
            it.conversation(next)
                .send(Content.of("stop dose").toPayload(), PATIENT.withId(id), SendWatcher.NONE);
          }
        });
    settle();

    restartDoctor(List::of);

    Optional<Outcome> outcome = now(doctor, it -> it.outcome(id));
    assertThat(outcome).containsInstanceOf(Outcome.Saved.class);
    assertThat(summaryOn(sister, next).title()).isEqualTo(renames ? "Ward 9" : "Ward 8");
  }

  @Test
  void norForARenameThatWaitsInTheOldPart() {
    ConversationId next = repeatWithoutHearingOfIt();
    restartDoctor(List::of);
    restartDoctor(_ -> List.of());
    SendId id = now(doctor, DeviceCore::newSendId);
    doctor.run(it -> it.conversation(ward).rename("Ward 9", id, SendWatcher.NONE));
    settle();
    assertThat(doctor.pendingIn(ward)).hasSize(1);

    restartDoctor(List::of);

    Optional<Outcome> outcome = now(doctor, it -> it.outcome(id));
    assertThat(outcome).containsInstanceOf(Outcome.Saved.class);
    assertThat(summaryOn(sister, next).title()).isEqualTo("Ward 9");
  }

  private ConversationId repeatWithoutHearingOfIt() {
    goOnWithoutTheRename();
    ConversationId next = newestOn(sister);
    long head = summaryOn(sister, next).head().index();
    doctor.setLie(
        ServerRole.RELAY,
        frame ->
            isFrom(next, frame) && Lie.parse(frame).getDelivery().getHead() > head
                ? List.of()
                : List.of(frame));
    doctor.start();
    settle();
    assertThat(summaryOn(sister, next).title()).isEqualTo("Ward 8");
    return next;
  }

  private void restartDoctor(Function<byte[], List<byte[]>> hears) {
    switchOff(doctor);
    doctor.setLie(ServerRole.RELAY, hears);
    doctor.start();
    world.runFor(Duration.ofMinutes(1));
  }

  private void goOnWithoutTheRename() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    rename(doctor, "Ward 8");
    switchOff(doctor);
    restore(backup);
    wake(sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  private void goOnWithoutTheKeyToTheNewTitle() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    rename(doctor, "Ward 8");
    switchOff(doctor);
    SimulatedDevice courier = enrol("sister"); // It gets the entries, and nobody gives it a key.
    settle();
    restore(backup);
    switchOff(courier);
    wake(sister);
    send(sister, "we go on");
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  private void rename(SimulatedDevice admin, String title) {
    admin.run(it -> it.conversation(ward).rename(title, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  @Test
  void aNewcomerWithNoKeyDoesNotTakeAWardOfTwoForAChat() {
    SimulatedDevice keeper = enrol("keeper");
    site.authority().nameKeeper(Optional.of(keeper.user()), /* coversChats= */ false);
    settle();
    NewConversation pair = NewConversation.ofAdmins("x".repeat(32), List.of());
    ConversationId first =
        await(sister, (it, id) -> it.found(pair, it.newSendId(), SendWatcher.untilSaved("", id)));
    post(sister, first, Content.of("evidence"), PATIENT);
    restore(relay.backUp());
    post(sister, first, Content.of("we go on"), PATIENT);
    ConversationId next = summaryOn(sister, first).successor().orElseThrow();
    SimulatedDevice agency = enrol("agency");
    switchOff(agency);
    Control seating =
        new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), true)));
    sister.run(it -> it.conversation(next).change(seating, it.newSendId(), SendWatcher.NONE));
    settle();
    switchOff(sister, keeper);
    agency.revoke();
    SimulatedDevice auditor = enrol("auditor");
    site.authority().nameKeeper(Optional.of(auditor.user()), /* coversChats= */ false);

    SimulatedDevice keyless = enrol("agency");
    keyless.setLie(ServerRole.RELAY, frame -> isFrom(first, frame) ? List.of() : List.of(frame));
    post(keyless, next, Content.of("hello"), PATIENT);
    settle();

    assertThat(keyless.view(next).orElseThrow().access().charter().keeper())
        .as("the keeper, while the first part is slow to come")
        .isPresent();
    keyless.setLie(ServerRole.RELAY, List::of);
    world.runFor(Duration.ofMinutes(3));
    assertThat(summaryOn(keyless, next).partner()).as("whose chat it is").isEmpty();
    assertThat(summaryOn(keyless, next).charter().guest()).contains(auditor.user());
    assertThat(messagesOn(keyless, next)).map(RestorableWard::words).contains("hello");
  }

  private static boolean isFrom(ConversationId part, byte[] frame) {
    return Lie.parse(frame).getDelivery().getConversation().equals(Protos.bytes(part));
  }

  @Test
  void aNewDeviceWithNoKeyStartsNoTwinOfARestoredChat() {
    ConversationId chat = await(sister, (it, id) -> it.chatWith(doctor.user(), id));
    post(sister, chat, Content.of("bed 4?"), PATIENT);
    restore(relay.backUp());
    switchOff(sister, doctor);
    SimulatedDevice tablet = enrol("sister");
    settle();

    ConversationId opened = await(tablet, (it, id) -> it.chatWith(doctor.user(), id));

    assertThat(opened).isEqualTo(chat);
  }
}
