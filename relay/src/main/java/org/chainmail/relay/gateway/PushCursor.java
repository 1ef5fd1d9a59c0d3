package org.chainmail.relay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** How far one shard's pushes have come. Not thread-safe. */
final class PushCursor {
  /** How long after it came here a push may still be in another sound gateway. */
  private static final long PASSAGE_NANOS = 50_000_000;

  private record Mark(long position, long atNanos) {}

  private final LongPredicate hasTakenOverSince;

  /** The newest, those within a passage of it, and one before them. */
  private final Deque<Mark> marks = new ArrayDeque<>();

  PushCursor(LongPredicate hasTakenOverSince) {
    this.hasTakenOverSince = hasTakenOverSince;
  }

  void advance(long position, long nowNanos) {
    if (!marks.isEmpty() && position <= marks.getLast().position) {
      return;
    }
    marks.add(new Mark(position, nowNanos));
    Mark oldest = marks.remove();
    while (!marks.isEmpty() && nowNanos - marks.element().atNanos > PASSAGE_NANOS) {
      oldest = marks.remove();
    }
    marks.addFirst(oldest);
  }

  /**
   * After which position the next leader is to replay. If devices have just been taken over, the
   * last pushes may have died in their gateway, and only the lost leader would have repeated them.
   */
  OptionalLong replayAfter() {
    if (marks.isEmpty()) {
      return OptionalLong.empty();
    }
    boolean inDoubt = hasTakenOverSince.test(marks.getLast().atNanos - PASSAGE_NANOS);
    return OptionalLong.of((inDoubt ? marks.getFirst() : marks.getLast()).position);
  }
}
