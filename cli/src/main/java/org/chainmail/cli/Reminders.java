package org.chainmail.cli;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Refusal;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Reading;
import org.chainmail.cluster.Waiting;
import org.chainmail.device.content.ConversationReading;

/** What the page shows as banners, on standard error. */
record Reminders(DeviceAction action, Device device, Conversation conversation) {
  /** After messages were printed: what still calls for attention, among them or not. */
  void tellReader(Reading reading) {
    if (!action.json) {
      Summary summary = conversation.summary().join();
      ConversationReading.Overview overview = reading.overview(summary);
      summary.restoreCaution().filter(_ -> summary.successor().isEmpty()).ifPresent(action::tell);
      List<Message> owed = overview.annotations().owedBy(device.user());
      Predicate<Message> isUntaken =
          it -> overview.annotations().alertOf(it).filter(AlertState::isOpen).isPresent();
      tellOf(
          owed,
          isUntaken.negate(),
          "URGENT, and not acknowledged by you: %s. See 'chainmail acknowledge'.");
      tellOf(owed, isUntaken, "ALERT, and taken by nobody: %s. See 'chainmail take'.");
      if (overview.unread().unchecked() > 0) {
        action.tell(
            "%,d older entries were not checked for urgent messages."
                .formatted(overview.unread().unchecked()));
      }
      List<Message> awaited = overview.annotations().awaitedBy(device.user());
      if (summary.status().waitingFor().contains(Status.Wait.SUCCESSOR)
          && owed.size() + awaited.size() > 0) {
        action.tell("No acknowledgement gets through while this conversation is closed, so phone.");
      }
      tellOf(awaited, isUntaken.negate(), "Not everyone has acknowledged your urgent %s.");
      tellOf(awaited, isUntaken, "Nobody has taken your alert %s.");
    }
    tellAuthor();
  }

  private void tellOf(List<Message> calls, Predicate<Message> which, String pattern) {
    List<Message> chosen = calls.stream().filter(which).toList();
    if (!chosen.isEmpty()) {
      action.tell(pattern.replace("%s", Spans.ofEach(chosen).toString()));
    }
  }

  /**
   * Of messages that went against the user's will, until readers know, and of a clock that is
   * wrong.
   */
  void tellAuthor() {
    List<Overruled> overruled = conversation.explainOverruled().join();
    if (!overruled.isEmpty()) {
      boolean _ = Waiting.until(action.patience, () -> !device.isOnline() || !hasPendingRemark());
    }
    for (Overruled message : overruled) {
      Outcome remark =
          device.outcome(Citation.remarkOn(message).remarkId()).join().orElse(Outcome.PENDING);
      boolean isHere = message.part().equals(conversation.id());
      action.tell(
          "#%d%s WAS SENT: it had already left when %s. %s To withdraw it, send%s with --correct %d."
              .formatted(
                  message.index(),
                  isHere ? "" : " of part " + message.part(),
                  message.stop() == Refusal.CANCELLED ? "you cancelled it" : "it expired",
                  remark instanceof Outcome.Saved
                      ? "Readers are told so."
                      : "Readers have not been told so yet.",
                  isHere ? "" : " to that part",
                  message.index()));
      if (!remark.equals(Outcome.PENDING)) {
        conversation.dismiss(message.id());
      }
    }
    long errorMinutes = Duration.ofMillis(device.time().join().errorMillis()).toMinutes();
    if (errorMinutes != 0) {
      action.tell(
          "This device's clock is about %,d minutes %s. Messages are dated by the hospital's."
              .formatted(Math.abs(errorMinutes), errorMinutes > 0 ? "fast" : "slow"));
    }
  }

  private boolean hasPendingRemark() {
    return conversation.unsent().join().stream()
        .anyMatch(it -> it.outcome().equals(Outcome.PENDING) && Content.isRemark(it.payload()));
  }
}
