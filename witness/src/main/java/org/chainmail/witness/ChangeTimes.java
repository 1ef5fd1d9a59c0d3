package org.chainmail.witness;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.ConversationId;

/**
 * When each conversation last changed since this process started, so that a device which returns
 * with a bookmark is told only what is new. Time is a counter, and a bookmark is one of its values.
 *
 * <p>The counter starts at random. A process may have come back with an old or an empty disk, so no
 * bookmark from before must pass for one of its own.
 */
final class ChangeTimes {
  /** Stands for no one user: everyone who is still seated. */
  static final long MEMBERS = 0;

  private final LongObjectMap<Long> times = new LongObjectHashMap<>();

  /** Secret, so that no choice of ids can crowd the table. Two keys that match cost one notice. */
  private final long scatter;

  private final long start;
  private Long now;

  ChangeTimes(RandomGenerator random) {
    scatter = random.nextLong() | 1;
    start = random.nextLong(1, 1L << 62);
    now = start;
  }

  long now() {
    return now;
  }

  void tick() {
    now++;
  }

  /** {@code audience} is {@link #MEMBERS}, or the key of one user who was just removed. */
  void note(ConversationId conversation, long audience) {
    times.put(keyOf(conversation, audience), now);
  }

  boolean recognises(long bookmark) {
    return bookmark >= start && bookmark <= now;
  }

  boolean hasChangedSince(long bookmark, ConversationId conversation, long audience) {
    Long time = times.get(keyOf(conversation, audience));
    return time != null && time > bookmark;
  }

  private long keyOf(ConversationId conversation, long audience) {
    return (conversation.founding().a() ^ audience) * scatter;
  }
}
