package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Status;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** As {@link FoundBySimulationTest}, for the seeds that restore the relay. */
class FoundAfterRestoresTest extends SimulatedWard {
  private final SimulatedRelay relay = site.relay();

  FoundAfterRestoresTest() {
    super(1);
  }

  @Test
  void sendsToTheOldIdKeepTheirOrderThoughTheClockGoesBack() {
    restore(relay.backUp());
    announce();
    send(doctor, "good morning");
    for (String text : List.of("in flight", "give dose", "stop dose")) {
      doctor.run(
          it -> {
            it.conversation(ward)
                .send(Payload.ofText(text), SendOptions.DEFAULT.withSeen(0), SendWatcher.NONE);
            doctor.machine().shiftClock(-1000);
          });
    }
    settle();
    ConversationId next =
        ask(nurse, it -> it.conversation(ward).summary().orElseThrow().successor().orElseThrow());
    assertThat(texts(messagesOn(nurse, next)))
        .containsExactly("good morning", "in flight", "give dose", "stop dose");
  }

  @Test
  void anEntryThatIsLostForGoodKeepsNobodyFromTheRest() {
    send(doctor, "give dose");
    List<Long> backup = relay.backUp();
    saveOnlyOn(doctor, "stop dose");
    doctor.machine().kill();
    restore(backup);
    announce();
    SimulatedDevice tablet = enrol("nurse");
    settle();
    assertThat(texts(messagesOn(tablet))).containsExactly("give dose");
    world.runFor(Duration.ofMinutes(1));
    int asked = sister.requests();
    world.runFor(Duration.ofMinutes(1));
    assertThat(sister.requests()).isEqualTo(asked);
  }

  @Test
  void anEntryThatComesBackLongAfterwardsEndsTheWarning() {
    List<Long> backup = relay.backUp();
    saveOnlyOn(doctor, "stop dose");
    doctor.machine().kill();
    restore(backup);
    announce();
    world.runFor(Duration.ofMinutes(1));
    site.witnesses().forEach(witness -> witness.machine().unplug());
    assertThat(missingOn(nurse)).isPresent();
    doctor.start();
    settle();
    assertThat(missingOn(nurse)).isEmpty();
  }

  @Test
  void anHeirRepeatsTheLostRemovalOfAnAdminWhoHasLeft() {
    List<Control.Seat> plain =
        List.of(new Control.Seat(sister.user(), false), new Control.Seat(nurse.user(), false));
    change(doctor, new Control.Members(List.of(), plain));
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    doctor.machine().kill();
    doctor.revoke();
    site.authority().recordDeparture(doctor.user());
    restore(backup);
    announce();
    send(sister, "not for the nurse");
    settle();
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    ConversationId next = ((Outcome.Saved) outcomes.getFirst()).receipt().conversation();
    assertThat(sister.view(next).orElseThrow().access().members()).containsOnlyKeys(sister.user());
  }

  @Test
  void aDeviceHandsBackWhenItsNoticeComesAfterAnotherOfTheSameTime() {
    List<Long> backup = relay.backUp();
    saveOnlyOn(doctor, "stop dose");
    restore(backup);
    List<byte[]> held = new ArrayList<>();
    doctor.setLie(
        ServerRole.RELAY,
        bytes -> {
          RelayFrame.Builder frame = Lie.parse(bytes).toBuilder();
          if (frame.getDirectory().getRestoreNoticesCount() == 0) {
            return held.isEmpty() ? List.of(bytes) : List.of(held.removeFirst(), bytes);
          }
          held.add(bytes);
          ByteString last = frame.getDirectory().getRestoreNoticesList().getLast();
          frame.getDirectoryBuilder().clearRestoreNotices().addRestoreNotices(last);
          return List.of(frame.build().toByteArray());
        });
    int next = relay.shardCount() - 1;
    site.authority().announceRestore(Map.of(ward.shard(), next, next + 1, next));
    settle();
    settle();
    assertThat(texts(messagesOn(nurse))).containsExactly("stop dose");
  }

  @Test
  void aSuccessorNeedNotSeatAGuestWhoseRightsHadChanged() {
    SimulatedDevice guest = enrol("keeper");
    UserId keeper = guest.user();
    site.authority().nameKeeper(Optional.of(keeper));
    settle();
    send(doctor, "seats the keeper");
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(keeper, true))));
    guest.machine().kill();
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(keeper, false))));
    doctor.machine().kill();
    restore(backup);
    announce();
    send(sister, "founds the successor");
    world.runFor(Duration.ofSeconds(30));
    doctor.start();
    settle();
    send(doctor, "follows it there");
    settle();
    assertThat(outcomes).hasSize(3).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  @Test
  void aWardGoesOnThoughALostRemovalNamesWhoeverIsNowItsKeeper() {
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    site.witnesses().forEach(witness -> doctor.machine().cutWayTo(witness.machine()));
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    doctor.machine().kill();
    restore(backup);
    announce();
    site.authority().nameKeeper(Optional.of(nurse.user()));
    settle();
    send(sister, "founds the successor");
    ConversationId next = ((Outcome.Saved) outcomes.getFirst()).receipt().conversation();
    Control without = new Control.Members(List.of(doctor.user()), List.of());
    sister.run(it -> it.conversation(next).change(without, it.newSendId(), SendWatcher.NONE));
    settle();
    doctor.start();
    settle();
    send(sister, "after the removal has come back");
    assertThat(sister.view(ward).orElseThrow().access().isMember(nurse.user())).isFalse();
    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  @Test
  void aLostRemovalOutlastsItsSubjectsTimeAsKeeperAndASecondRestore() {
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    site.witnesses().forEach(witness -> doctor.machine().cutWayTo(witness.machine()));
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    doctor.machine().kill();
    restore(backup);
    announce();
    site.authority().nameKeeper(Optional.of(nurse.user()));
    settle();
    send(sister, "founds the successor");
    int second = relay.shardCount() - 1;
    restore(second, relay.backUp());
    site.authority().nameKeeper(Optional.of(sister.user()));
    announceSecond(second);
    doctor.start();
    settle();
    send(sister, "after the removal has come back");
    ConversationId last = ((Outcome.Saved) outcomes.getLast()).receipt().conversation();
    assertThat(outcomes).hasSize(2);
    assertThat(sister.view(last).orElseThrow().access().isMember(nurse.user())).isFalse();
  }

  @Test
  void aMemberWhoIsOutOfTheSuccessorStopsAskingForItsKey() {
    List<Long> backup = relay.backUp();
    saveOnlyOn(doctor, "lost for good");
    doctor.machine().kill();
    restore(backup);
    announce();
    send(sister, "founds the successor");
    world.runFor(Duration.ofSeconds(30));
    ConversationId next = ((Outcome.Saved) outcomes.getLast()).receipt().conversation();
    SimulatedDevice tablet = enrol("nurse");
    tablet.machine().kill();
    Control without = new Control.Members(List.of(nurse.user()), List.of());
    sister.run(it -> it.conversation(next).change(without, it.newSendId(), SendWatcher.NONE));
    settle();
    tablet.start();
    world.runFor(Duration.ofMinutes(2));
    assertThat(tablet.view(next).orElseThrow().keyring().unopened()).isNotEmpty();
    int asked = tablet.requests();
    world.runFor(Duration.ofMinutes(1));
    assertThat(tablet.requests()).isEqualTo(asked);
  }

  @Test
  void aPushThatWaitedThroughTheRestoreIsHandedBack() {
    List<Long> backup = relay.backUp();
    SimulatedDevice tablet = enrol("nurse");
    AtomicBoolean slow = new AtomicBoolean(true);
    tablet.setLie(
        ServerRole.RELAY,
        bytes -> {
          RelayFrame frame = Lie.parse(bytes);
          boolean answersRead = frame.hasDelivery() && frame.getRequest() != 0;
          return answersRead && slow.get() ? List.of() : List.of(bytes);
        });
    settle();
    saveOnlyOn(doctor, "stop dose");
    doctor.machine().kill();
    restore(backup);
    announce();
    assertThat(tablet.view(ward).orElseThrow().chain().isEmpty()).isTrue();
    slow.set(false);
    world.runFor(Duration.ofMinutes(1));
    assertThat(texts(messagesOn(sister))).containsExactly("stop dose");
  }

  @Test
  void theSendsOfAMemberWhoIsLeftOutEndThoughHerDeviceHasRestarted() {
    SimulatedDevice agency = enrol("agency");
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    agency.machine().kill();
    doctor.machine().kill();
    doctor.revoke();
    restore(backup);
    announce();
    send(sister, "founds the successor");
    world.runFor(Duration.ofSeconds(30));
    change(sister, new Control.Members(List.of(doctor.user()), List.of())); // Nobody vouches now.
    agency.start();
    settle();

    SendId id =
        ask(
            agency,
            it ->
                it.conversation(ward)
                    .send(
                        Payload.ofText("is anyone there?"), SendOptions.DEFAULT, SendWatcher.NONE));
    agency.machine().kill();
    agency.start();
    world.runFor(SendOptions.DEFAULT.expiry());

    Optional<Outcome> outcome = ask(agency, it -> it.outcome(id));
    assertThat(outcome).contains(new Outcome.Refused(Refusal.NOT_A_MEMBER));
    world.runFor(Duration.ofSeconds(20));
    int asked = agency.requests();
    world.runFor(Duration.ofMinutes(1));
    assertThat(agency.requests() - asked).as("repeats of her founding").isLessThan(8);
    asked = agency.requests();
    world.runFor(Duration.ofMinutes(5));
    assertThat(agency.questionsSince(asked)).isEmpty();
  }

  @Test
  void anUrgentMessageThatWasStillHeldAtACrashMovesToTheSuccessor() {
    List<Long> backup = relay.backUp();
    SendId id = new SendId(1, 1);
    Payload urgent = Content.of("bed 4").asUrgent().toPayload();
    doctor.run(
        it -> {
          it.conversation(ward).send(urgent, SendOptions.DEFAULT.withId(id), SendWatcher.NONE);
          doctor.onceDurable(() -> world.after(Duration.ZERO, doctor.machine()::kill));
        });
    assertThat(messagesOn(sister)).isEmpty();
    restore(backup);
    announce();
    doctor.start();
    settle();

    Optional<Outcome> outcome = ask(doctor, it -> it.outcome(id));
    assertThat(outcome).containsInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aKeeperWhomALostSuccessorLeftOutStopsWaitingToSeatTheNext() {
    SimulatedDevice keeper = enrol("keeper");
    site.authority().nameKeeper(Optional.of(keeper.user()));
    settle();
    send(sister, "seats the keeper");
    keeper.machine().kill();
    site.authority().nameKeeper(Optional.empty());
    restore(relay.backUp());
    announce();
    int second = relay.shardCount() - 1;
    List<Long> backup = relay.backUp();
    send(sister, "founds the successor");
    switchOff(sister, doctor, nurse);
    restore(second, backup);
    announceSecond(second);
    site.authority().nameKeeper(Optional.of(enrol("next").user()));
    keeper.start();
    world.runFor(Duration.ofMinutes(3));

    assertThat(keeper.pendingIn(ward)).isEmpty();
  }

  @Test
  void aFoundingThatNeverLeftForAClosedShardIsRefusedAfterARestart() {
    doctor.run(DeviceCore::suspend);
    SendId id = ask(doctor, DeviceCore::newSendId);
    doctor.run(it -> it.found(NewConversation.of("Theatre", List.of()), id, SendWatcher.NONE));
    settle();
    doctor.machine().kill();
    List<Long> backup = relay.backUp();
    relay.nodes().forEach(node -> node.machine().kill());
    Map<Integer, Integer> moves = new TreeMap<>();
    for (int shard = 0; shard < backup.size(); shard++) {
      relay.restore(shard, backup.get(shard));
      moves.put(shard, backup.size());
    }
    relay.addShard();
    relay.nodes().forEach(SimulatedNode::start);
    site.authority().announceRestore(moves);
    settle();

    doctor.start();
    settle();

    Optional<Outcome> outcome = ask(doctor, it -> it.outcome(id));
    assertThat(outcome).contains(new Outcome.Refused(Refusal.RESTORED));
  }

  @Test
  void aMemberWhoDoubtsARevokedDevicesAdditionFollowsAFounderWhoSawItInTime() {
    SimulatedDevice agency = restoreWhileOnlyTheNurseDoubtsAnAddition();

    send(sister, "founds the successor");
    send(nurse, "follows it there");

    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
    assertThat(membersWhereTheLastSendLanded()).contains(agency.user());
  }

  @Test
  void aMemberWhoSawARevokedDevicesAdditionInTimeFollowsAFounderWhoDoubtsIt() {
    SimulatedDevice agency = restoreWhileOnlyTheNurseDoubtsAnAddition();

    send(nurse, "founds the successor");
    send(sister, "follows it there");

    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
    assertThat(membersWhereTheLastSendLanded()).doesNotContain(agency.user());
  }

  @Test
  void aNewDeviceCannotVouchForAnAdditionByFoundingTheSuccessor() {
    SimulatedDevice agency = restoreWhileOnlyTheNurseDoubtsAnAddition();
    SimulatedDevice tablet = enrol("sister");
    settle();

    send(tablet, "founds the successor");
    send(nurse, "not for the agency");

    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
    assertThat(membersWhereTheLastSendLanded()).doesNotContain(agency.user());
  }

  @Test
  void aNewDeviceDoesNotWaitAgainForWhatWasLostLongAgo() {
    List<Long> backup = relay.backUp();
    saveOnlyOn(doctor, "lost for good");
    doctor.machine().kill();
    restore(backup);
    announce();
    send(sister, "founds the successor");
    world.runFor(Duration.ofSeconds(30));
    SimulatedDevice tablet = enrol("nurse");
    world.runFor(Duration.ofSeconds(1));

    beginSending(tablet, "give dose");
    world.runFor(Duration.ofSeconds(1));

    assertThat(outcomes).hasSize(3).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  @Test
  void whoeverWasOutOfALongOldPartAndIsAddedAgainCanWriteFromANewDevice() {
    for (int i = 0; i < 2 * Limits.CHECKPOINT_INTERVAL + 10; i++) {
      beginSending(doctor, "result " + i);
    }
    settle();
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    restore(relay.backUp());
    announce();
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    ConversationId next =
        ask(doctor, it -> it.conversation(ward).summary().orElseThrow().successor().orElseThrow());
    SimulatedDevice tablet = enrol("nurse");
    settle();

    SendId id =
        ask(
            tablet,
            it ->
                it.conversation(next)
                    .send(Payload.ofText("back again"), SendOptions.DEFAULT, SendWatcher.NONE));

    Optional<Outcome> outcome = ask(tablet, it -> it.outcome(id));
    assertThat(outcome).containsInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aWardGoesOnThoughWhoeverHadTheOnlyKeyOfItsLastPartHasLeft() {
    restore(relay.backUp());
    announce();
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    change(doctor, new Control.Members(List.of(doctor.user()), List.of()));
    int lost = relay.shardCount() - 1;
    restore(lost, backup);
    announceSecond(lost);

    send(sister, "give dose");

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    ConversationId last = ((Outcome.Saved) outcomes.getFirst()).receipt().conversation();
    assertThat(sister.view(last).orElseThrow().title()).isEqualTo("Ward 7");
  }

  @Test
  void aNewDeviceGoesOnThoughAChangeThatCameBackHasVoidedAnOrderToErase() {
    send(doctor, "to be erased");
    List<Long> backup = relay.backUp();
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    site.witnesses().forEach(witness -> doctor.machine().cutWayTo(witness.machine()));
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    doctor.machine().kill();
    restore(backup);
    announce();
    change(nurse, new Control.Erase(2));
    doctor.start();
    settle();

    SimulatedDevice tablet = enrol("sister");
    settle();
    send(tablet, "good morning");

    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
    assertThat(tablet.view(ward).orElseThrow().standing().alarms()).isNotEmpty();
  }

  @Test
  void aSuccessorsOrderErasesDevicesCopiesOfTheOldPartWeeksLater() {
    send(doctor, "to be erased");
    send(doctor, "to be kept");
    restore(relay.backUp());
    announce();
    change(nurse, new Control.Erase(2));
    passDays(1);
    assertThat(texts(messagesOn(doctor))).containsExactly("to be erased", "to be kept");

    passDays(16);

    assertThat(texts(messagesOn(doctor))).containsExactly("to be kept");
  }

  @Test
  void aHoldThatComesBackAfterASuccessorsOrderKeepsDevicesCopies() {
    send(doctor, "evidence");
    SimulatedDevice keeper = enrol("records");
    site.authority().nameKeeper(Optional.of(keeper.user()));
    world.runFor(Duration.ofMinutes(2));
    List<Long> backup = relay.backUp();
    List.of(sister, nurse, doctor).forEach(other -> other.run(DeviceCore::suspend));
    change(keeper, new Control.Hold(true));
    keeper.machine().kill();
    restore(backup);
    announce();
    change(nurse, new Control.Erase(2));
    passDays(1);
    keeper.start();
    settle();

    passDays(16);

    assertThat(texts(messagesOn(sister))).containsExactly("evidence");
  }

  private void passDays(int days) {
    Stream.of(site.authority().machine(), sister.machine(), doctor.machine(), nurse.machine())
        .forEach(machine -> machine.shiftClock(Duration.ofDays(days).toMillis()));
    world.runFor(Duration.ofSeconds(30));
    enrol("porter").revoke(); // Only then does this authority sign a new head.
    world.runFor(Duration.ofSeconds(30));
  }

  @Test
  void nobodyVouchesForHerOwnSeatByFoundingTheSuccessor() {
    SimulatedDevice agency = restoreWhileOnlyTheNurseDoubtsAnAddition();

    nurse.run(DeviceCore::suspend); // Or it could put her out before her message lands.
    send(agency, "founds the successor");
    nurse.run(DeviceCore::resume);
    send(nurse, "not for the agency");

    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
    assertThat(membersWhereTheLastSendLanded()).doesNotContain(agency.user());
  }

  private Set<UserId> membersWhereTheLastSendLanded() {
    ConversationId part = ((Outcome.Saved) outcomes.getLast()).receipt().conversation();
    return sister.view(part).orElseThrow().access().members().keySet();
  }

  private SimulatedDevice restoreWhileOnlyTheNurseDoubtsAnAddition() {
    SimulatedDevice agency = enrol("agency");
    nurse.run(DeviceCore::suspend);
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    doctor.machine().kill();
    revokeUndated(doctor);
    restore(relay.backUp());
    announce();
    return agency;
  }

  /** The witness hears of it, and no other device does. */
  private void saveOnlyOn(SimulatedDevice device, String text) {
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::suspend));
    send(device, text);
  }

  private void restore(List<Long> backup) {
    restore(ward.shard(), backup);
  }

  private void restore(int shard, List<Long> backup) {
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(shard, backup.get(shard));
    relay.addShard();
    relay.nodes().forEach(SimulatedNode::start);
    List.of(sister, nurse).forEach(other -> other.run(DeviceCore::resume));
    settle();
  }

  private void announceSecond(int lost) {
    site.authority().announceRestore(Map.of(ward.shard(), lost + 1, lost, lost + 1));
    settle();
  }

  private Optional<Status.Missing> missingOn(SimulatedDevice device) {
    return ask(device, it -> it.conversation(ward).summary().orElseThrow().status().missing());
  }

  private void announce() {
    site.authority().announceRestore(Map.of(ward.shard(), relay.shardCount() - 1));
    settle();
  }

  private static List<String> texts(List<Message> messages) {
    return messages.stream().flatMap(message -> message.text().stream()).toList();
  }
}
