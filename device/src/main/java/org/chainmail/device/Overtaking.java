package org.chainmail.device;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.Letter;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.queue.Attempt;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Kind;

/**
 * A message that is given with an age may come after words that its device was given later. Readers
 * cannot cheaply tell, so it declares the last of those as unseen. Good for one step.
 */
final class Overtaking {
  private static final int REACH = 1024;

  private record Words(long index, long agoMillis) {}

  private final DeviceParts parts;
  private final Map<ConversationId, List<Words>> landed = new HashMap<>(0);

  /** When the newest words in each outbox were written. */
  private final Map<ConversationId, Long> pendingAtMillis = new HashMap<>(0);

  Overtaking(DeviceParts parts) {
    this.parts = parts;
  }

  /** Later words must land first, so that it can say where. */
  SendOptions awaitDeclared(ConversationId part, Payload payload, SendOptions given, Duration age) {
    if (pendingAtMillis.computeIfAbsent(part, this::newestPending)
        > parts.steps.wallMillis() - age.toMillis()) {
      throw new Attempt.NotYet();
    }
    ConversationState state = parts.conversations.get(part).state;
    long laterWithin = age.toMillis() - Crossings.SLACK_MILLIS;
    // Words that are dated in the future had a fast clock.
    long last =
        landed.computeIfAbsent(part, _ -> lastWordsIn(state)).stream()
            .filter(it -> it.agoMillis > -Crossings.SLACK_MILLIS && it.agoMillis < laterWithin)
            .mapToLong(Words::index)
            .findFirst()
            .orElse(-1);
    if (last < 0 || laterWithin <= 0 || given.skipped().contains(last)) {
      return given;
    }
    long seen = Math.min(given.seen().orElse(last), last - 1);
    // Readers look behind a file, and a strict send is refused if anything follows its "seen".
    if (given.strict() || (hasFile(payload) && !given.skipped().contains(0))) {
      return given.withSeen(seen);
    }
    if (last > state.shownBeforeStep()) {
      throw new Attempt.NotYet();
    }
    return given.withSeen(last).withSkipped(given.skipped().plus(Spans.of(seen + 1, last)));
  }

  private static boolean hasFile(Payload payload) {
    return !Content.chunksIn(payload).isEmpty();
  }

  private long newestPending(ConversationId part) {
    return parts.store.pending(part, Integer.MAX_VALUE).stream()
        .filter(
            it -> it.intent() instanceof Outgoing.Post post && !Content.isRemark(post.payload()))
        .mapToLong(Outgoing::writtenAtMillis)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** This device's last words, and those before them as long as they may have been overtaken. */
  private List<Words> lastWordsIn(ConversationState state) {
    List<Words> last = new ArrayList<>();
    long head = state.view().head().index();
    long oldest = Math.max(state.view().origin().oldest(), head - REACH);
    for (long index = head; index >= oldest; index--) {
      Letter letter =
          state.entries(index, index).stream()
              .map(StoredEntry::entry)
              .filter(it -> it.header().kind() == Kind.MESSAGE && !it.isErased())
              .filter(it -> it.header().device().equals(state.device()))
              .flatMap(it -> state.open(it).stream())
              .filter(it -> !Content.isRemark(it.payload()))
              .findAny()
              .orElse(null);
      if (letter != null) {
        last.add(new Words(index, parts.clock.now().hospitalMillis() - letter.writtenAtMillis()));
        boolean declaresLater = letter.seen() > 0 && letter.skipped().contains(letter.seen());
        if (!declaresLater && !hasFile(letter.payload())) {
          break;
        }
      }
    }
    return last;
  }
}
