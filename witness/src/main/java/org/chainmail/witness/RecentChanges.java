package org.chainmail.witness;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Which conversations the last commits changed. While a crowd of devices returns they are indexed
 * by user, so that a listing need not look at each of the user's conversations. Nor need a copy for
 * a witness that returns. For one thread.
 */
final class RecentChanges {
  /** So many take about as long as a commit. */
  private static final int INDEXED_AT_A_TIME = 16_384;

  /** Has all that changed after a time. */
  private static final class Index {
    final Set<ConversationId> conversations = new HashSet<>();
    final ListMultimap<UserId, ConversationId> byUser = ArrayListMultimap.create();
    long afterTime;

    Index(long afterTime) {
      this.afterTime = afterTime;
    }
  }

  private final Bookmarks bookmarks;
  private final Function<ConversationId, Set<UserId>> followers;
  private final long most;
  private final NavigableMap<Long, byte[]> byTime = new TreeMap<>();
  private final List<ConversationId> uncommitted = new ArrayList<>();
  private long keptBytes;
  private long keptAfterTime;
  private long wantedAfterTime = Long.MAX_VALUE;
  private @Nullable Index index;

  RecentChanges(Bookmarks bookmarks, Function<ConversationId, Set<UserId>> followers, long most) {
    this.bookmarks = bookmarks;
    this.followers = followers;
    this.most = most;
    keptAfterTime = bookmarks.nextTime() - 1;
  }

  /** Once it has been stored. */
  void onChange(ConversationId conversation) {
    uncommitted.add(conversation);
    if (index != null) {
      add(conversation, index);
    }
  }

  void onNewFact(ConversationId conversation) {
    uncommitted.add(conversation);
  }

  void onNewFollower(UserId user, ConversationId conversation) {
    if (index != null) {
      index.byUser.put(user, conversation);
    }
  }

  /** Before each commit. */
  void cut() {
    if (!uncommitted.isEmpty()) {
      byte[] ids = new Encoder().list(uncommitted, ConversationId::write).toBytes();
      uncommitted.clear();
      byTime.put(bookmarks.nextTime(), ids);
      keptBytes += ids.length;
    }
    while (keptBytes > most * ConversationId.BYTES) {
      Map.Entry<Long, byte[]> oldest = byTime.firstEntry();
      keptAfterTime = oldest.getKey();
      keptBytes -= oldest.getValue().length;
      byTime.remove(keptAfterTime);
    }
    if (index != null && index.conversations.size() > 2 * most) {
      dropIndex();
    }
  }

  /** The user's conversations that changed after that time, and perhaps more. Empty if unknown. */
  Optional<Set<ConversationId>> of(UserId user, long time) {
    if (index != null && index.afterTime <= time) {
      return Optional.of(new LinkedHashSet<>(index.byUser.get(user)));
    }
    wantedAfterTime = time < keptAfterTime ? wantedAfterTime : Math.min(wantedAfterTime, time);
    return Optional.empty();
  }

  /** Each that has changed between that time and now, once. Empty if unknown. */
  Optional<Iterator<ConversationId>> since(long time) {
    if (time < keptAfterTime) {
      return Optional.empty();
    }
    Iterable<ConversationId> all =
        FluentIterable.from(List.copyOf(byTime.tailMap(time, false).values()))
            .transformAndConcat(RecentChanges::decode)
            .append(List.copyOf(uncommitted));
    return Optional.of(Iterators.filter(all.iterator(), new HashSet<ConversationId>()::add));
  }

  private static List<ConversationId> decode(byte[] ids) {
    return Decoder.whole(ids, "changes", in -> in.list(ConversationId::read));
  }

  /** Takes the index some way back, towards the earliest time that was asked for in vain. */
  void indexSome() {
    if (index == null) {
      index = new Index(bookmarks.nextTime() - 1);
      wantedAfterTime = Long.MAX_VALUE;
      for (ConversationId each : uncommitted) {
        add(each, index);
      }
    }
    Index growing = index;
    long goal = Math.max(wantedAfterTime, keptAfterTime);
    for (int added = 0; growing.afterTime > goal && added < INDEXED_AT_A_TIME; ) {
      byte[] ids = byTime.get(growing.afterTime--);
      if (ids != null) {
        List<ConversationId> changed = decode(ids);
        changed.forEach(each -> add(each, growing));
        added += changed.size();
      }
    }
  }

  void dropIndex() {
    index = null;
  }

  private void add(ConversationId conversation, Index to) {
    if (to.conversations.add(conversation)) {
      followers.apply(conversation).forEach(user -> to.byUser.put(user, conversation));
    }
  }
}
