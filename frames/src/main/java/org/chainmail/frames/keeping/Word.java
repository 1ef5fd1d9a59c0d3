package org.chainmail.frames.keeping;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;

/**
 * What a keeper holds of one shard's history.
 *
 * @param ballot the term of the leader that lodged it, or of the restart that wrote it back
 * @param tail the entries after {@code committed}, all of its term
 * @param formerLeaders by node, the last commit of the last earlier term that it led
 */
public record Word(long ballot, Mark committed, List<Entry> tail, Map<String, Mark> formerLeaders) {
  public static final Word NONE = new Word(0, new Mark(0, 0, 0), List.of());

  /** A place in a log. The checksum covers every entry up to there. */
  public record Mark(long term, long index, long checksum) {}

  /** The command is empty if the keeper no longer has it. */
  public record Entry(Mark mark, ByteString command) {}

  public Word(long ballot, Mark committed, List<Entry> tail) {
    this(ballot, committed, tail, Map.of());
  }

  public Mark end() {
    return tail.isEmpty() ? committed : tail.getLast().mark;
  }

  public Word under(long newBallot) {
    return new Word(newBallot, committed, tail, formerLeaders);
  }
}
