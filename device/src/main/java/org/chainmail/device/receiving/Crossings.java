package org.chainmail.device.receiving;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.RecentAuthors;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Decides which messages are crossed: written without sight of someone else's earlier message. A
 * {@linkplain Content#isRemark remark} neither crosses nor is crossed, since it orders nothing.
 */
public final class Crossings {
  /** Messages that are dated closer than this may have been written in either order. */
  public static final long SLACK_MILLIS = 500;

  private static final int SCAN_ENTRIES = 16;

  /** As in {@link Message}. */
  record Found(boolean crossed, boolean onlyErased, OptionalLong overtakenBy) {}

  private final ConversationState state;
  private final LastWords lastWords;

  /** Every entry from this index on has been looked at. */
  private long knownFrom = Long.MAX_VALUE;

  private long lastMessage = -1;
  private @Nullable UserId lastAuthor;
  private long lastMessageByAnother = -1;
  private @Nullable Hash lastDevice;
  private long lastMessageFromAnotherDevice = -1;

  public Crossings(ConversationState state) {
    this.state = state;
    lastWords = new LastWords(state, this::counts);
  }

  /** Every message from this index on will be given to {@link #of}, in order. */
  void startAt(long index) {
    knownFrom = Math.min(knownFrom, index);
  }

  Found of(StoredEntry stored, Optional<Letter> letter) {
    if (isRemark(letter)) {
      return new Found(false, false, OptionalLong.empty());
    }
    UserId author = stored.entry().sender().subject();
    boolean crossed =
        letter.filter(Letter::isFromFeed).isEmpty()
            && (letter.filter(it -> it.missedBeforeRestore() || !it.skipped().isEmpty()).isPresent()
                || followsAnother(author, seen(stored.entry(), letter)));
    OptionalLong overtakenBy =
        letter.isEmpty() || letter.get().isFromFeed()
            ? OptionalLong.empty()
            : writtenLaterElsewhere(stored, letter.get(), crossed);
    if (overtakenBy.isEmpty() && letter.isPresent()) {
      overtakenBy = writtenDuringUpload(stored, letter.get());
    }
    note(stored);
    lastWords.note(stored);
    return new Found(
        crossed, crossed && letter.filter(this::missedOnlyErased).isPresent(), overtakenBy);
  }

  /** For the message last noted. Erasure takes the oldest first, so the newest entry decides. */
  private boolean missedOnlyErased(Letter letter) {
    return !letter.missedBeforeRestore()
        && letter.skipped().isEmpty()
        && (lastMessageByAnother < state.view().access().erasedBefore() || state.isRestored())
        && state.entries(lastMessageByAnother, lastMessageByAnother).stream()
            .anyMatch(it -> it.entry().isErased());
  }

  /** Unless it is crossed, all since what it had seen is its author's own. */
  private OptionalLong writtenLaterElsewhere(StoredEntry message, Letter letter, boolean crossed) {
    Entry entry = message.entry();
    long seen = seen(entry, Optional.of(letter));
    long lastElsewhere =
        entry.header().device().equals(lastDevice) ? lastMessageFromAnotherDevice : lastMessage;
    long other = crossed ? lastWords.elsewhereBefore(message, seen) : lastElsewhere;
    boolean isLater =
        other > seen
            && state.entries(other, other).stream()
                .flatMap(stored -> state.open(stored.entry()).stream())
                .anyMatch(later -> later.writtenAtMillis() > letter.writtenAtMillis());
    return isLater ? OptionalLong.of(other) : OptionalLong.empty();
  }

  /**
   * A device's own messages keep their order, except that one can wait for a file. A feed's, or one
   * that waited behind another's file, says so by skipping the very entry that it gives as seen.
   */
  private OptionalLong writtenDuringUpload(StoredEntry message, Letter letter) {
    Entry entry = message.entry();
    long seen = seen(entry, Optional.of(letter));
    long from = Math.max(seen + 1, message.index() - RecentAuthors.REACH);
    long through = message.index() - 1;
    if (letter.isFromFeed() || Content.chunksIn(letter.payload()).isEmpty()) {
      if (seen == 0 || !letter.skipped().contains(seen)) {
        return OptionalLong.empty();
      }
      from = seen;
      through = seen;
    }
    long after = letter.writtenAtMillis() + SLACK_MILLIS;
    return state
        .dates()
        .lastAfter(after, entry.header().device(), state, from, through, this::counts);
  }

  /** Whether someone else has written since an index. */
  public static boolean hasNewsFor(UserId author, long seen, ConversationState state) {
    Crossings crossings = new Crossings(state);
    crossings.startAt(state.view().head().index() + 1);
    return crossings.followsAnother(author, seen);
  }

  /** Those that the device holds among the nearest {@code reach} entries. It decrypts each. */
  public List<Long> missedBy(Message message, int reach) {
    long index = message.index();
    List<StoredEntry> own = state.entries(index, index);
    if (!message.crossed() || own.isEmpty()) {
      return List.of();
    }
    Spans unseen =
        Spans.of(seen(own.getFirst().entry(), message.letter()) + 1, index - 1)
            .plus(message.letter().map(Letter::skipped).orElse(Spans.NONE).through(index - 1));
    return unseen.minus(Spans.of(0, unseen.last() - reach)).list().stream()
        .flatMap(span -> state.entries(span.from(), span.through()).stream())
        .filter(stored -> !isBy(message.author(), stored) || overtook(stored, message))
        .filter(this::counts)
        .map(StoredEntry::index)
        .toList();
  }

  /** Whether its author wrote this after a message that landed after it, and says so. */
  private boolean overtook(StoredEntry stored, Message late) {
    return late.letter().filter(it -> it.skipped().contains(stored.index())).isPresent()
        && state
            .open(stored.entry())
            .filter(letter -> letter.writtenAtMillis() >= late.writtenAtMillis())
            .isPresent();
  }

  /** Whether some spans may hold an entry of someone else. */
  public static boolean holdsAnother(Spans spans, UserId author, ConversationState state) {
    return spans.list().stream()
        .anyMatch(
            span ->
                span.from() < Math.max(1, state.view().origin().oldest())
                    || span.through() - span.from() > Limits.BASE_REACH
                    || !state.entries(span.from(), span.through()).stream()
                        .allMatch(stored -> isBy(author, stored)));
  }

  private static boolean isBy(UserId author, StoredEntry stored) {
    return stored.entry().sender().subject().equals(author);
  }

  /** Nobody can have read more than their device had verified. */
  private static long seen(Entry entry, Optional<Letter> letter) {
    long base = entry.header().base().index();
    return Math.min(base, letter.map(Letter::seen).orElse(base));
  }

  private boolean counts(StoredEntry stored) {
    Entry entry = stored.entry();
    return entry.header().kind() == Kind.MESSAGE && !isRemark(state.open(entry));
  }

  private static boolean isRemark(Optional<Letter> letter) {
    return letter.filter(it -> Content.isRemark(it.payload())).isPresent();
  }

  private void note(StoredEntry stored) {
    UserId author = stored.entry().sender().subject();
    Hash device = stored.entry().header().device();
    if (!device.equals(lastDevice)) {
      lastMessageFromAnotherDevice = lastMessage;
      lastDevice = device;
    }
    if (!author.equals(lastAuthor)) {
      lastMessageByAnother = lastMessage;
      lastAuthor = author;
    }
    lastMessage = stored.index();
  }

  private boolean followsAnother(UserId author, long seen) {
    while (true) {
      long another = author.equals(lastAuthor) ? lastMessageByAnother : lastMessage;
      if (another >= 0 || knownFrom <= seen + 1) {
        return another > seen;
      }
      if (!lookFurtherBack(seen + 1)) {
        return false; // The device lacks the rest, and a guess would mark a whole feed.
      }
    }
  }

  private boolean lookFurtherBack(long bound) {
    long from = Math.max(bound, knownFrom - SCAN_ENTRIES);
    List<StoredEntry> earlier = state.entries(from, knownFrom - 1);
    for (StoredEntry stored : earlier.reversed()) {
      knownFrom = stored.index();
      UserId author = stored.entry().sender().subject();
      if (lastDevice != null
          && lastMessageFromAnotherDevice < 0
          && !stored.entry().header().device().equals(lastDevice)
          && counts(stored)) {
        lastMessageFromAnotherDevice = stored.index();
      }
      if (lastMessageByAnother >= 0 || author.equals(lastAuthor) || !counts(stored)) {
        continue;
      }
      if (lastAuthor == null) {
        note(stored);
      } else {
        lastMessageByAnother = stored.index();
      }
    }
    if (!earlier.isEmpty()
        && lastMessageByAnother < 0
        && earlier.getFirst().entry().sender().subject().equals(lastAuthor)) {
      knownFrom = startOfStreak(earlier.getFirst(), bound);
    }
    return !earlier.isEmpty();
  }

  /**
   * Where a device's unbroken streak of entries begins, or the bound. A feed's streak may be
   * millions long, but seq and index rise together exactly within it, so it can be bisected.
   */
  private long startOfStreak(StoredEntry last, long bound) {
    Header header = last.entry().header();
    long low = bound;
    long high = last.index();
    for (long probe = low; low < high; probe = low + (high - low) / 2) {
      long seq = header.seq() - (last.index() - probe);
      boolean within =
          state.entries(probe, probe).stream()
              .map(stored -> stored.entry().header())
              .anyMatch(found -> found.seq() == seq && found.device().equals(header.device()));
      if (within) {
        high = probe;
      } else {
        low = probe + 1;
      }
    }
    return high;
  }
}
