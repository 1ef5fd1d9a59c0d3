package org.chainmail.consensus.keeping;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * What a keeper holds of one shard's history.
 *
 * @param ballot the term of the leader that lodged it, or of the restart that wrote it back
 * @param tail the entries after {@code committed}, all of its term. Empty if it was lodged late
 */
public record Word(long ballot, Mark committed, List<Entry> tail) {
  public static final Word NONE = new Word(0, new Mark(0, 0, 0), List.of());

  /** A place in a log. The checksum covers every entry up to there. */
  public record Mark(long term, long index, long checksum) {}

  public record Entry(Mark mark, ByteString command) {}

  public Mark end() {
    return tail.isEmpty() ? committed : tail.getLast().mark;
  }

  public Word under(long newBallot) {
    return new Word(newBallot, committed, tail);
  }
}
