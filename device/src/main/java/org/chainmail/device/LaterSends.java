package org.chainmail.device;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.chainmail.client.Letter;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Kind;
import org.jspecify.annotations.Nullable;

/**
 * What a device has sent while a message waited outside its outbox. Readers cannot cheaply tell
 * that it waited, so it declares the last of those as unseen. For the device's thread only.
 */
public final class LaterSends {
  public static final int REACH = 1024;

  /** A long queue of requests must not list a long outbox for each. */
  private static final long LOOK_AGAIN_MILLIS = 20;

  public sealed interface Turn {}

  /** It holds only for this step, since another process may queue something in the next. */
  public record Go(SendOptions options) implements Turn {}

  /** Later words, written that long ago, have yet to land. */
  public record Wait(long ageMillis) implements Turn {}

  private record Words(long index, long writtenAtMillis) {}

  /** The last words, as far as a part has been read. */
  private record Scan(long through, @Nullable Words last) {}

  private final DeviceParts parts;
  private final Predicate<SendId> isEarlier;
  private final Map<ConversationId, Scan> scans = new HashMap<>();
  private final Map<ConversationId, Long> lookedAtMillis = new HashMap<>();

  LaterSends(DeviceParts parts, Predicate<SendId> isEarlier) {
    this.parts = parts;
    this.isEarlier = isEarlier;
  }

  /** For a message with these options, which give its age. */
  public Turn turnOf(ConversationId part, SendOptions given, boolean hasFile) {
    long laterWithin = given.age().toMillis() - Crossings.SLACK_MILLIS;
    if (laterWithin <= 0) {
      return new Go(given);
    }
    // Readers look behind a file, and a strict send is refused if anything follows its "seen".
    boolean seenIsEnough = given.strict() || (hasFile && !given.skipped().contains(0));
    ConversationState state = parts.conversations.get(part).state;
    Words last = scans.compute(part, (_, it) -> readOn(state, it)).last;
    long ago = last == null ? 0 : parts.clock.now().hospitalMillis() - last.writtenAtMillis;
    // One that is dated in the future had a fast clock.
    if (last == null || ago <= -Crossings.SLACK_MILLIS || ago >= laterWithin) {
      return seenIsEnough ? new Go(given) : behindOutbox(part, given, laterWithin);
    }
    long seen = Math.min(given.seen().orElse(last.index), last.index - 1);
    if (seenIsEnough) {
      return new Go(given.withSeen(seen));
    }
    if (last.index > state.shownBeforeStep()) {
      return new Wait(0); // A send cannot declare it yet.
    }
    return new Go(
        given
            .withSeen(last.index)
            .withSkipped(given.skipped().plus(Spans.of(seen + 1, last.index))));
  }

  private Turn behindOutbox(ConversationId part, SendOptions given, long laterWithin) {
    Long looked = lookedAtMillis.get(part);
    if (looked != null && parts.steps.nowMillis() - looked < LOOK_AGAIN_MILLIS) {
      return new Go(given);
    }
    for (Unsent send : new ConversationHistory(part, parts).unsent()) {
      long ago = parts.steps.wallMillis() - send.writtenAtMillis();
      if (send.outcome().equals(Outcome.PENDING)
          && ago < laterWithin
          && !isEarlier.test(send.id())
          && !Content.isRemark(send.payload())) {
        return new Wait(ago);
      }
    }
    lookedAtMillis.put(part, parts.steps.nowMillis());
    return new Go(given);
  }

  private Scan readOn(ConversationState state, @Nullable Scan before) {
    long head = state.view().head().index();
    long next = before == null ? 0 : before.through + 1;
    long from = Math.max(next, Math.max(state.view().origin().oldest(), head - REACH));
    Words last = before == null ? null : before.last;
    if (from <= head) {
      for (StoredEntry stored : state.entries(from, head)) {
        Letter letter =
            isOwnMessage(stored, state) ? state.open(stored.entry()).orElse(null) : null;
        if (letter != null
            && !isEarlier.test(letter.id())
            && !Content.isRemark(letter.payload())
            && (last == null || last.writtenAtMillis <= letter.writtenAtMillis())) {
          last = new Words(stored.index(), letter.writtenAtMillis());
        }
      }
    }
    return new Scan(head, last);
  }

  private static boolean isOwnMessage(StoredEntry stored, ConversationState state) {
    return stored.entry().header().kind() == Kind.MESSAGE
        && !stored.entry().isErased()
        && stored.entry().sender().device().id().equals(state.self().device().id());
  }
}
