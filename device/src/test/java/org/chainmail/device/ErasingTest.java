package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Repeats;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

/** What an admin's order to erase does to the members' own copies. */
class ErasingTest {
  private static final Duration WAKING = Duration.ofSeconds(20);

  private final TestWard ward = new TestWard(1);
  private final TestDevice admin = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private final ConversationId id = ward.found(admin, nurse);

  @Test
  void aFastClockErasesNothingEarlyThoughTheAuthorityIsSilent() {
    say(3);
    order(new Control.Erase(3));
    passDays(2);
    nurse.clockAhead = Duration.ofDays(40);
    passDays(2);
    assertThat(erasedOn(nurse)).isEmpty();

    nurse.clockAhead = Duration.ZERO;
    passDays(13);
    assertThat(erasedOn(nurse)).containsExactly(1L, 2L);
  }

  @Test
  void everyDeviceErasesItsCopiesAfterTwoWeeksThoughItRestarts() {
    say(300);
    order(new Control.Erase(300));
    passDays(14);
    assertThat(erasedOn(nurse)).isEmpty();

    nurse.open();
    passDays(2);

    for (TestDevice device : List.of(admin, nurse)) {
      assertThat(erasedOn(device)).hasSize(299).startsWith(1L).endsWith(299L);
      assertThat(device.alarms).isEmpty();
    }
    say(1);
    assertThat(nurse.texts).hasSize(301);
  }

  @Test
  void anErasedMessagesOutcomeIsNotGivenToOtherWordsUnderItsId() {
    SendOptions once = SendOptions.DEFAULT.withId(nurse.send(id, "give dose"));
    ward.settle();
    order(new Control.Erase(2));
    passDays(16);
    List<String> failures = new ArrayList<>();
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onFailed(ChainmailException why) {
            failures.add(why.getMessage());
          }
        };

    nurse.call(it -> it.conversation(id).send(Payload.ofText("stop dose"), once, watcher));
    ward.settle();

    assertThat(failures).containsExactly(Repeats.CANNOT_COMPARE);
  }

  @Test
  void anOrderInALongConversationWaitsOnlyForItsReading() {
    say(8300);
    ward.pass(Duration.ofSeconds(1));

    order(new Control.Erase(2));
    ward.pass(Duration.ofMillis(100));

    assertThat(viewOf(nurse).access().erasedBefore()).isEqualTo(2);
  }

  @Test
  void dailyOrdersDoNotPutEachOtherOff() {
    say(40);
    for (int day = 0; day < 32; day++) {
      order(new Control.Erase(day + 2));
      passDays(1);
    }
    assertThat(erasedOn(nurse)).hasSizeBetween(15, 18);
  }

  @Test
  void aForkedConversationKeepsItsMessages() {
    say(2);
    order(new Control.Erase(2));
    admin.cutOff();
    nurse.send(id, "stop dose");
    ward.settle();
    ward.relay.forgetNewest(id);
    admin.reachable = true;
    admin.send(id, "give dose");
    ward.pass(Duration.ofSeconds(10));
    assertThat(viewOf(nurse).standing().isForked()).isTrue();

    passDays(17);

    assertThat(erasedOn(nurse)).isEmpty();
  }

  @Test
  void aHoldThatIsPlacedAfterTheOrderKeepsTheCopiesUntilItIsLifted() {
    say(2);
    order(new Control.Erase(3));
    order(ward.authority.naming(nurse.user()).change(viewOf(admin).access()));
    post(nurse, new Control.Hold(true));
    passDays(17);
    assertThat(erasedOn(admin)).isEmpty();

    post(nurse, new Control.Hold(false));
    passDays(1);
    assertThat(erasedOn(admin)).containsExactly(1L, 2L);
  }

  @Test
  void aDeviceThatWasAwayLooksForAHoldBeforeItErases() {
    say(2);
    order(new Control.Erase(3));
    order(ward.authority.naming(nurse.user()).change(viewOf(admin).access()));
    passDays(1);
    admin.cutOff();
    post(nurse, new Control.Hold(true));
    passDays(17);

    admin.onTheWay = frame -> Optional.of(frame).filter(it -> !it.hasDelivery());
    admin.reachable = true;
    ward.pass(Duration.ofMinutes(1));
    ward.pushHead(ward.authorityMillis());
    ward.pass(Duration.ofMinutes(1));

    assertThat(viewOf(admin).access().charter().held()).isFalse();
    assertThat(erasedOn(admin)).isEmpty();
  }

  @Test
  void anOrderThatIsDisownedErasesNothing() {
    say(2);
    admin.onTheWay = frame -> Optional.of(frame).filter(it -> !it.hasDirectory());
    ward.authority.revoke(admin.certificate());
    ward.pushHead(ward.authorityMillis());
    order(new Control.Erase(3));
    admin.cutOff();
    assertThat(viewOf(nurse).access().erasedBefore()).isEqualTo(3);
    assertThat(viewOf(nurse).access().revoked()).contains(admin.certificate().id());

    passDays(17);

    assertThat(erasedOn(nurse)).isEmpty();
  }

  private View viewOf(TestDevice device) {
    return device.setup.store().view(id);
  }

  private void say(int count) {
    IntStream.range(0, count).forEach(_ -> admin.send(id, "obs"));
    ward.settle();
  }

  private void order(Control control) {
    post(admin, control);
  }

  private void post(TestDevice from, Control control) {
    from.step(
        () -> from.core.conversation(id).change(control, from.core.newSendId(), SendWatcher.NONE));
    ward.settle();
  }

  private void passDays(int days) {
    for (int day = 0; day < days; day++) {
      ward.skip(Duration.ofDays(1).minus(WAKING));
      ward.pass(WAKING);
      ward.pushHead(ward.authorityMillis());
    }
  }

  private List<Long> erasedOn(TestDevice device) {
    return device.setup.store().entries(id, 0, ward.relay.head(id)).stream()
        .filter(stored -> stored.entry().isErased())
        .map(StoredEntry::index)
        .toList();
  }
}
