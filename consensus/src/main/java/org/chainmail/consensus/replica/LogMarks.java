package org.chainmail.consensus.replica;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.Opening;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.Trail;
import org.chainmail.consensus.storage.OpeningEntry;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;

/**
 * The marks of a replica's last committed entries, by which keepers' words are compared with its
 * log. They begin at the log's first opening. Empty entries and configurations have none, so each
 * is of the term of the opening before it. Thread-safe.
 */
final class LogMarks implements OpeningRule.Log {
  /** More than a leader commits without a receipt. An older mark is taken to be held. */
  private static final int MOST = 4096;

  /**
   * How far the log is committed.
   *
   * @param index of its last entry, with a mark or without
   * @param word says so, and has no tail
   */
  record Commit(long index, Word word) {}

  private final Deque<Mark> recent = new ArrayDeque<>();
  private Mark last = Word.NONE.end();
  private long index;
  private String leader = "";
  private Map<String, Mark> formerLeaders = Map.of();

  static Mark next(Mark before, long index, ByteBuffer entry) {
    long checksum =
        Hashing.murmur3_128()
            .newHasher()
            .putLong(before.checksum())
            .putLong(index)
            .putInt(Clearance.checksum(entry))
            .hash()
            .asLong();
    return new Mark(before.term(), index, checksum);
  }

  static Position positionOf(Mark mark) {
    return Positions.of(mark.term(), mark.index());
  }

  synchronized void onCommitted(long at, ByteBuffer entry) throws IOException {
    index = at;
    if (OpeningEntry.is(entry)) {
      Opening opening = OpeningEntry.decode(entry);
      Map<String, Mark> former = new HashMap<>(formerLeaders);
      if (last.term() > 0) {
        former.put(leader, new Mark(last.term(), last.index(), 0));
      }
      formerLeaders = Map.copyOf(former);
      leader = opening.getLeader();
      last = new Mark(opening.getTerm(), last.index(), last.checksum());
    }
    if (last.term() > 0 && entry.hasRemaining()) {
      last = next(last, at, entry);
      recent.add(last);
      if (recent.size() > MOST) {
        recent.remove();
      }
    }
  }

  /** For a snapshot. */
  synchronized Optional<Trail> trail() {
    return Optional.of(last)
        .filter(mark -> mark.term() > 0)
        .map(
            mark ->
                Trail.newBuilder()
                    .setLast(positionOf(mark))
                    .setChecksum(mark.checksum())
                    .setLeader(leader)
                    .putAllFormerLeaders(Maps.transformValues(formerLeaders, LogMarks::positionOf))
                    .build());
  }

  synchronized void restartAt(Manifest snapshot) {
    Trail trail = snapshot.getTrail();
    index = snapshot.getPosition().getIndex();
    last = new Mark(trail.getLast().getTerm(), trail.getLast().getIndex(), trail.getChecksum());
    leader = trail.getLeader();
    formerLeaders =
        ImmutableMap.copyOf(
            Maps.transformValues(
                trail.getFormerLeadersMap(), end -> new Mark(end.getTerm(), end.getIndex(), 0)));
    recent.clear();
    recent.add(last);
  }

  synchronized Commit commit() {
    return new Commit(index, new Word(last.term(), last, List.of(), formerLeaders));
  }

  @Override
  public synchronized boolean holds(Mark mark) {
    if (mark.term() == 0 || mark.term() > last.term()) {
      return mark.term() == 0;
    }
    for (Mark held : recent.reversed()) {
      if (held.index() <= mark.index()) {
        return held.equals(mark);
      }
    }
    return true;
  }

  @Override
  public synchronized long lastOf(long term) {
    for (Mark held : recent.reversed()) {
      if (held.term() == term) {
        return held.index();
      }
    }
    return 0;
  }

  @Override
  public synchronized long lastOpened() {
    return last.term();
  }
}
