package org.chainmail.cli;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description = "As an admin, order the relay to erase old messages. The chain still verifies.")
final class EraseCommand extends DeviceAction {
  private static final int PAGE = 1000;

  @Parameters(paramLabel = "CONV", description = CONVERSATION)
  String name;

  @ArgGroup(multiplicity = "1")
  Cutoff cutoff = new Cutoff();

  static final class Cutoff {
    @Option(names = "--before", paramLabel = "INDEX", description = "The first message to keep.")
    @Nullable Long before;

    @Option(
        names = "--keep-days",
        paramLabel = "DAYS",
        description = "Keep everything from the first message that was written this recently.")
    int days;
  }

  @Override
  int run(Device device) throws Exception {
    if (cutoff.before != null ? cutoff.before < 1 : cutoff.days < 1) {
      throw misuse("--before and --keep-days take a number from 1 up");
    }
    Conversation conversation = findToWrite(device, name);
    if (!catchesUp(conversation)) {
      throw new CommandFailure(noAnswer() + " Nothing was ordered.");
    }
    List<Conversation> parts = ConversationFinder.partsNamed(device, name, conversation);
    if (cutoff.before != null && parts.size() > 1) {
      throw new CommandFailure(
          "Numbers start again after a restore, so nothing was ordered. Give the id of a part, which 'read' shows, in place of the title.");
    }
    if (cutoff.before == null) {
      return eraseExpired(Successors.partsOf(device, conversation), cutoffMillis(device));
    }
    long head = conversation.summary().get().head().index();
    if (cutoff.before > head + 1) {
      throw new CommandFailure(
          "The conversation ends at %d, so nothing was ordered.".formatted(head));
    }
    return order(conversation, cutoff.before);
  }

  /** Erasure cannot be undone, so a message must be old by two clocks. */
  private long cutoffMillis(Device device) throws InterruptedException {
    try {
      Instant now = Comparators.min(await(device.authorityTime()), Instant.now());
      return now.minus(Duration.ofDays(cutoff.days)).toEpochMilli();
    } catch (ExecutionException | CommandFailure _) {
      throw new CommandFailure(
          "The authority did not give the date, and this computer's clock alone must not decide what is erased. Nothing was ordered.");
    }
  }

  /** Every part that restores have made, since retention is about the whole history. */
  private int eraseExpired(List<Conversation> parts, long cutoffMillis) throws Exception {
    int worst = Exit.DONE;
    boolean any = false;
    if (parts.getFirst().summary().get().charter().restored().isPresent()) {
      tell(
          "This device lacks the part from before a restore, so nothing there was ordered erased.");
      worst = Exit.PENDING;
    }
    for (Conversation part : parts) {
      if (parts.size() > 1 && !catchesUp(part)) {
        throw new CommandFailure(noAnswer() + " Nothing more was ordered.");
      }
      Expired expired = expiredIn(part, cutoffMillis);
      if (expired.before() > 0) {
        any = true;
        worst = Math.max(worst, order(part, expired.before()));
      }
      if (expired.lacksKey()) {
        tell(
            "This device lacks a key, so it cannot date every message. Try again when a member is online.");
        worst = Math.max(worst, Exit.PENDING);
      }
    }
    if (!any && worst == Exit.DONE) {
      tell("No message is that old.");
    }
    return worst;
  }

  private static boolean isLocked(Message message) {
    return message.legibility() == Message.Legibility.AWAITING_KEY;
  }

  private int order(Conversation part, long wanted) throws Exception {
    OptionalLong limit = await(part.erasableBefore(wanted));
    if (limit.isEmpty()) {
      tell(
          "This device lacks a key, so it cannot tell what the later messages depend on, and ordered nothing. Try again when a member is online.");
      return Exit.PENDING;
    }
    long before = limit.getAsLong();
    if (before < wanted) {
      tell(
          "Everything from %d on is kept, since a later message would read differently without that version."
              .formatted(before));
    }
    int status = settle(part.eraseBefore(before));
    if (status == Exit.DONE) {
      await(part.erasure());
    }
    return status;
  }

  /**
   * @param before the index after the leading messages that are all too old, or 0
   * @param lacksKey whether more may follow that the device cannot date
   */
  private record Expired(long before, boolean lacksKey) {}

  /**
   * Times are their authors' word, so this stops at the first doubt: a wrong clock must never cost
   * someone else's message.
   */
  private Expired expiredIn(Conversation conversation, long cutoffMillis) throws Exception {
    long end = 0;
    List<Item> page = await(conversation.from(0, PAGE));
    for (; !page.isEmpty(); page = await(conversation.from(page.getLast().index() + 1, PAGE))) {
      for (Message message : Item.messagesIn(page)) {
        boolean locked = isLocked(message);
        if (locked
            || message.letter().filter(l -> l.writtenAtMillis() >= cutoffMillis).isPresent()) {
          return new Expired(end, locked);
        }
        end = message.letter().isPresent() ? message.index() + 1 : end;
      }
    }
    // A device with no key at all shows nothing.
    return new Expired(
        end, conversation.summary().get().status().waitingFor().contains(Status.Wait.KEY));
  }
}
