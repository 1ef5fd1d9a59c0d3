package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.content.Content;
import org.junit.jupiter.api.Test;

/** What an open page does to be noticed, and what it says of those who will not notice. */
class AlertsTest extends WardTest {
  @Test
  void anUrgentMessageSoundsWithNoNotificationThoughItsConversationIsInFront() {
    tab.open("Triage")
        .page()
        .evaluate(
            """
            () => {
              const start = OscillatorNode.prototype.start;
              OscillatorNode.prototype.start = function (at) {
                this.addEventListener("ended", () => (globalThis.hasSounded = true));
                start.call(this, at);
              };
            }\
            """);

    arriveUrgently(Content.of("Come now"));

    tab.page().waitForFunction("() => globalThis.hasSounded");
  }

  @Test
  void anOrdinaryMessageDoesNotTakeTheNotificationOfAMentionAway() {
    tab.page()
        .evaluate(
            """
            () => {
              document.hasFocus = () => false;
              globalThis.shown = new Map();
              globalThis.Notification = class extends EventTarget {
                static permission = "granted";
                constructor(headline, { tag }) { super(); shown.set(tag, headline); }
                close() {}
              };
            }\
            """);
    oscar.say(ward, Content.of("@Nadia Karim bed 4?").mentioning(List.of(nadia.device().user())));
    tab.page().waitForFunction("() => shown.size > 0");

    arrive("Routine ", 1);

    tab.page()
        .waitForFunction("() => /You were mentioned,Message/.test([...shown.values()].join())");
  }

  @Test
  void aReplyToSomeoneWhoIsOffDutySaysSo() {
    oscar.say(ward, "Troponin is pending");
    oscar.device().goOffDuty(Instant.now().plus(Duration.ofHours(2)), Optional.empty()).join();

    tab.open("Triage").actOn("Troponin", "Reply");

    assertThat(tab.find(".off-duty")).containsText("is off duty until");
  }
}
