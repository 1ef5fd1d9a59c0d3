package org.chainmail.cli;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Content;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.ConversationId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "outbox",
    description = "Try pending messages again, and list those pending, refused or of unknown fate.")
final class OutboxCommand extends DeviceAction {
  @Parameters(paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Option(
      names = "--cancel",
      description = "Stop trying. The chain decides, so a message may still turn out saved.")
  boolean cancel;

  @Option(
      names = "--clear",
      description = "Forget those that are no longer tried, after listing them.")
  boolean clear;

  @Override
  boolean opensOffline() {
    return cancel;
  }

  @Override
  int run(Device device) throws Exception {
    Conversation conversation =
        cancel ? new ConversationFinder(this, device).toCancelIn(name) : find(device, name);
    List<Unsent> unsent = conversation.unsent().join();
    if (cancel) {
      pendingIn(conversation).forEach(conversation::cancel);
      device.resume();
    }
    awaitSettled(device, conversation);
    int status = Exit.DONE;
    for (Unsent one : unsent) {
      Outcome outcome = device.outcome(one.id()).join().orElse(one.outcome());
      String text =
          Content.in(one.payload()).map(Content::describe).orElse("(" + one.payload() + ")");
      print(
          "%s  %s: %s"
              .formatted(
                  Wording.time(one.writtenAtMillis()),
                  Wording.of(outcome),
                  Wording.indented(Legible.withHarmlessFormatting(text))),
          Wording.json(conversation.id(), one.id(), outcome).put("text", text));
      status = Math.max(status, Exit.of(outcome));
      if (clear && (outcome instanceof Outcome.Refused || outcome.equals(Outcome.UNKNOWN))) {
        conversation.dismiss(one.id());
      }
    }
    if (unsent.isEmpty()) {
      tell("Nothing is pending or refused: every message from this device is saved.");
    }
    new Reminders(this, device, conversation).tellAuthor();
    return conclude(conversation, status);
  }

  private void awaitSettled(Device device, Conversation conversation) throws InterruptedException {
    Semaphore settled = new Semaphore(0);
    device.listen(
        new DeviceListener() {
          @Override
          public void onSettled(ConversationId id, SendId send, Outcome outcome) {
            settled.release();
          }
        });
    while (conversation.unsent().join().stream().anyMatch(OutboxCommand::isPending)
        && settled.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS)) {
      settled.drainPermits();
    }
  }

  static List<SendId> pendingIn(Conversation conversation) {
    return conversation.unsent().join().stream()
        .filter(OutboxCommand::isPending)
        .map(Unsent::id)
        .toList();
  }

  private static boolean isPending(Unsent unsent) {
    return unsent.outcome().equals(Outcome.PENDING);
  }
}
