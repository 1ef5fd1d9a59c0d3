package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class FailingListenerTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice bot = ward.enrol("bot");
  private final ConversationId id = ward.found(doctor, bot);

  @Test
  void aReaderThatThrowsOnOneMessageIsGivenTheRest() {
    List.of("1", "two", "3").forEach(text -> doctor.send(id, text));
    ward.settle();
    List<Integer> parsed = new ArrayList<>();

    bot.step(
        () ->
            bot.core
                .conversation(id)
                .history()
                .follow(
                    0,
                    it -> parsed.add(Integer.parseInt(it.text().orElseThrow())),
                    _ -> {},
                    () -> true));

    assertThat(parsed).containsExactly(1, 3);
    assertThat(bot.host.reported).singleElement().isInstanceOf(NumberFormatException.class);
  }

  @Test
  void anErrorInAListenerIsReportedAndStopsNothing() {
    Error odd = new NoClassDefFoundError("a parser");
    bot.core.listen(
        new DeviceListener() {
          @Override
          public void onMessage(Message message) {
            if (message.index() == 1) {
              throw odd;
            }
          }
        });
    doctor.send(id, "odd");
    // Not through the ward, which takes any report for a failure.
    ward.relay.onFrame(doctor.certificate(), TestWard.parse(doctor.connection.written.remove()));
    bot.step(() -> bot.connection.events.onFrame(bot.inbox.remove().toByteArray()));
    assertThat(bot.host.reported).containsExactly(odd);
    bot.host.reported.clear();

    SendId next = bot.send(id, "K 6.4");
    ward.settle();

    assertThat(bot.outcomes.get(next)).isInstanceOf(Outcome.Saved.class);
  }
}
