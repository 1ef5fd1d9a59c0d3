package org.chainmail.frames.keeping;

import java.util.Optional;
import org.chainmail.frames.keeping.Word.Mark;

/** One keeper's record of one shard. Each step gives the next, or nothing if it is refused. */
public record Kept(long promised, Word word) {
  public static final Kept NOTHING = new Kept(0, Word.NONE);

  public Optional<Kept> fence(long ballot) {
    return ballot < promised ? Optional.empty() : Optional.of(new Kept(ballot, word));
  }

  /** Within one ballot this is a compare-and-swap, on the end of the word that it replaces. */
  public Optional<Kept> accept(Word next, Mark replaced) {
    return next.ballot() < promised
            || (next.ballot() == word.ballot() && !replaced.equals(word.end()))
        ? Optional.empty()
        : Optional.of(new Kept(next.ballot(), next));
  }
}
