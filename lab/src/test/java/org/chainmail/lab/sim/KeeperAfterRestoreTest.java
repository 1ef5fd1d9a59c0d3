package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

/** Under a policy that covers only wards, a restore does not change where the keeper sits. */
class KeeperAfterRestoreTest extends DisasterWard {
  private final SimulatedDevice keeper = enrol("records");

  @Test
  void itStaysInAHeldChat() {
    nameKeeper(true);
    ConversationId chat = untitled(doctor);
    change(keeper, chat, new Control.Hold(true));
    nameKeeper(false);

    assertThat(isKeptAfterTwoRestores(chat)).isTrue();
  }

  @Test
  void itStaysInAGroupThatHasShrunkToTwo() {
    nameKeeper(false);
    ConversationId group = untitled(doctor, nurse);
    change(sister, group, new Control.Members(List.of(nurse.user()), List.of()));

    assertThat(isKeptAfterTwoRestores(group)).isTrue();
  }

  @Test
  void itStaysOutOfAChatThatItHadLeft() {
    nameKeeper(true);
    ConversationId chat = untitled(doctor);
    nameKeeper(false);

    assertThat(isKeptAfterTwoRestores(chat)).isFalse();
  }

  @Test
  void itJoinsAQuietWardWhoseShardClosedBeforeItWasSeated() {
    loseAllSince(relay.backUp());
    nameKeeper(false);
    world.runFor(Duration.ofMinutes(2));

    resume();
    world.runFor(Duration.ofMinutes(2));

    assertThat(keeper.view(ward)).as("the keeper's copy").isPresent();
  }

  @Test
  void itJoinsAWardThatWasFoundedJustBeforeTheRestore() {
    nameKeeper(false);
    world.runFor(Duration.ofMinutes(2));
    NewConversation plan = NewConversation.of("Ward 9", List.of(doctor.user()));
    SendWatcher thenAllStops =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            relay.nodes().forEach(node -> node.machine().kill());
          }
        };
    List<Long> backup = relay.backUp();
    sister.run(it -> it.found(plan, it.newSendId(), thenAllStops));
    settle();

    restore(backup);
    world.runFor(Duration.ofMinutes(2));

    assertThat(keeper.views()).extracting(View::title).contains("Ward 9");
  }

  private boolean isKeptAfterTwoRestores(ConversationId first) {
    for (int i = 0; i < 2; i++) {
      restore(relay.backUp());
      post(sister, first, Content.of("we go on"), PATIENT);
      settle();
    }
    List<ConversationId> parts = now(sister, it -> it.conversation(first).history().parts());
    assertThat(parts).hasSize(3);
    return summaryOn(sister, parts.getLast()).charter().isKeeper(keeper.user());
  }

  private void nameKeeper(boolean coversChats) {
    site.authority().nameKeeper(Optional.of(keeper.user()), coversChats);
    settle();
  }

  private ConversationId untitled(SimulatedDevice... others) {
    NewConversation plan =
        NewConversation.of("", Stream.of(others).map(SimulatedDevice::user).toList());
    sister.run(it -> it.found(plan, it.newSendId(), SendWatcher.NONE));
    settle();
    ConversationId id =
        sister.recorder().heardOf().stream().filter(it -> !it.equals(ward)).findAny().orElseThrow();
    post(sister, id, Content.of("hello"), PATIENT);
    assertThat(summaryOn(sister, id).charter().isKeeper(keeper.user())).isTrue();
    return id;
  }

  private void change(SimulatedDevice device, ConversationId id, Control control) {
    device.run(it -> it.conversation(id).change(control, it.newSendId(), SendWatcher.NONE));
    settle();
  }
}
