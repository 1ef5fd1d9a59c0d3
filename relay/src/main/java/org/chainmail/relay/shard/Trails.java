package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.List;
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

  private static final class Trail {
    long newest = -1;

    /** Counts whatever would outdate a scan. */
    int version;

    /** Of all the user's heads, if {@link #known}. */
    long digest;

    boolean known;

    /** The scan may have seen any part of the command at this position. */
    long scannedAtPosition;

    int triesToLearn;
    long triedAtNanos;
  }

  /** Begun before a user's heads are read from the store, to notice what lands meanwhile. */
  final class Scan {
    private final Trail trail;
    private final int version;

    private Scan(Trail trail) {
      this.trail = trail;
      version = trail.version;
    }

    void found(long digest) {
      synchronized (Trails.this) {
        if (trail.version == version) {
          trail.digest = digest;
          trail.known = true;
          trail.scannedAtPosition = applying > applied ? applying : 0;
          trail.triesToLearn = 0;
        }
      }
    }
  }

  private final ShardStream stream;
  private final Whereabouts whereabouts;

  /** By {@link Whereabouts.User#number}. */
  private final List<@Nullable Trail> byUser = new ArrayList<>();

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
      List<Change> changes, List<List<Whereabouts.User>> recipients, Iterable<UserId> unsettled) {
    for (int i = 0; i < changes.size(); i++) {
      link(changes.get(i), recipients.get(i));
    }
    stream.addAll(changes);
    for (Whereabouts.User user : whereabouts.find(unsettled)) {
      Trail trail = trailOf(user);
      trail.version++;
      trail.known = false;
    }
    applied = applying;
  }

  private void link(Change change, List<Whereabouts.User> recipients) {
    for (int i = 0; i < change.links.length; i++) {
      Whereabouts.User user = recipients.get(i);
      Trail trail = trailOf(user);
      long back = Math.min(change.number - trail.newest, Integer.MAX_VALUE);
      change.links[i] = (long) user.number << Integer.SIZE | back;
      trail.newest = change.number;
      trail.version++;
      trail.digest ^= change.digestChange;
      trail.known &= change.position > trail.scannedAtPosition;
    }
  }

  private @Nullable Change before(Change change, Whereabouts.User user) {
    for (long link : change.links) {
      if (link >>> Integer.SIZE == user.number) {
        return stream.get(change.number - (int) link);
      }
    }
    throw new IllegalStateException("a trail leads to somebody else's change");
  }

  synchronized void restartAt(long position) {
    stream.restartAt(position);
    byUser.clear();
    applying = position;
    applied = position;
  }

  synchronized Scan beginScan(UserId user) {
    return new Scan(trailOf(whereabouts.enrol(user.name())));
  }

  /** Gives whether to scan for the user's digest now. Each scan in vain doubles the wait. */
  synchronized boolean isDueToLearn(Whereabouts.User user, long nowNanos) {
    Trail trail = trailOf(user);
    long waitNanos = TimeUnit.SECONDS.toNanos(1) << Math.min(trail.triesToLearn, MOST_DOUBLINGS);
    if (trail.known || (trail.triesToLearn > 0 && nowNanos - trail.triedAtNanos < waitNanos)) {
      return false;
    }
    trail.triesToLearn++;
    trail.triedAtNanos = nowNanos;
    return true;
  }

  /** What takes a device from the digest that it holds to the user's heads, without the store. */
  synchronized Optional<List<Change>> missed(UserId user, long held) {
    Whereabouts.User who = whereabouts.enrol(user.name());
    Trail trail = trailOf(who);
    return trail.known ? between(who, held, trail.digest) : Optional.empty();
  }

  /** The user's newest changes, oldest first, if they lead from one digest to another. */
  synchronized Optional<List<Change>> between(UserId user, long held, long present) {
    return between(whereabouts.enrol(user.name()), held, present);
  }

  private Optional<List<Change>> between(Whereabouts.User user, long held, long present) {
    List<Change> missed = new ArrayList<>(0);
    long bytes = 0;
    for (long digest = present; digest != held; digest ^= missed.getLast().digestChange) {
      Change change =
          missed.isEmpty() ? stream.get(trailOf(user).newest) : before(missed.getLast(), user);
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
    Whereabouts.User user = whereabouts.enrol(id.name());
    Change change = stream.get(trailOf(user).newest);
    for (int left = MOST_CHANGES; change != null && left > 0; left--) {
      if (change.conversation.equals(conversation)) {
        return change.first == index + 1 ? Optional.of(change) : Optional.empty();
      }
      change = before(change, user);
    }
    return Optional.empty();
  }

  private Trail trailOf(Whereabouts.User user) {
    while (byUser.size() <= user.number) {
      byUser.add(null);
    }
    Trail trail = byUser.get(user.number);
    if (trail == null) {
      trail = new Trail();
      byUser.set(user.number, trail);
    }
    return trail;
  }
}
