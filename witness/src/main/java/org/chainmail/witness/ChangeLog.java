package org.chainmail.witness;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.primitives.Longs;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * When each conversation last changed, so that a device which returns with a bookmark is told only
 * what is new. Time counts commits, and each commit stores a page that lists its changes.
 *
 * <p>A bookmark is a time plus an offset that each process draws afresh. So one from before a
 * restart is recognised only if its page is on this disk, and never after the disk was lost or
 * replaced by an older copy.
 */
final class ChangeLog {
  /** At the peak, the last twenty minutes or so outlast a restart. */
  static final int STORED_PAGES = 1 << 18;

  /** What to store under a shard, in place of the page that was there. */
  record Page(int shard, byte[] bytes) {}

  private record Commit(long time, long offset, long[] keys) {}

  private final LongObjectMap<Long> times = new LongObjectHashMap<>();
  private final RangeMap<Long, Long> earlierOffsets = TreeRangeMap.create();
  private final List<Long> uncommitted = new ArrayList<>();

  /** Secret, so that no choice of ids can crowd the table. Two keys that match cost one notice. */
  private final long scatter;

  private final long offset;
  private final long start;
  private long now;

  ChangeLog(List<byte[]> storedPages, RandomGenerator random) {
    scatter = random.nextLong() | 1;
    offset = random.nextLong(1, 1L << 61);
    storedPages.stream()
        .map(page -> Decoder.whole(page, "page of changes", ChangeLog::read))
        .sorted(Comparator.comparingLong(Commit::time))
        .forEach(this::recall);
    start = now;
  }

  /** A bookmark from just before the commit is good too, since all after it is known. */
  private void recall(Commit commit) {
    apply(commit);
    long bookmark = commit.time + commit.offset;
    earlierOffsets.putCoalescing(Range.closed(bookmark - 1, bookmark), commit.offset);
  }

  long bookmark() {
    return now + offset;
  }

  /** Empty unless every change since that bookmark is known. */
  OptionalLong timeOf(long bookmark) {
    if (bookmark >= start + offset && bookmark <= now + offset) {
      return OptionalLong.of(bookmark - offset);
    }
    Long earlier = earlierOffsets.get(bookmark);
    return earlier == null ? OptionalLong.empty() : OptionalLong.of(bookmark - earlier);
  }

  void noteChange(ConversationId conversation) {
    uncommitted.add(keyOf(conversation));
  }

  void noteRemoval(ConversationId conversation, UserId user) {
    uncommitted.add(keyOf(conversation, user));
  }

  boolean hasChangedSince(long time, ConversationId conversation) {
    return isAfter(time, keyOf(conversation));
  }

  boolean wasRemovedSince(long time, ConversationId conversation, UserId user) {
    return isAfter(time, keyOf(conversation, user));
  }

  /** The page must be stored with the changes that it lists, before any bookmark is given out. */
  Page commit() {
    Commit commit = new Commit(now + 1, offset, Longs.toArray(uncommitted));
    Encoder page = new Encoder(20 + Long.BYTES * uncommitted.size()).u64(commit.time).u64(offset);
    page.list(uncommitted, (key, out) -> out.u64(key));
    uncommitted.clear();
    apply(commit);
    return new Page((int) (now % STORED_PAGES), page.toBytes());
  }

  private static Commit read(Decoder in) {
    return new Commit(in.u64(), in.u64(), Longs.toArray(in.list(Decoder::u64)));
  }

  private void apply(Commit commit) {
    now = commit.time;
    Long shared = now;
    for (long key : commit.keys) {
      times.put(key * scatter, shared);
    }
  }

  private boolean isAfter(long time, long key) {
    Long changed = times.get(key * scatter);
    return changed != null && changed > time;
  }

  // 62 bits, as the encoding allows.
  private static long keyOf(ConversationId conversation) {
    return conversation.founding().a() >>> 2;
  }

  private static long keyOf(ConversationId conversation, UserId user) {
    Hash name = Hash.digest(user.name().getBytes(StandardCharsets.US_ASCII));
    return keyOf(conversation) ^ (name.a() >>> 2);
  }
}
