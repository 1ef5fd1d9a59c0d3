package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.Assertions;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Notice;
import org.chainmail.client.Summary;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.Parts;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.wards.RecordSearch;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** A device that lacks a key or a part of the history says nothing that it does not know. */
class IncompleteRecordsTest extends SimulatedWard {
  IncompleteRecordsTest() {
    super(1);
  }

  @Test
  void aFormerMemberWhoJoinsAtACheckpointSeesWhatIsDisowned() {
    switchOff(sister, nurse);
    send(doctor, "give 50 mg");
    switchOff(doctor);
    revokeUndated(doctor);
    sister.start();
    settle();
    lengthen();
    change(sister, removal(nurse.user()));

    SimulatedDevice former = enrol("nurse");
    former.run(it -> it.conversation(ward).catchUp(Callback.of(_ -> {}, Assertions::fail)));
    settle();

    assertThat(former.view(ward).orElseThrow().origin().joined().size()).isPositive();
    assertThat(messagesOn(former).getFirst()).matches(Message::disowned);
  }

  @Test
  void aDeviceThatJoinsAtACheckpointShowsNothingBeforeItKnowsWhatIsDisowned() {
    switchOff(sister, nurse);
    send(doctor, "give 50 mg");
    switchOff(doctor);
    revokeUndated(doctor);
    sister.start();
    settle();
    lengthen();
    SimulatedDevice fresh = enrol("nurse");
    fresh.setLie(
        ServerRole.RELAY,
        frame -> Lie.parse(frame).getProofs().getRoster().isEmpty() ? List.of(frame) : List.of());
    settle();
    assertThat(fresh.view(ward).orElseThrow().roster().isVerified()).isFalse();
    assertThat(messagesOn(fresh)).isEmpty();

    fresh.setLie(ServerRole.RELAY, List::of);
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(fresh).getFirst()).matches(Message::disowned);
  }

  @Test
  void aSearchFetchesTheKeyToAnEarlierTitle() {
    rename("Covid cohort");
    for (int i = 0; i < 12; i++) {
      change(sister, removal(nurse.user()));
      change(
          sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
      rename(i == 0 ? "Isolation" : "Respiratory");
    }
    lengthen();
    SimulatedDevice fresh = enrol("doctor");
    settle();

    assertThat(search(fresh, "Isolation").matches()).map(Summary::id).containsExactly(ward);
    assertThat(search(fresh, "Maternity").all()).isEmpty();
  }

  @Test
  void aTitleThatCannotBeReadIsNotTakenForNoMatch() {
    SimulatedDevice keyless = loseEveryKey();

    assertThat(search(keyless, "Ward").undecided()).map(Summary::id).containsExactly(ward);
  }

  @Test
  void aWardOfTwoGetsItsKeeperFromADeviceThatCannotReadItsTitle() {
    change(sister, removal(nurse.user()));
    SimulatedDevice keyless = loseEveryKey();
    UserId keeper = enrol("records").user();
    site.authority().nameKeeper(Optional.of(keeper), false);
    settle();

    send(keyless, "give 5 mg");

    assertThat(keyless.view(ward).orElseThrow().access().charter().isKeeper(keeper)).isTrue();
  }

  @Test
  void aLostKeyUnderWhichNothingWasWrittenBlocksNoExtract() {
    SimulatedDevice keyless = loseEveryKey();
    send(keyless, "give 5 mg");

    assertThat(
            failureOf(
                ask(keyless, it -> it.conversation(ward).extract(0, Long.MAX_VALUE)), keyless))
        .isEmpty();
  }

  @Test
  void aFormerMemberMakesNoExportThatWouldAuditAsABrokenLink() {
    switchOff(nurse);
    send(sister, "old result");
    change(sister, removal(nurse.user()));
    change(sister, new Control.Erase(2));
    nurse.start();
    settle();

    assertThat(failureOf(ask(nurse, it -> it.conversation(ward).history().export(false)), nurse))
        .hasValueSatisfying(why -> assertThat(why).contains("without its body"));
  }

  @Test
  void membersSeeAnOrderToErase() {
    send(sister, "old result");
    change(sister, new Control.Erase(2));

    List<Item> items = new ArrayList<>();
    nurse.run(
        it ->
            it.conversation(ward)
                .history()
                .from(0, 9, Callback.of(items::addAll, Assertions::fail)));
    settle();

    assertThat(((MembershipChange) items.getLast()).describeCause(UserId::name))
        .contains("ordered the messages before #2 erased");
  }

  @Test
  void theKeeperIsGivenNoticeOfAnOrderToErase() {
    SimulatedDevice keeper = enrol("records");
    site.authority().nameKeeper(Optional.of(keeper.user()));
    settle();
    send(sister, "old result");

    change(sister, new Control.Erase(2));

    List<Notice> notices = ask(keeper, DeviceCore::notices);
    assertThat(notices)
        .singleElement()
        .extracting(Notice::text)
        .asString()
        .contains("sister ordered messages erased in “Ward 7”");
  }

  private SimulatedDevice loseEveryKey() {
    switchOff(sister, doctor, nurse);
    SimulatedDevice keyless = enrol("sister");
    settle();
    return keyless;
  }

  /** Past the length at which a new device joins at a checkpoint. */
  private void lengthen() {
    for (int i = 0; i < 2200; i++) {
      beginSending(sister, "routine");
    }
    world.runFor(Duration.ofMinutes(1));
  }

  private void rename(String title) {
    sister.run(it -> it.conversation(ward).rename(title, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private static Control removal(UserId user) {
    return new Control.Members(List.of(user), List.of());
  }

  private RecordSearch.Findings search(SimulatedDevice device, String words) {
    List<RecordSearch.Findings> found = new ArrayList<>();
    device.run(
        it -> it.findRecords(words, Optional.empty(), Callback.of(found::add, Assertions::fail)));
    world.runUntil(() -> !found.isEmpty(), Duration.ofMinutes(1));
    return found.getFirst();
  }

  private Optional<String> failureOf(Parts file, SimulatedDevice device) {
    List<String> failures = new ArrayList<>();
    for (int part = 0; part < 100 && failures.isEmpty() && !file.isWhole(); part++) {
      device.run(_ -> file.next(Callback.of(_ -> {}, why -> failures.add(why.getMessage()))));
      settle();
    }
    assertThat(file.isWhole()).isEqualTo(failures.isEmpty());
    return failures.stream().findFirst();
  }
}
