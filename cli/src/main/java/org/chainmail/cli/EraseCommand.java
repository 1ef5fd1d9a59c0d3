package org.chainmail.cli;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Place;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.device.wards.ErasureCut;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description = "As an admin, order the relay to erase old messages. The chain still verifies.")
final class EraseCommand extends DeviceAction {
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
    List<Conversation> history = Successors.partsOf(device, conversation);
    for (Conversation part : history) {
      if (history.size() > 1 && !catchesUp(part)) {
        throw new CommandFailure(noAnswer() + " Nothing was ordered.");
      }
    }
    if (cutoff.before == null) {
      return eraseExpired(history, cutoffMillis(device));
    }
    long head = conversation.summary().get().head().index();
    if (cutoff.before > head + 1) {
      throw new CommandFailure(
          "The conversation ends at %d, so nothing was ordered.".formatted(head));
    }
    return order(history, Map.of(conversation.id(), cutoff.before));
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
    Map<ConversationId, Long> wanted = new HashMap<>();
    if (lacksTheStartOf(parts)) {
      tell(
          "This device lacks the part from before a restore, so nothing there was ordered erased.");
      worst = Exit.PENDING;
    }
    for (Conversation part : parts) {
      Expired expired = expiredIn(part, cutoffMillis);
      if (expired.before() > 0) {
        wanted.put(part.id(), expired.before());
      }
      if (expired.lacksKey()) {
        tell(
            "This device lacks a key, so it cannot date every message. Try again when a member is online.");
        worst = Math.max(worst, Exit.PENDING);
      }
    }
    if (wanted.isEmpty() && worst == Exit.DONE) {
      tell("No message is that old.");
    }
    return wanted.isEmpty() ? worst : Math.max(worst, order(parts, wanted));
  }

  private static boolean lacksTheStartOf(List<Conversation> parts) throws Exception {
    return parts.getFirst().summary().get().charter().restored().isPresent();
  }

  private static Condition together(Conversation part, Map<ConversationId, Long> cuts) {
    return new Condition.SparesTheRest(
        new Place(part.id(), cuts.getOrDefault(part.id(), 0L)),
        cuts.entrySet().stream().map(it -> new Place(it.getKey(), it.getValue())).toList());
  }

  private static boolean isLocked(Message message) {
    return message.legibility() == Message.Legibility.AWAITING_KEY;
  }

  private List<Message> messagesIn(List<Conversation> parts, Predicate<Message> wanted)
      throws Exception {
    List<Message> found = new ArrayList<>();
    for (Conversation part : parts) {
      List<Item> page = await(part.page(0, Long.MAX_VALUE));
      for (; !page.isEmpty(); page = await(part.page(page.getLast().index() + 1, Long.MAX_VALUE))) {
        Item.messagesIn(page).stream().filter(wanted).forEach(found::add);
      }
    }
    return found;
  }

  /** The oldest part first, since what may go from a later one depends on that. */
  private int order(List<Conversation> parts, Map<ConversationId, Long> wanted) throws Exception {
    List<Message> corrections =
        messagesIn(parts, it -> ErasureCut.isCorrection(it) || isLocked(it));
    Predicate<Message> goes = it -> it.index() < wanted.getOrDefault(it.conversation(), 0L);
    boolean keepsAVersion = parts.size() > 1 || !corrections.stream().allMatch(goes);
    if (keepsUnseen(parts, wanted)
        || (keepsAVersion && corrections.stream().anyMatch(EraseCommand::isLocked))) {
      tell(
          "This device lacks a key, so it cannot tell what the later messages depend on, and ordered nothing. Try again when a member is online.");
      return Exit.PENDING;
    }
    if (lacksTheStartOf(parts) && corrections.stream().anyMatch(goes)) {
      tell(
          "This device lacks the part from before a restore, so it cannot tell what was corrected there, and ordered nothing.");
      return Exit.PENDING;
    }
    Map<ConversationId, Long> cuts =
        ErasureCut.atMost(
            wanted,
            Lists.transform(parts, Conversation::id),
            withFirstVersions(parts, corrections));
    for (Conversation part : parts) {
      long before = cuts.getOrDefault(part.id(), 0L);
      if (before < wanted.getOrDefault(part.id(), 0L)) {
        tell(
            "Everything from %d on is kept, since another message would read differently without that version."
                .formatted(before));
      }
      int status =
          before == 0
              ? Exit.DONE
              : settle(part.requiring(together(part, cuts)).eraseBefore(before));
      if (status != Exit.DONE) {
        return status;
      }
      if (before > 0) {
        await(part.erasure());
      }
    }
    return Exit.DONE;
  }

  /** A device with no key at all shows nothing. */
  private static boolean keepsUnseen(List<Conversation> parts, Map<ConversationId, Long> wanted)
      throws Exception {
    for (Conversation part : parts) {
      Summary summary = part.summary().get();
      if ((parts.size() > 1 || wanted.getOrDefault(part.id(), 0L) <= summary.head().index())
          && summary.status().waitingFor().contains(Status.Wait.KEY)) {
        return true;
      }
    }
    return false;
  }

  /** Within one part, a first version never outlasts its corrections. */
  private List<Message> withFirstVersions(List<Conversation> parts, List<Message> corrections)
      throws Exception {
    if (parts.size() == 1 || corrections.isEmpty()) {
      return corrections.stream().filter(ErasureCut::isCorrection).toList();
    }
    Set<Hash> cited = corrections.stream().flatMap(ErasureCut::citedBy).collect(Collectors.toSet());
    return messagesIn(
        parts,
        it ->
            ErasureCut.isCorrection(it) || (it.content().isPresent() && cited.contains(it.hash())));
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
    List<Item> page = await(conversation.page(0, Long.MAX_VALUE));
    for (;
        !page.isEmpty();
        page = await(conversation.page(page.getLast().index() + 1, Long.MAX_VALUE))) {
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
