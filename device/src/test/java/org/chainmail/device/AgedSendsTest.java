package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A correction that reaches its device late does not outrank what its author wrote meanwhile. */
class AgedSendsTest {
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final TestWard ward = new TestWard(1);
  private final TestDevice nurse = ward.enrol("nurse");
  private final TestDevice phone = ward.enrol("doctor");
  private final TestDevice tablet = ward.enrol("doctor");
  private final ConversationId id = ward.found(nurse, phone);

  @ParameterizedTest
  @CsvSource({
    "saved, false", "waiting, false", "elsewhere, false", "unheard, false",
    "saved, true", "waiting, true", "elsewhere, true", "unheard, true"
  })
  void theLaterVersionStands(String later, boolean withdraws) {
    Message order = order();
    if (later.equals("waiting") || later.equals("unheard")) {
      phone.cutOff();
    }
    ward.pass(PAUSE);
    (later.equals("saved") || later.equals("waiting") ? phone : tablet)
        .send(
            id,
            withdraws ? Content.withdrawing(order) : Content.of("1000 units").correcting(order));
    ward.pass(PAUSE);

    sendAged(Content.of("2000 units").correcting(order), PAUSE.multipliedBy(2));
    phone.reachable = true;
    phone.open();
    ward.pass(Duration.ofMinutes(1));

    assertThat(standing(order).isWithdrawn()).isEqualTo(withdraws);
    assertThat(standing(order).text()).isEqualTo(withdraws ? "" : "1000 units");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aWithdrawalThatWaitedLeavesALaterCorrection(boolean elsewhere) {
    Message order = order();
    ward.pass(PAUSE.multipliedBy(2));
    (elsewhere ? tablet : phone).send(id, Content.of("1000 units").correcting(order));
    ward.pass(PAUSE);

    sendAged(Content.withdrawing(order), PAUSE.multipliedBy(2));
    ward.pass(Duration.ofMinutes(1));

    assertThat(standing(order).text()).isEqualTo("1000 units");
  }

  @Test
  void itStillReplacesWhatWasWrittenBeforeIt() {
    Message order = order();
    tablet.send(id, Content.of("1000 units").correcting(order));
    ward.pass(PAUSE);
    phone.cutOff();
    phone.send(id, Content.of("1500 units").correcting(order));
    ward.pass(PAUSE.multipliedBy(2));

    SendId late = sendAged(Content.of("2000 units").correcting(order), PAUSE);
    phone.reachable = true;
    phone.open();
    ward.pass(Duration.ofMinutes(1));

    Optional<Outcome> outcome = phone.call(it -> it.outcome(late));
    assertThat(outcome).containsInstanceOf(Outcome.Saved.class);
    assertThat(standing(order).text()).isEqualTo("2000 units");
  }

  private Message order() {
    SendId first = phone.send(id, "5000 units");
    ward.settle();
    long index = ((Outcome.Saved) phone.outcomes.get(first)).index();
    return phone.call(it -> it.conversation(id).history().messageAt(index).orElseThrow());
  }

  private SendId sendAged(Content content, Duration age) {
    SendId send = phone.call(DeviceCore::newSendId);
    SendOptions options = SendOptions.DEFAULT.withId(send).withAge(age);
    phone.step(
        () -> phone.core.conversation(id).send(content.toPayload(), options, SendWatcher.NONE));
    return send;
  }

  private Content standing(Message order) {
    return nurse.call(
        it ->
            new ConversationReading(nurse.user(), it.conversation(id).history())
                .latest(order, List.of())
                .standing()
                .content()
                .orElseThrow());
  }
}
