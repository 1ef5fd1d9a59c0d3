package org.chainmail.cli;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.Status;
import org.chainmail.client.Unsent;
import org.chainmail.client.UnsentChange;
import org.chainmail.client.content.Content;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "outbox",
    description =
        "Try pending messages and changes again, and list those pending, refused or of unknown fate.")
final class OutboxCommand extends DeviceAction {
  @Parameters(paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Option(
      names = "--cancel",
      description = "Stop trying. The chain decides, so one may still turn out saved.")
  boolean cancel;

  @Option(
      names = "--clear",
      description = "Forget those that are no longer tried, after listing them.")
  boolean clear;

  @Override
  void checkUsage() {
    if (shared != null) {
      throw misuse("A shared PC keeps no outbox between commands. Read the conversation instead");
    }
  }

  @Override
  boolean opensOffline() {
    return cancel;
  }

  @Override
  int run(Device device) throws Exception {
    Conversation conversation =
        cancel ? new ConversationFinder(this, device).toCancelIn(name) : find(device, name);
    List<Listed> unsent = listedIn(conversation);
    if (cancel) {
      pendingIn(conversation).forEach(conversation::cancel);
      device.resume();
    }
    awaitSettled(device, conversation);
    int status = Exit.DONE;
    for (Listed one : unsent) {
      Outcome outcome = device.outcome(one.id()).join().orElse(null);
      if (outcome == null) {
        status = Math.max(status, Exit.REFUSED); // It ended before its turn, as a notice has said.
        continue;
      }
      String text = one.text();
      print(
          "%s  %s: %s"
              .formatted(
                  Wording.time(one.writtenAtMillis()),
                  Wording.of(outcome),
                  Wording.indented(Legible.withHarmlessFormatting(text))),
          Wording.json(conversation.id(), one.id(), outcome)
              .put("text", text)
              .put("change", one.isChange()));
      if (outcome instanceof Outcome.Saved saved) {
        new LaterNumbers(this, device, name, conversation)
            .onSavedIn(saved.receipt().conversation());
      }
      status = Math.max(status, Exit.of(outcome));
      if (clear && (outcome instanceof Outcome.Refused || outcome.equals(Outcome.UNKNOWN))) {
        conversation.dismiss(one.id());
      }
    }
    if (awaitsWitness(conversation)) {
      status = Math.max(status, Exit.PENDING);
    } else if (unsent.isEmpty()) {
      tell("Nothing is pending or refused: every message and change from this device is saved.");
    }
    new Reminders(this, device, conversation).tellAuthor();
    return conclude(conversation, status);
  }

  private void awaitSettled(Device device, Conversation conversation) throws InterruptedException {
    Semaphore settled = new Semaphore(0);
    Semaphore changed = new Semaphore(0);
    device.listen(
        new DeviceListener() {
          @Override
          public void onSettled(ConversationId id, SendId send, Outcome outcome) {
            settled.release();
          }

          @Override
          public void onChanged(ConversationId id) {
            changed.release();
          }
        });
    while (!pendingIn(conversation).isEmpty()
        && settled.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS)) {
      settled.drainPermits();
    }
    long endNanos = System.nanoTime() + patience.toNanos();
    while (awaitsWitness(conversation)
        && System.nanoTime() < endNanos
        && changed.tryAcquire(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      changed.drainPermits();
    }
  }

  private static boolean awaitsWitness(Conversation conversation) {
    return stored(conversation)
        .filter(summary -> summary.status().waitingFor().contains(Status.Wait.RECORD))
        .isPresent();
  }

  static List<SendId> pendingIn(Conversation conversation) {
    return listedIn(conversation).stream()
        .filter(it -> it.outcome().equals(Outcome.PENDING))
        .map(Listed::id)
        .toList();
  }

  private static List<Listed> listedIn(Conversation conversation) {
    return Stream.concat(
            conversation.unsent().join().stream().map(Listed::of),
            conversation.unsentChanges().join().stream().map(Listed::of))
        .sorted(Comparator.comparingLong(Listed::writtenAtMillis))
        .toList();
  }

  private record Listed(
      SendId id, String text, boolean isChange, long writtenAtMillis, Outcome outcome) {
    static Listed of(Unsent message) {
      String text =
          Content.in(message.payload())
              .map(Content::describe)
              .orElse("(" + message.payload() + ")");
      return new Listed(message.id(), text, false, message.writtenAtMillis(), message.outcome());
    }

    static Listed of(UnsentChange change) {
      String text = "[change] " + change.description();
      return new Listed(change.id(), text, true, change.writtenAtMillis(), change.outcome());
    }
  }
}
