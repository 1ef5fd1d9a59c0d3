package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Each user's way through a {@link ShardStream}, so that a device that comes back costs what it
 * missed. Every replica keeps them, so that holds at a new leader too.
 *
 * <p>A device's mark is the digest of its heads, and each change alters that by a known amount.
 * Undoing a user's changes from the newest therefore finds where the device left off. If it never
 * does, the device is in some other state, and is served from the store. So neither a fault nor a
 * lie can make a wrong mark count. Thread-safe.
 */
final class Trails {
  /** A race of a whole ward fits. */
  private static final int MOST_CHANGES = 512;

  /** The answers of many shards must fit a connection's buffer together. */
  private static final int MOST_MISSED_BYTES = 192 << 10;

  private static final int MOST_DOUBLINGS = 9;

  // A user's words lie together in one array, so that a recipient costs one wait for memory.
  private static final int WORDS = 4;

  /** One more than the number of their newest change. */
  private static final int END = 0;

  /** Counts whatever would outdate a scan. */
  private static final int VERSION = 1;

  /** Of all the user's heads, if they are {@link #known}. */
  private static final int DIGEST = 2;

  /** The scan may have seen any part of the command at this position. */
  private static final int SCANNED_AT = 3;

  private record Tries(int count, long lastNanos) {}

  /** Begun before a user's heads are read from the store, to notice what lands meanwhile. */
  final class Scan {
    private final int user;
    private final long version;
    private final long restartsBefore = restarts;

    private Scan(int user) {
      this.user = user;
      int at = placeOf(user);
      version = words[at + VERSION];
    }

    void found(long digest) {
      synchronized (Trails.this) {
        int at = placeOf(user);
        if (restarts == restartsBefore && words[at + VERSION] == version) {
          words[at + DIGEST] = digest;
          words[at + SCANNED_AT] = applying > applied ? applying : 0;
          known.set(user);
          triesToLearn.remove(user);
        }
      }
    }
  }

  private final ShardStream stream;
  private final Whereabouts whereabouts;
  private final BitSet known = new BitSet();
  private final Map<Integer, Tries> triesToLearn = new HashMap<>();
  private long[] words = {};
  private long restarts;
  private volatile long applying;
  private long applied;

  Trails(ShardStream stream, Whereabouts whereabouts) {
    this.stream = stream;
    this.whereabouts = whereabouts;
  }

  /** Before the store shows any of that command. */
  void onApplying(long position) {
    applying = position;
  }

  /**
   * Adds a command's changes to the stream.
   *
   * @param recipients of each change
   * @param unsettled those for whom it changed something that no push tells
   */
  synchronized void onApplied(
      List<Change> changes, List<int[]> recipients, Collection<UserId> unsettled) {
    for (int i = 0; i < changes.size(); i++) {
      link(changes.get(i), recipients.get(i));
    }
    stream.addAll(changes);
    for (int user : whereabouts.find(unsettled)) {
      int at = placeOf(user);
      words[at + VERSION]++;
      known.clear(user);
    }
    applied = applying;
  }

  private void link(Change change, int[] recipients) {
    for (int i = 0; i < change.links.length; i++) {
      int user = recipients[i];
      int at = placeOf(user);
      long back = Math.min(change.number + 1 - words[at + END], Integer.MAX_VALUE);
      change.links[i] = (long) user << Integer.SIZE | back;
      words[at + END] = change.number + 1;
      words[at + VERSION]++;
      words[at + DIGEST] ^= change.digestChange;
      if (change.position <= words[at + SCANNED_AT]) {
        known.clear(user);
      }
    }
  }

  private @Nullable Change newest(int user) {
    int at = placeOf(user);
    return stream.get(words[at + END] - 1);
  }

  private @Nullable Change before(Change change, int user) {
    for (long link : change.links) {
      if (link >>> Integer.SIZE == user) {
        return stream.get(change.number - (int) link);
      }
    }
    throw new IllegalStateException("a trail leads to somebody else's change");
  }

  synchronized void restartAt(long position) {
    stream.restartAt(position);
    words = new long[0];
    known.clear();
    triesToLearn.clear();
    restarts++;
    applying = position;
    applied = position;
  }

  synchronized Scan beginScan(UserId user) {
    return new Scan(whereabouts.enrol(user.name()));
  }

  /** The first user from this one on whose digest is not known. It may be a number that is free. */
  synchronized int nextUnknown(int from) {
    return known.nextClearBit(from);
  }

  /** Gives whether to scan for the user's digest now. Each scan in vain doubles the wait. */
  synchronized boolean isDueToLearn(int user, long nowNanos) {
    Tries tries = triesToLearn.getOrDefault(user, new Tries(0, 0));
    long waitNanos = TimeUnit.SECONDS.toNanos(1) << Math.min(tries.count, MOST_DOUBLINGS);
    if (known.get(user) || (tries.count > 0 && nowNanos - tries.lastNanos < waitNanos)) {
      return false;
    }
    triesToLearn.put(user, new Tries(tries.count + 1, nowNanos));
    return true;
  }

  /** What takes a device from the digest that it holds to the user's heads, without the store. */
  synchronized Optional<List<Change>> missed(UserId user, long held) {
    int who = whereabouts.enrol(user.name());
    int at = placeOf(who);
    return known.get(who) ? between(who, held, words[at + DIGEST]) : Optional.empty();
  }

  /** The user's newest changes, oldest first, if they lead from one digest to another. */
  synchronized Optional<List<Change>> between(UserId user, long held, long present) {
    return between(whereabouts.enrol(user.name()), held, present);
  }

  private Optional<List<Change>> between(int user, long held, long present) {
    List<Change> missed = new ArrayList<>(0);
    long bytes = 0;
    for (long digest = present; digest != held; digest ^= missed.getLast().digestChange) {
      Change change = missed.isEmpty() ? newest(user) : before(missed.getLast(), user);
      if (change == null || missed.size() == MOST_CHANGES) {
        return Optional.empty();
      }
      bytes += change.pushBytes();
      if (bytes > MOST_MISSED_BYTES) {
        return Optional.empty();
      }
      missed.add(change);
    }
    return Optional.of(missed.reversed());
  }

  /** The one change that holds all of a conversation after an index, if there is such. */
  synchronized Optional<Change> allAfter(UserId id, ConversationId conversation, long index) {
    int user = whereabouts.enrol(id.name());
    Change change = newest(user);
    for (int left = MOST_CHANGES; change != null && left > 0; left--) {
      if (change.conversation.equals(conversation)) {
        return change.first == index + 1 ? Optional.of(change) : Optional.empty();
      }
      change = before(change, user);
    }
    return Optional.empty();
  }

  /** May replace {@link #words}. */
  private int placeOf(int user) {
    if (WORDS * user >= words.length) {
      words = Arrays.copyOf(words, 2 * WORDS * (user + 1));
    }
    return WORDS * user;
  }
}
