package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.people.Board;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A send goes only while what its author took for granted still holds. */
class ConditionsTest {
  private static final Patient ALICE = new Patient("Alice Old", "111");
  private static final Patient BOB = new Patient("Bob New", "222");
  private static final String ALICES_INSULIN = "[Patient: Alice Old, 111] insulin";

  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private ConversationId id = ward.found(doctor, nurse);

  /** How a send comes to be overtaken. */
  enum Delay {
    OFFLINE,
    RESTARTED,
    LOST_ON_THE_WAY,
    RACED
  }

  @ParameterizedTest
  @EnumSource
  void anOrderDoesNotLandUnderTheNextPatient(Delay delay) {
    tag(doctor, ALICE);
    ward.settle();

    overtake(delay, () -> nurse.send(id, "insulin"), () -> tag(doctor, BOB));

    assertRefused(Refusal.PATIENT_CHANGED);
  }

  @ParameterizedTest
  @EnumSource
  void itLandsIfOnlyTheNameChanged(Delay delay) {
    tag(doctor, ALICE);
    ward.settle();

    overtake(delay, () -> nurse.send(id, "insulin"), () -> rename("Bed 9"));

    assertThat(doctor.texts).containsExactly(ALICES_INSULIN);
    assertThat(nurse.summary(id).title()).isEqualTo("Bed 9 " + ALICE.label());
  }

  @ParameterizedTest
  @EnumSource
  void aPrivateMessageDoesNotLandInAGroup(Delay delay) {
    TestDevice porter = ward.enrol("porter");
    SendId founding = doctor.call(DeviceCore::newSendId);
    NewConversation chat = NewConversation.ofAdmins("", List.of(nurse.user()));
    doctor.step(() -> doctor.core.found(chat, founding, SendWatcher.NONE));
    ward.settle();
    id = ((Outcome.Saved) doctor.outcomes.get(founding)).receipt().conversation();
    List<Control.Seat> seat = List.of(new Control.Seat(porter.user(), false));

    overtake(
        delay,
        () -> nurse.send(id, Content.of("for you alone"), new Condition.ChatWith(doctor.user())),
        () ->
            doctor.step(
                () ->
                    doctor
                        .core
                        .conversation(id)
                        .changeMembers(
                            List.of(), seat, doctor.core.newSendId(), SendWatcher.NONE)));

    assertRefused(Refusal.NO_LONGER_PRIVATE);
  }

  @Test
  void aReplyIsRefusedOnceTheDeviceSeesThatItIsAChannelOfNotices() {
    String title = new Board("All staff", "0123abcd").titleOf(1);
    overtake(Delay.RESTARTED, () -> nurse.send(id, "which lifts?"), () -> rename(title));

    assertRefused(Refusal.NOTICES_ONLY);
    assertRenameFails("Staff news", "keeps its title");
  }

  @Test
  void anOrderIsNotGivenAPatientWhoCameAfterWhatItsAuthorHadSeen() {
    tag(doctor, ALICE);
    doctor.send(id, "insulin?");
    tag(doctor, BOB);
    ward.settle();

    SendId blind = nurse.send(id, "10 units", SendOptions.DEFAULT.withSeen(2));
    SendId knowing = nurse.send(id, "fluids", SendOptions.DEFAULT.withSeen(3));
    ward.settle();

    assertThat(nurse.outcomes.get(blind)).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
    assertThat(nurse.outcomes.get(knowing)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aRenameNeverChangesThePatient() {
    tag(doctor, ALICE);
    rename("Ward 7 " + ALICE.label() + " (ICU)");
    doctor.send(id, "insulin");
    ward.settle();

    assertThat(nurse.summary(id).title()).isEqualTo("Ward 7 (ICU) " + ALICE.label());
    assertThat(nurse.texts).containsExactly(ALICES_INSULIN);
    assertRenameFails("Ward 7 " + BOB.label(), "cannot change the patient");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionUndoesOnlyAWithdrawalThatItsAuthorSaw(boolean saw) {
    nurse.send(id, "50 mg");
    ward.settle();
    Message first = nurse.call(it -> it.conversation(id).history().messageAt(1).orElseThrow());

    nurse.cutOff();
    SendId stop =
        nurse.send(id, Content.of("none").correcting(first), Condition.standing(first, List.of()));
    SendId late =
        nurse.send(
            id,
            Content.of("5 mg").correcting(first),
            Condition.standing(first, saw ? List.of(stop) : List.of()));
    nurse.reachable = true;
    ward.pass(Duration.ofMinutes(1));

    assertThat(nurse.outcomes.get(stop)).isInstanceOf(Outcome.Saved.class);
    assertThat(nurse.outcomes.get(late))
        .matches(
            it ->
                saw
                    ? it instanceof Outcome.Saved
                    : it.equals(new Outcome.Refused(Refusal.CORRECTED_SINCE)));
  }

  @Test
  void aTitleThatAnEarlierReleaseNotedStillBinds() {
    DeviceStore store = nurse.setup.store();
    Runnable send =
        () -> {
          SendId order = nurse.send(id, "insulin");
          long expiry = store.outgoing(order).expiresAtMillis();
          store.putNote("addressed-until", new Encoder().u64(expiry).toBytes());
          store.putNote(
              "addressed-to/" + order + "/" + expiry,
              new Encoder().blob(Payload.utf8("Ward 7")).toBytes());
        };
    overtake(Delay.RESTARTED, send, () -> rename("Gone"));

    assertRefused(Refusal.RENAMED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void whateverIsSavedLiesUnderThePatientThatItsAuthorSaw(long seed) {
    Random random = new Random(seed);
    Map<SendId, Patient> tags = new HashMap<>(Map.of(tag(doctor, ALICE), ALICE));
    Map<SendId, Patient> orders = new HashMap<>();
    ward.settle();
    Patient lastRead = nurseReadsAll();
    int behindAnUnreadTag = 0;
    for (int i = 0; i < 150; i++) {
      Patient next = random.nextBoolean() ? ALICE : BOB;
      switch (random.nextInt(9)) {
        case 0 -> tags.put(tag(doctor, next), next);
        case 1 -> rename("Bed " + i);
        case 2 -> {
          if (nurse.isConnected()) {
            nurse.cutOff();
          }
        }
        case 3 -> nurse.open();
        case 4, 5 -> {
          nurse.reachable = true;
          ward.pass(Duration.ofSeconds(random.nextInt(4)));
        }
        default -> {
          lastRead = random.nextInt(3) == 0 ? nurseReadsAll() : lastRead;
          behindAnUnreadTag += lastRead.equals(patientOnNursesDevice()) ? 0 : 1;
          orders.put(nurse.send(id, "order " + i), lastRead);
        }
      }
    }
    nurse.reachable = true;
    ward.pass(Duration.ofMinutes(3));

    TreeMap<Long, Patient> since = new TreeMap<>();
    tags.forEach(
        (tag, patient) -> since.put(((Outcome.Saved) doctor.outcomes.get(tag)).index(), patient));
    assertThat(behindAnUnreadTag).isPositive();
    assertThat(nurse.outcomes).containsOnlyKeys(orders.keySet());
    assertThat(doctor.texts).isNotEmpty();
    nurse.outcomes.forEach(
        (order, outcome) -> {
          if (outcome instanceof Outcome.Saved saved) {
            assertThat(since.floorEntry(saved.index()).getValue()).isEqualTo(orders.get(order));
          }
        });
  }

  private Patient nurseReadsAll() {
    ReadMark all = new ReadMark(Spans.of(0, nurse.summary(id).shown()), 0, 0, 0);
    nurse.step(() -> nurse.core.conversation(id).readMarks().add(all));
    return patientOnNursesDevice();
  }

  private Patient patientOnNursesDevice() {
    return Patient.inTitle(nurse.summary(id).title()).orElseThrow();
  }

  private void overtake(Delay delay, Runnable send, Runnable change) {
    if (delay == Delay.OFFLINE || delay == Delay.RESTARTED) {
      nurse.cutOff();
    }
    send.run();
    if (delay == Delay.LOST_ON_THE_WAY) {
      nurse.connection.written.clear();
      nurse.cutOff();
    }
    ward.whileAsleep(
        nurse,
        () -> {
          change.run();
          ward.settle();
        });
    nurse.reachable = true;
    if (delay == Delay.RESTARTED) {
      nurse.open();
    }
    ward.pass(Duration.ofMinutes(1));
  }

  private SendId tag(TestDevice admin, Patient patient) {
    SendId send = admin.call(DeviceCore::newSendId);
    admin.step(() -> admin.core.conversation(id).tag(Optional.of(patient), send, SendWatcher.NONE));
    return send;
  }

  private void rename(String title) {
    doctor.step(
        () ->
            doctor.core.conversation(id).rename(title, doctor.core.newSendId(), SendWatcher.NONE));
  }

  private void assertRenameFails(String title, String why) {
    doctor.step(
        () ->
            assertThatThrownBy(
                    () ->
                        doctor
                            .core
                            .conversation(id)
                            .rename(title, doctor.core.newSendId(), SendWatcher.NONE))
                .hasMessageContaining(why));
  }

  private void assertRefused(Refusal why) {
    assertThat(nurse.outcomes.values()).containsExactly(new Outcome.Refused(why));
    assertThat(doctor.texts).isEmpty();
  }
}
