package org.chainmail.cli;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Content;
import org.chainmail.cluster.Waiting;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * What other commands send from this device while a message waits for a file, or for its turn.
 * Readers cannot cheaply tell that it waited, so it declares the last of those as unseen.
 */
final class LaterWords {
  /** A long queue of requests must not list a long outbox for each. */
  private static final Duration LOOK_AGAIN = Duration.ofMillis(20);

  private static final int REACH = 1024;

  /** The last words of another command, as far as a part has been read. */
  private record Scan(long through, @Nullable Message last) {}

  private final Device device;
  private final Duration patience;
  private final BooleanSupplier holdsUpOthers;
  private final Set<SendId> own =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder().maximumSize(8L * REACH).<SendId, Boolean>build().asMap());
  private final Map<ConversationId, Scan> scans = new HashMap<>();
  private final Map<ConversationId, RequestTime> looked = new HashMap<>();

  LaterWords(Device device, Duration patience, BooleanSupplier holdsUpOthers) {
    this.holdsUpOthers = holdsUpOthers;
    this.device = device;
    this.patience = patience;
  }

  /** For what an earlier request has sent in another way. */
  void onEarlier(SendId send) {
    own.add(send);
  }

  /** Waits for later words that are ahead of it in the outbox, to say where they landed. */
  Send send(Content content, Conversation conversation, SendOptions given, RequestTime came) {
    SendId id = given.id().orElseGet(SendId::random);
    SendOptions options = given.withId(id);
    if (came.hasWaited()) {
      // Readers look behind a file, and a strict send is refused if anything follows its "seen".
      boolean seenIsEnough =
          given.strict() || (content.file().isPresent() && !given.skipped().contains(0));
      Optional<Long> last = lastLanded(conversation, came);
      if (last.isEmpty() && !seenIsEnough) {
        awaitPending(conversation, given.expiry(), came);
        last = lastLanded(conversation, came);
      }
      if (last.isPresent()) {
        long later = last.get();
        long seen = Math.min(given.seen().orElse(later), later - 1);
        options =
            seenIsEnough
                ? options.withSeen(seen)
                : options
                    .withSeen(later)
                    .withSkipped(given.skipped().plus(Spans.of(seen + 1, later)));
      }
    }
    own.add(id);
    return content.sendTo(conversation, options.withAge(came.age()));
  }

  private void awaitPending(Conversation conversation, Duration expiry, RequestTime came) {
    RequestTime last = looked.get(conversation.id());
    if (last != null && last.age().compareTo(LOOK_AGAIN) < 0) {
      return;
    }
    long since = System.currentTimeMillis() - came.age().toMillis() + Crossings.SLACK_MILLIS;
    for (Unsent send : conversation.unsent().join()) {
      if (send.outcome().equals(Outcome.PENDING)
          && send.writtenAtMillis() > since
          && !own.contains(send.id())
          && !Content.isRemark(send.payload())) {
        awaitOutcome(send, expiry.minus(came.age()));
      }
    }
    looked.put(conversation.id(), RequestTime.now());
  }

  /** Patience runs from when the words were written, so that they hold a queue up only once. */
  private void awaitOutcome(Unsent words, Duration life) {
    boolean _ =
        Waiting.until(
            life,
            () -> {
              if (!device.outcome(words.id()).join().equals(Optional.of(Outcome.PENDING))) {
                return true;
              }
              if (System.currentTimeMillis() - words.writtenAtMillis() > patience.toMillis()
                  && holdsUpOthers.getAsBoolean()) {
                throw new CommandFailure(
                    "A message that this device was given later is still pending there, and this one would land after it. Nothing was sent.");
              }
              return false;
            });
  }

  private Optional<Long> lastLanded(Conversation conversation, RequestTime came) {
    Summary summary = DeviceAction.stored(conversation).orElse(null);
    if (summary == null) {
      return Optional.empty();
    }
    Scan scan = scans.compute(conversation.id(), (_, it) -> readOn(summary, it));
    Message last = scan.last;
    if (last == null) {
      return Optional.empty();
    }
    long ago =
        device.thread().call(core -> core.time().hospitalMillis()).join() - last.writtenAtMillis();
    // One that is dated in the future had a fast clock.
    return ago > -Crossings.SLACK_MILLIS && ago < came.age().toMillis() - Crossings.SLACK_MILLIS
        ? Optional.of(last.index())
        : Optional.empty();
  }

  private Scan readOn(Summary part, @Nullable Scan before) {
    long next = before == null ? 0 : before.through + 1;
    long from = Math.max(next, Math.max(part.oldest(), part.shown() - REACH));
    List<Item> items =
        from > part.shown()
            ? List.of()
            : device
                .thread()
                .call(core -> core.conversation(part.id()).history().tryBetween(from, part.shown()))
                .join()
                .orElse(List.of());
    Hash here = device.certificate().device().id();
    Message last = before == null ? null : before.last;
    for (Message message : Item.messagesIn(items)) {
      if (message.sender().device().id().equals(here)
          && message
              .letter()
              .filter(it -> !own.contains(it.id()) && !Content.isRemark(it.payload()))
              .isPresent()) {
        last = last != null && last.writtenAtMillis() > message.writtenAtMillis() ? last : message;
      }
    }
    return new Scan(part.shown(), last);
  }
}
