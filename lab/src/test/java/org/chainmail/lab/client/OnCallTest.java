package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.messages;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Reading;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OnCallTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  private Device nurse;
  private Device holder;
  private Device backup;
  private Device offDuty;
  private UserId role;

  @BeforeEach
  void listTheRole() {
    nurse = hospital.device("nurse");
    holder = hospital.device("holder");
    backup = hospital.device("backup");
    offDuty = hospital.device("off");
    list(holder, backup, offDuty);
    role =
        get(nurse.onCall().search("ON CALL " + hospital.user("cardiologia"), 5)).getFirst().role();
    get(holder.onCall().handOver(role, holder.user(), Optional.of(backup.user())));
  }

  @Test
  void anUrgentMessageGoesOnToTheBackupWhileItsSendersAndItsHoldersDevicesAreOff() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    holder.suspend();
    backup.suspend();
    offDuty.suspend();
    saved(Content.of("Bed 9: chest pain").asUrgent().sendTo(thread, SendOptions.DEFAULT));
    assertThat(
            annotations(nurse, thread)
                .acknowledgementsOf(messages(nurse, thread).getFirst())
                .outstanding())
        .containsExactly(holder.user());
    nurse.suspend();

    backup.resume();
    eventually(() -> !annotations(backup, thread).owedBy(backup.user()).isEmpty());
    Message urgent = messages(backup, thread).getFirst();
    assertThat(annotations(backup, thread).acknowledgementsOf(urgent).outstanding())
        .containsExactly(backup.user(), holder.user());
    saved(backup.acknowledge(urgent));

    nurse.resume();
    assertThat(annotations(nurse, thread).isEscalated(urgent)).isTrue();
    assertThat(annotations(nurse, thread).awaitedBy(nurse.user())).isEmpty();
    assertThat(get(nurse.onCall().writeTo(role)).id()).isEqualTo(thread.id());
  }

  @Test
  void aMessageThatTheHolderAcknowledgesGoesNoFurther() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    backup.suspend();
    offDuty.suspend();
    saved(Content.of("answered").asUrgent().sendTo(thread, SendOptions.DEFAULT));
    saved(holder.acknowledge(messages(holder, thread).getFirst()));
    saved(Content.of("unanswered").asUrgent().sendTo(thread, SendOptions.DEFAULT));
    backup.resume();
    eventually(() -> !annotations(backup, thread).owedBy(backup.user()).isEmpty());
    assertThat(annotations(backup, thread).isEscalated(messages(backup, thread).getFirst()))
        .isFalse();
    assertThat(summary(holder, thread).calls(holder.user())).isTrue();
    assertThat(summary(holder, thread).calls(offDuty.user())).isFalse();
  }

  @Test
  void handoversAreRecordedInOrderAndAThreadFollowsTheRota() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    assertThatThrownBy(() -> get(nurse.onCall().handOver(role, nurse.user(), Optional.empty())))
        .hasMessageContaining("is not listed");
    Device locum = hospital.device("locum");
    assertThat(get(thread.add(locum.user()).settled())).isEqualTo(refused(Refusal.SET_BY_ROTA));
    list(holder, backup, locum);
    get(holder.onCall().handOver(role, locum.user(), Optional.empty()));
    eventually(
        () -> get(backup.onCall().own()).getFirst().holder().equals(Optional.of(locum.user())));
    assertThat(get(nurse.onCall().record(role, Long.MAX_VALUE)))
        .map(it -> it.request().holder())
        .containsExactly(locum.user(), holder.user());

    eventually(() -> summary(nurse, thread).members().containsKey(locum.user()));
    saved(thread.send("for the locum"));
    eventually(() -> texts(locum, thread).contains("for the locum"));
    assertThat(texts(offDuty, thread)).isEmpty();
    assertThat(summary(nurse, thread).members())
        .containsOnlyKeys(nurse.user(), holder.user(), backup.user(), locum.user());
  }

  @Test
  void someoneWhoIsTakenOffTheRotaReadsNoMoreThoughTheSendersDeviceIsOff() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    saved(thread.send("Bed 9: chest pain"));
    eventually(() -> texts(offDuty, thread).size() == 1 && texts(holder, thread).size() == 1);
    nurse.suspend();
    offDuty.suspend();
    list(holder, backup);
    eventually(
        () -> get(holder.onCall().own()).stream().anyMatch(duty -> !duty.lists(offDuty.user())));

    saved(holder.conversation(thread.id()).send("troponin is raised"));
    offDuty.resume();
    assertThat(texts(offDuty, thread)).containsExactly("Bed 9: chest pain");
    nurse.resume();
    eventually(() -> texts(nurse, thread).contains("troponin is raised"));
    assertThat(summary(nurse, thread).members())
        .containsOnlyKeys(nurse.user(), holder.user(), backup.user());
  }

  @Test
  void ofTwoWhoTakeARoleMomentsApartTheSecondIsToldAndMayThenOverrule() {
    Duty taken = get(holder.onCall().handOver(role, holder.user(), Optional.empty()));
    assertThatThrownBy(() -> get(backup.onCall().handOver(role, backup.user(), Optional.empty())))
        .hasMessageContaining("has just been handed to " + holder.user());
    assertThat(get(backup.onCall().handOver(taken, backup.user(), Optional.empty())).holder())
        .contains(backup.user());
    assertThatThrownBy(
            () -> get(offDuty.onCall().handOver(taken, offDuty.user(), Optional.empty())))
        .hasMessageContaining("has just been handed to " + backup.user());
  }

  @Test
  void aChangeOfTheRotaIsNotPutDownToTheSenderWhoIsToldWhenTheRoleEnds() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    Stream.of(holder, backup, offDuty).forEach(Device::suspend);
    Device locum = hospital.device("locum");
    list(holder, backup, locum);
    eventually(() -> summary(nurse, thread).members().containsKey(locum.user()));
    assertThat(get(thread.from(1, 10)))
        .map(item -> TranscriptParts.describe((MembershipChange) item, UserId::name))
        .containsExactly(
            "recorded that the rota changed: it no longer lists " + offDuty.user(),
            "recorded that the rota changed: it now lists " + locum.user());

    list();
    eventually(() -> summary(nurse, thread).duty().orElseThrow().hasEnded());
    assertThat(get(nurse.colleagues().audience(summary(nurse, thread))).cautions())
        .containsExactly(
            "Nobody else can receive messages here.",
            "This role has been ended, so nobody is on call for it.");
  }

  @Test
  void aBackupWhoComesBackToAnOverdueMessageIsCalledAtOnce() {
    list(300, holder, backup);
    Duration[] error = {Duration.ZERO};
    Device sender =
        hospital.open(
            Device.with(hospital.enrol("sender"), new MemoryStore())
                .clock(() -> Instant.now().plus(error[0])));
    Conversation thread = get(sender.onCall().writeTo(role));
    summary(backup, thread);
    Stream.of(holder, backup, sender).forEach(Device::suspend);
    error[0] = Duration.ofMinutes(-10); // So that it is ten minutes old.
    Send urgent =
        Content.of("Bed 9")
            .asUrgent()
            .sendTo(thread, SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    get(urgent.queued());
    error[0] = Duration.ZERO;
    sender.resume();
    saved(urgent);
    sender.suspend();

    backup.resume();
    eventually(() -> !annotations(backup, thread).owedBy(backup.user()).isEmpty());
  }

  @Test
  void anOverdueCallOnAVacantRoleGoesOnToABackupWhoIsNamedLater() {
    ListRole.Builder vacant =
        ListRole.newBuilder().setName(hospital.user("renal").name()).setPatienceSeconds(1);
    vacant.addPeople(holder.user().name()).addPeople(backup.user().name());
    hospital.order(authority -> authority.listRoles(List.of(vacant.build())));
    eventually(() -> !get(nurse.onCall().search(vacant.getName(), 1)).isEmpty());
    UserId renal = get(nurse.onCall().search(vacant.getName(), 1)).getFirst().role();
    Conversation first = get(nurse.onCall().writeTo(renal));
    // So that the backup's device is in no more of a hurry with the later call.
    get(holder.onCall().handOver(role, holder.user(), Optional.of(offDuty.user())));
    eventually(() -> get(backup.onCall().own()).stream().anyMatch(it -> it.head().index() == 2));
    Conversation later = get(nurse.onCall().writeTo(role));
    Stream.of(holder, offDuty).forEach(Device::suspend);
    saved(Content.of("Bed 4").asUrgent().sendTo(first, SendOptions.DEFAULT));
    assertThat(texts(backup, first)).hasSize(1);
    saved(Content.of("Bed 9").asUrgent().sendTo(later, SendOptions.DEFAULT));
    nurse.suspend();
    Message laterCall = messages(backup, later).getFirst();
    eventually(() -> annotations(backup, later).isEscalated(laterCall));

    Message overdue = messages(backup, first).getFirst();
    get(backup.onCall().handOver(renal, holder.user(), Optional.of(backup.user())));

    eventually(() -> annotations(backup, first).isEscalated(overdue));
    assertThat(annotations(backup, first).owedBy(backup.user())).hasSize(1);
  }

  @Test
  void anyoneOnTheRotaLetsANewcomerInThoughNobodyOpensTheCall() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    saved(thread.send("Bed 4: chest pain"));
    assertThat(texts(holder, thread)).hasSize(1);
    Stream.of(nurse, backup, offDuty).forEach(Device::suspend);

    assertIsLetIn(hospital.device("locum"), thread);
  }

  @Test
  void anIdleSenderLetsANewcomerIn() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    Stream.of(holder, backup, offDuty).forEach(Device::suspend);
    saved(thread.send("Bed 4: chest pain"));

    assertIsLetIn(hospital.device("locum"), thread);
  }

  private void assertIsLetIn(Device locum, Conversation thread) {
    list(holder, backup, offDuty, locum);
    eventually(() -> get(locum.conversationIds()).contains(thread.id()));
    eventually(() -> texts(locum, thread).contains("Bed 4: chest pain"));
  }

  @Test
  void anUrgentReplyStillCallsTheSenderOnceItsAuthorIsOffTheRota() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    summary(holder, thread);
    Content stop = Content.of("STOP the digoxin").asUrgent();
    saved(stop.sendTo(holder.conversation(thread.id()), SendOptions.DEFAULT));

    list(backup, offDuty);
    eventually(() -> !summary(nurse, thread).members().containsKey(holder.user()));

    Message reply = messages(nurse, thread).getFirst();
    assertThat(annotations(nurse, thread).acknowledgementsOf(reply).outstanding())
        .containsExactly(nurse.user());
  }

  @Test
  void aCorrectionOfACallThatHasGoneOnStillCallsTheBackup() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    saved(Content.of("Bed 4").asUrgent().sendTo(thread, SendOptions.DEFAULT));
    Message call = messages(nurse, thread).getFirst();
    eventually(() -> annotations(nurse, thread).isEscalated(call));
    list(300, holder, backup, offDuty);
    Stream.of(holder, backup, offDuty).forEach(Device::suspend);

    saved(Content.of("Bed 9").correcting(call).sendTo(thread, SendOptions.DEFAULT));

    Message correction = messages(nurse, thread).getLast();
    assertThat(annotations(nurse, thread).acknowledgementsOf(correction).outstanding())
        .containsExactly(backup.user(), holder.user());
  }

  @Test
  void aSendersDevicesHaveOneConversationWithARoleHoweverTheyRace() {
    Device tablet = hospital.device("nurse");
    List<CompletableFuture<Conversation>> opening =
        Stream.of(nurse, nurse, tablet, tablet).map(it -> it.onCall().writeTo(role)).toList();

    ConversationId first = get(opening.getFirst()).id();
    assertThat(opening).map(it -> get(it).id()).containsOnly(first);
    eventually(() -> get(holder.conversationIds()).equals(List.of(first)));
    assertThat(get(nurse.conversationIds())).containsExactly(first);
    assertThat(get(tablet.conversationIds())).containsExactly(first);
  }

  @Test
  void aSenderWhoHasLeftTheirConversationWithARoleStartsAnother() {
    Conversation first = get(nurse.onCall().writeTo(role));
    saved(first.changeMembers(List.of(), List.of(new Control.Seat(holder.user(), true))));
    saved(first.changeMembers(List.of(nurse.user()), List.of()));

    Conversation second = get(nurse.onCall().writeTo(role));

    assertThat(second.id()).isNotEqualTo(first.id());
    assertThat(get(hospital.device("nurse").onCall().writeTo(role)).id()).isEqualTo(second.id());
  }

  @Test
  void aNewDeviceFindsAConversationWithARoleThatHasALongHistory() {
    Conversation thread = get(nurse.onCall().writeTo(role));
    Stream.of(backup, offDuty).forEach(Device::suspend);
    saved(Stream.generate(() -> thread.send("result")).limit(12_500).toList().getLast());

    Device tablet = hospital.device("nurse");

    assertThat(get(tablet.onCall().writeTo(role)).id()).isEqualTo(thread.id());
    assertThat(summary(tablet, thread).oldest()).isPositive();
  }

  @Test
  void ofTwoWhoTakeARoleAtOnceTheLoserIsToldWhoHasIt() {
    Duty seen = get(holder.onCall().own()).getFirst();
    var backups = backup.onCall().handOver(seen, backup.user(), Optional.empty());
    var others = offDuty.onCall().handOver(seen, offDuty.user(), Optional.empty());

    boolean backupWon = get(backups.handle((won, _) -> won != null));
    assertThatThrownBy(() -> get(backupWon ? others : backups))
        .hasMessageContaining("has just been handed to " + (backupWon ? backup : offDuty).user());
  }

  private void list(Device... people) {
    list(1, people);
  }

  private void list(int patienceSeconds, Device... people) {
    ListRole.Builder order =
        ListRole.newBuilder()
            .setName(hospital.user("cardiologia") + " on call")
            .setPatienceSeconds(patienceSeconds);
    Stream.of(people).forEach(device -> order.addPeople(device.user().name()));
    hospital.order(authority -> authority.listRoles(List.of(order.build())));
  }

  private static Annotations annotations(Device device, Conversation thread) {
    return new Reading(device, device.conversation(thread.id()))
        .annotationsSince(0, summary(device, thread));
  }
}
