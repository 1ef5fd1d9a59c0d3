package org.chainmail.relay.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.chainmail.protocol.ConversationId;
import org.chainmail.relay.store.Landed;
import org.chainmail.wire.relay.ChangeAge;
import org.chainmail.wire.relay.ChangeAges;

/**
 * When this replica applied the latest foundings and changes of titles or members. Each was saved
 * no later than that, so an age that it gives is never too high. Thread-safe.
 */
final class RecentChanges {
  static final int MOST_KEPT = 16_384;
  static final int MOST_LISTED = 256;

  private record Applied(ConversationId conversation, long index, long atNanos) {}

  private final LongSupplier nanoTime;
  private final Deque<Applied> applied = new ArrayDeque<>();

  /** Whatever it does not hold was applied by then. */
  private long forgottenNanos;

  RecentChanges(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    forgottenNanos = nanoTime.getAsLong();
  }

  /** The store has come to hold entries that were not applied here. */
  synchronized void restart() {
    applied.clear();
    forgottenNanos = nanoTime.getAsLong();
  }

  void onApplied(List<Landed> landed) {
    for (Landed each : landed) {
      if (each.setsRoster()) {
        add(each.state().conversation(), each.previous().index() + 1);
      }
    }
  }

  synchronized void add(ConversationId conversation, long index) {
    applied.addFirst(new Applied(conversation, index, nanoTime.getAsLong()));
    if (applied.size() > MOST_KEPT) {
      forgottenNanos = applied.removeLast().atNanos;
    }
  }

  /** Tells of none after the last index that the caller may read. */
  synchronized ChangeAges agesIn(ConversationId conversation, long through) {
    long now = nanoTime.getAsLong();
    ChangeAges.Builder ages = ChangeAges.newBuilder();
    for (Applied change : applied) {
      if (change.index <= through && change.conversation.equals(conversation)) {
        long ageMillis = NANOSECONDS.toMillis(now - change.atNanos);
        if (ages.getChangesCount() == MOST_LISTED) {
          return ages.setListedMs(ageMillis).build();
        }
        ages.addChanges(ChangeAge.newBuilder().setIndex(change.index).setAgeMs(ageMillis));
      }
    }
    return ages.setListedMs(NANOSECONDS.toMillis(now - forgottenNanos)).build();
  }
}
