package org.chainmail.device.content;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.content.Patient;
import org.chainmail.frames.Folding;
import org.chainmail.protocol.ConversationId;

/**
 * Finds the messages that hold every word asked for. It reads back through the conversations in
 * turn, first what the device has and then what the relay does, and keeps no index, so no second
 * copy of the plaintext is stored.
 */
public class MessageSearch {
  private static final int HITS_AT_ONCE = 50;

  /** Read whatever the time, so that a busy moment cannot hide last night's messages. */
  private static final int LEAST_PAGES = 8;

  private static final int FETCHED_AT_ONCE = 2048;
  private static final CharMatcher SPACING = CharMatcher.anyOf(" -");

  /** A longer run without a space is no word, but a passage in a script that uses none. */
  private static final int LONGEST_WORD = 24;

  /**
   * A message that matches.
   *
   * @param excerpt its opening, which may end before the words that match
   */
  public record Hit(Message message, String excerpt) {}

  /** Where a word that matches lies in a text, in UTF-16 units. The end is outside it. */
  public record Match(int start, int end) {}

  /** Why {@link #read} returned. */
  public enum Progress {
    ENOUGH,
    OUT_OF_TIME,
    NEEDS_RELAY
  }

  private record Cursor(ConversationId id, long oldestOnDevice, long next) {}

  private final Function<ConversationId, MessageSource> sources;
  private final Folding.Query query;
  private final Deque<Cursor> onDevice = new ArrayDeque<>();
  private final Deque<Cursor> onRelay = new ArrayDeque<>();
  private final List<Hit> found = new ArrayList<>();
  private final Corrections versions = new Corrections(List.of(), _ -> Optional.empty());
  private int untouched;
  private int owedPages = LEAST_PAGES;
  private long locked;
  private boolean behind;

  public MessageSearch(
      Function<ConversationId, MessageSource> sources, List<Summary> conversations, String typed) {
    this.sources = sources;
    this.query = Folding.query(fold(typed));
    if (!query.words().isEmpty()) {
      conversations.forEach(it -> queue(new Cursor(it.id(), it.oldest(), it.shown())));
      locked = conversations.stream().mapToLong(it -> it.head().index() - it.shown()).sum();
    }
    behind =
        conversations.stream()
            .map(Summary::status)
            .anyMatch(
                it -> it.missing().isPresent() || it.waitingFor().contains(Status.Wait.BACKLOG));
    untouched = onDevice.size();
  }

  /** The next hits, newest first. It reads on until it has enough, or its time is up. */
  public synchronized List<Hit> more(BooleanSupplier hasTime) {
    read(hasTime);
    return take();
  }

  /** Reads on, for a caller that cannot wait for all of {@link #more} at once. */
  public synchronized Progress read(BooleanSupplier hasTime) {
    // Every conversation's newest messages are read before the hits are counted.
    while (untouched > 0 || found.size() < HITS_AT_ONCE) {
      if (owedPages-- <= 0 && !hasTime.getAsBoolean()) {
        return Progress.OUT_OF_TIME;
      }
      if (!onDevice.isEmpty()) {
        untouched--;
        Cursor cursor = onDevice.remove();
        long from = startOfPage(cursor, MessageSource.PAGE_ENTRIES);
        take(cursor, from, sources.apply(cursor.id).between(from, cursor.next));
      } else if (onRelay.isEmpty()) {
        break;
      } else if (!fetch(onRelay.remove())) {
        return Progress.NEEDS_RELAY;
      }
    }
    return Progress.ENOUGH;
  }

  /** The next hits of those that have been read. */
  public synchronized List<Hit> take() {
    owedPages = LEAST_PAGES;
    List<Hit> standing =
        found.stream()
            .filter(hit -> versions.withdrawalOf(hit.message).isEmpty())
            .flatMap(hit -> hit(versions.withoutWithdrawnPatient(hit.message)).stream())
            .toList();
    found.clear();
    found.addAll(standing);
    found.sort(
        Comparator.comparingLong((Hit hit) -> hit.message.atMillis())
            .thenComparingLong(hit -> hit.message.index())
            .reversed());
    List<Hit> taken = found.subList(0, Math.min(found.size(), HITS_AT_ONCE));
    List<Hit> hits = List.copyOf(taken);
    taken.clear();
    return hits;
  }

  /** Whether {@link #more} may yet give anything. */
  public synchronized boolean hasMore() {
    return !found.isEmpty() || !onDevice.isEmpty() || !onRelay.isEmpty();
  }

  public synchronized boolean needsRelay() {
    return found.isEmpty() && onDevice.isEmpty() && !onRelay.isEmpty();
  }

  /** How many entries are still to be read, or could not be for want of their key. */
  public synchronized long unsearched() {
    return locked
        + onDevice.stream().mapToLong(cursor -> cursor.next + 1).sum()
        + onRelay.stream().mapToLong(cursor -> cursor.next + 1).sum();
  }

  /** For a device that may not have heard of every conversation, or of their newest messages. */
  public synchronized void onDeviceBehind() {
    behind = true;
  }

  /** Whether there may be messages that it does not even know of. */
  public synchronized boolean isBehind() {
    return behind;
  }

  public boolean matches(String title) {
    return !query.words().isEmpty() && matches(title, Patient.inTitle(title));
  }

  /**
   * Also joins the raised decimal point with the plain one, and Persian yeh and kaf with Arabic.
   * {@link Folding} cannot, since stored keys are made with it.
   */
  private static String fold(String text) {
    return Folding.fold(text.replace('·', '.')).replace('ی', 'ي').replace('ک', 'ك');
  }

  /** A hospital number is the same however it is spaced. */
  private boolean matches(String text, Optional<Patient> patient) {
    String folded = fold(text);
    String number = patient.map(it -> SPACING.removeFrom(fold(it.number()))).orElse("");
    return query.words().stream()
        .allMatch(
            word ->
                folded.contains(word)
                    || (!SPACING.matchesAllOf(word) && number.contains(SPACING.removeFrom(word))));
  }

  /** With no regular expression, which in a browser overflows the stack on a long word. */
  public List<Match> matchesIn(String text) {
    List<Match> matches = new ArrayList<>();
    int start = 0;
    for (String word : Splitter.on(CharMatcher.whitespace()).split(text)) {
      if (word.length() > LONGEST_WORD) {
        matches.addAll(matchesWithin(word, start));
      } else if (query.words().stream().anyMatch(fold(word)::contains)) {
        matches.add(new Match(start, start + word.length()));
      }
      start += word.length() + 1;
    }
    return matches;
  }

  /** Folding changes lengths, so each folded character remembers where it came from. */
  private List<Match> matchesWithin(String text, int start) {
    StringBuilder folded = new StringBuilder();
    List<Match> origins = new ArrayList<>();
    for (int at = 0; at < text.length(); ) {
      int end = at + Character.charCount(text.codePointAt(at));
      folded.append(fold(text.substring(at, end)));
      while (origins.size() < folded.length()) {
        origins.add(new Match(start + at, start + end));
      }
      at = end;
    }
    List<Spans.Span> found = new ArrayList<>();
    for (String word : query.words()) {
      for (int at = folded.indexOf(word); at >= 0; at = folded.indexOf(word, at + word.length())) {
        found.add(
            new Spans.Span(origins.get(at).start, origins.get(at + word.length() - 1).end - 1));
      }
    }
    return Spans.of(found).list().stream()
        .map(span -> new Match((int) span.from(), (int) span.through() + 1))
        .toList();
  }

  private boolean fetch(Cursor cursor) {
    long from = startOfPage(cursor, FETCHED_AT_ONCE);
    Optional<List<Item>> page = sources.apply(cursor.id).tryBetween(from, cursor.next);
    // Without it, the rest stays among what is reported as unsearched.
    page.ifPresentOrElse(items -> take(cursor, from, items), () -> onRelay.add(cursor));
    return page.isPresent();
  }

  private static long startOfPage(Cursor cursor, int entries) {
    return Math.max(
        cursor.next >= cursor.oldestOnDevice ? cursor.oldestOnDevice : 0,
        cursor.next - entries + 1);
  }

  private void take(Cursor cursor, long from, List<Item> page) {
    for (Message message : Item.messagesIn(page)) {
      locked += message.legibility() == Message.Legibility.AWAITING_KEY ? 1 : 0;
      message.payload().flatMap(Content::citationIn).ifPresent(_ -> versions.add(message));
      hit(message).ifPresent(found::add);
    }
    queue(new Cursor(cursor.id, cursor.oldestOnDevice, from - 1));
  }

  private void queue(Cursor cursor) {
    if (cursor.next >= 0) {
      (cursor.next >= cursor.oldestOnDevice ? onDevice : onRelay).add(cursor);
    }
  }

  /** Empty unless it holds every word. */
  public Optional<Hit> hit(Message message) {
    return message
        .content()
        .filter(it -> matches(Excerpt.wordsOf(it), it.patient()))
        .map(_ -> new Hit(message, Excerpt.of(message)));
  }
}
