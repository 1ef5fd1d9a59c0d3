package org.chainmail.device.content;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Who wrote each of the newest messages of a conversation, and when. It decides which of them one
 * user has not seen, and which belong to an earlier shift. Remarks are not on it. It is asked with
 * every message that arrives, so no answer goes through all that it holds.
 */
public final class RecentMessages {
  /** After this long a message no longer calls for attention. */
  public static final Duration SHIFT = Duration.ofHours(12);

  private record Line(long index, UserId author, long writtenAtMillis, long arrivedAtMillis) {
    long earliestMillis() {
      return Math.min(writtenAtMillis, arrivedAtMillis);
    }
  }

  private static final Comparator<Line> BY_INDEX = Comparator.comparingLong(Line::index);
  private static final Comparator<Line> BY_AGE =
      Comparator.comparingLong(Line::earliestMillis).thenComparing(BY_INDEX);

  private final UserId me;
  private final NavigableMap<Long, Line> lines = new TreeMap<>();

  /** Those that bear a time, and are not yet known to be old. */
  private final NavigableSet<Line> oldestFirst = new TreeSet<>(BY_AGE);

  private final NavigableSet<Long> mentioningMe = new TreeSet<>();
  private final Repliers repliers = new Repliers();
  private Spans declared = Spans.NONE;
  private boolean declaredEarlierParts;
  private long forgottenThrough = -1;
  private long oldThrough = -1;

  public RecentMessages(UserId me) {
    this.me = me;
  }

  public void add(Message message) {
    Line line =
        new Line(
            message.index(),
            message.author(),
            message.writtenAtMillis(),
            message.arrivedAtMillis());
    Optional.ofNullable(lines.put(line.index, line)).ifPresent(oldestFirst::remove);
    if (message.letter().isPresent() && !message.disowned() && line.index > oldThrough) {
      oldestFirst.add(line);
    }
    repliers.add(message);
    if (lines.size() > DeviceListener.LOOK_BACK) {
      Line forgotten = lines.pollFirstEntry().getValue();
      oldestFirst.remove(forgotten);
      mentioningMe.remove(forgotten.index);
      repliers.forget(forgotten.index);
      forgottenThrough = Math.max(forgottenThrough, forgotten.index);
    }
    if (!message.author().equals(me)
        && message.content().filter(it -> it.mentioned().contains(me)).isPresent()) {
      mentioningMe.add(line.index);
    }
    if (message.author().equals(me) && !message.disowned() && message.letter().isPresent()) {
      Letter letter = message.letter().get();
      Spans read = Spans.of(0, Math.min(letter.seen(), message.index())).minus(letter.skipped());
      declared = declared.plus(read);
      declaredEarlierParts |= declaresEarlierParts(message, me);
    }
  }

  /** Whether a message says that its author had read all that came before a restore. */
  static boolean declaresEarlierParts(Message message, UserId user) {
    return message.author().equals(user)
        && !message.disowned()
        && message
            .letter()
            .filter(it -> !it.missedBeforeRestore() && !it.isFromFeed())
            .filter(it -> !Content.isRemark(it.payload()))
            .isPresent();
  }

  /** What the user's own messages, from any device, say that they had read. */
  Spans declared() {
    return declared;
  }

  boolean declaredEarlierParts() {
    return declaredEarlierParts;
  }

  long forgottenThrough() {
    return forgottenThrough;
  }

  /** Runs of others' messages that are not among those known. */
  Spans unseen(Spans known) {
    List<Spans.Span> runs = new ArrayList<>();
    boolean running = false;
    for (Spans.Span gap : Spans.of(0, lines.isEmpty() ? -1 : lines.lastKey()).minus(known).list()) {
      Line first = firstByOthers(within(gap).values());
      Line last = firstByOthers(within(gap).descendingMap().values());
      if (first != null && last != null) {
        runs.add(new Spans.Span(running ? runs.removeLast().from() : first.index, last.index));
        running = true;
      }
      // What is known ends a run only if it holds a message.
      Long next = lines.higherKey(gap.through());
      running &= next != null && !known.contains(next);
    }
    return Spans.of(runs);
  }

  /** How many of others' messages lie in some spans, up to a limit. */
  int count(Spans spans, int most) {
    int count = 0;
    for (Spans.Span span : spans.list()) {
      for (Line line : within(span).values()) {
        if (!line.author.equals(me) && ++count == most) {
          return most;
        }
      }
    }
    return count;
  }

  int mentionsIn(Spans spans) {
    NavigableSet<Long> forMe = new TreeSet<>(mentioningMe);
    spans.list().forEach(span -> forMe.addAll(repliers.concerning(me, span)));
    return (int) forMe.stream().filter(spans::contains).count();
  }

  private NavigableMap<Long, Line> within(Spans.Span span) {
    return lines.subMap(span.from(), true, span.through(), true);
  }

  private @Nullable Line firstByOthers(Iterable<Line> some) {
    return Iterables.find(some, line -> !line.author.equals(me), null);
  }

  /**
   * The last index that is known to be over a shift old, or -1. One sender's clock never decides
   * that: it takes this device's own, or those of two people who wrote at or after the index.
   */
  public long oldThrough(long nowMillis) {
    long cutoff = nowMillis - SHIFT.toMillis();
    List<Line> mayBeOld = new ArrayList<>();
    for (Line line : oldestFirst) {
      if (line.earliestMillis() >= cutoff) {
        break;
      }
      mayBeOld.add(line);
    }
    mayBeOld.sort(BY_INDEX.reversed());
    for (Line line : mayBeOld) {
      if (line.arrivedAtMillis < cutoff || !line.author.equals(mayBeOld.getFirst().author)) {
        oldThrough = Math.max(oldThrough, line.index);
      }
      if (line.index <= oldThrough) {
        oldestFirst.remove(line);
      }
    }
    return oldThrough;
  }
}
