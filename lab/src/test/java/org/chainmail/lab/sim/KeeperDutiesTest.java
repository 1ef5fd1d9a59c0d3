package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the records keeper is owed does not depend on how entries reach a device. */
class KeeperDutiesTest extends DisasterWard {
  private final SimulatedDevice keeper = enrol("records");

  @BeforeEach
  void nameTheKeeper() {
    switchOff(keeper, doctor, nurse);
    site.authority().nameKeeper(Optional.of(keeper.user()), false);
    world.runFor(Duration.ofMinutes(2));
  }

  @Test
  void aWardThatIsFoundedWithItsFirstMessageGetsTheKeeper() {
    NewConversation plan = NewConversation.of("Ward 8", List.of(doctor.user(), nurse.user()));
    sister.run(
        core ->
            core.found(
                plan,
                core.newSendId(),
                new SendWatcher() {
                  @Override
                  public void onQueued(ConversationId id) {
                    sister.run(it -> sendMany(it, id, 1));
                  }
                }));
    settle();
    keeper.start();
    settle();

    assertThat(keeper.views()).extracting(View::title).contains("Ward 8");
  }

  @Test
  void itIsToldOfAnErasureThatLiesBeforeItsCheckpoint() {
    post(sister, Content.of("give 10 mg"));
    change(sister, new Control.Erase(held(sister, "give 10 mg").index() + 1));
    sister.run(it -> sendMany(it, ward, 2 * Limits.CHECKPOINT_INTERVAL + 200));
    settle();
    keeper.start();
    settle();

    assertThat(keeper.view(ward).orElseThrow().origin().joined().size()).isPositive();
    assertThat(now(keeper, DeviceCore::notices))
        .extracting(Notice::kind)
        .containsExactly(Notice.Kind.ERASURE);
  }

  @Test
  void aWardMustLeaveItASeat() {
    List<UserId> others =
        IntStream.range(1, Limits.MEMBERS).mapToObj(it -> new UserId("u" + it)).toList();
    NewConversation plan = NewConversation.of("All nurses", others);

    sister.run(it -> it.found(plan, it.newSendId(), noted()));
    settle();

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.TOO_MANY_MEMBERS));
  }

  @Test
  @KnownIssue(failsAt = "the keeper of a ward that was full")
  void aWardThatWasFullBeforeItWasNamedGetsIt() {
    site.authority().nameKeeper(Optional.empty(), false);
    settle();
    byte[] key = doctor.certificate().claims().encryptionKey();
    List<UserId> others =
        IntStream.range(1, Limits.MEMBERS)
            .mapToObj(it -> site.authority().enrol("u" + it, key).certificate().subject())
            .toList();
    settle();
    sister.run(it -> it.found(NewConversation.of("All", others), it.newSendId(), noted()));
    settle();
    site.authority().nameKeeper(Optional.of(keeper.user()), false);
    world.runFor(Duration.ofMinutes(2));

    View full =
        sister.views().stream()
            .filter(it -> it.access().members().size() > 4)
            .findAny()
            .orElseThrow();
    if (!full.access().isMember(keeper.user())) {
      assertThat(now(sister, DeviceCore::notices)).anyMatch(it -> it.text().contains("is full"));
    }
    assertThat(full.access().charter().keeper())
        .as("the keeper of a ward that was full")
        .isPresent();
  }

  private static void sendMany(DeviceCore core, ConversationId id, int count) {
    IntStream.range(0, count)
        .forEach(
            _ ->
                core.conversation(id)
                    .send(Content.of("obs").toPayload(), PATIENT, SendWatcher.NONE));
  }
}
