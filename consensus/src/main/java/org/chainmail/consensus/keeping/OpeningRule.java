package org.chainmail.consensus.keeping;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;

/**
 * What a log must take over from the keepers before its leader may propose. It has no state. See
 * journal/receipts-in-one-round.md.
 */
public final class OpeningRule {
  /** A replica's log. */
  public interface Log {
    boolean holds(Mark mark);

    /** The index of its last entry of that term, or 0. */
    long lastOf(long term);

    /** The term of its last opening: the entry in which a leader adopts what the keepers hold. */
    long lastOpened();
  }

  private OpeningRule() {}

  /** The furthest word of the highest ballot. */
  public static Word latest(Collection<Word> heard) {
    return heard.stream()
        .max(Comparator.comparingLong(Word::ballot).thenComparingLong(it -> it.end().index()))
        .orElse(Word.NONE);
  }

  /** Empty if the log lacks what may have had a receipt, and the keepers cannot supply it. */
  public static Optional<List<Entry>> toAdopt(Log log, Collection<Word> heard) {
    Word latest = latest(heard);
    long term = latest.committed().term();
    long own = log.lastOf(term);
    List<Entry> beyond = latest.tail().stream().filter(it -> it.mark().index() > own).toList();
    boolean agrees =
        log.holds(latest.committed())
            && latest.tail().stream().allMatch(it -> beyond.contains(it) || log.holds(it.mark()))
            // A leader that was resumed from a snapshot has lodged rivals under one ballot.
            && heard.stream()
                .filter(word -> word.ballot() == latest.ballot())
                .map(Word::end)
                .allMatch(
                    end -> log.holds(end) || beyond.stream().anyMatch(it -> it.mark().equals(end)));
    // A later opening took over all of that term that can have had a receipt.
    return agrees ? Optional.of(log.lastOpened() > term ? List.of() : beyond) : Optional.empty();
  }

  /** Whether a leader with that log may lodge {@code next} with a keeper that has {@code held}. */
  public static boolean mayReplace(Word held, Word next, Log log) {
    return held.ballot() < next.ballot()
        || (log.holds(held.end()) && held.end().index() <= next.end().index());
  }
}
