package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The gateways that read a {@link ShardStream}, and how far each has been sent it. Those that are
 * behind are served a stretch at a time, so that none waits long for another. Not thread-safe.
 */
final class Followers {
  /** A few milliseconds of work. */
  private static final int STRETCH_CHANGES = 256;

  /** More than an election leaves. A gateway that is further behind has had trouble of its own. */
  private static final int NEAR_CHANGES = 4096;

  static final class Follower {
    final String gateway;

    /** The number of the first change that it has not been sent. */
    long next;

    /** Since when it is behind, if it is. */
    long behindSinceNanos;

    private Follower(String gateway, long next, long nowNanos) {
      this.gateway = gateway;
      this.next = next;
      behindSinceNanos = nowNanos;
    }
  }

  /** A range of changes, and all who are to be sent it next. */
  record Stretch(long from, long to, List<Follower> due) {}

  private final Map<String, Follower> byGateway = new LinkedHashMap<>();

  void put(String gateway, long next, long nowNanos) {
    byGateway.put(gateway, new Follower(gateway, next, nowNanos));
  }

  void remove(String gateway) {
    byGateway.remove(gateway);
  }

  /** Changes with this. */
  Collection<Follower> all() {
    return byGateway.values();
  }

  /** False once it has left, or has asked again from some other place. */
  boolean stillHas(Follower follower) {
    return follower.equals(byGateway.get(follower.gateway));
  }

  long countBefore(long end) {
    return all().stream().filter(follower -> follower.next < end).count();
  }

  /**
   * Those who are nearly there go first. A stretch ends where another's begins, so that they share
   * the rest.
   */
  Optional<Stretch> nextStretch(long end, Predicate<String> hasRoom) {
    List<Follower> due = new ArrayList<>(all());
    due.removeIf(follower -> follower.next >= end || !hasRoom.test(follower.gateway));
    if (due.stream().anyMatch(follower -> end - follower.next <= NEAR_CHANGES)) {
      due.removeIf(follower -> end - follower.next > NEAR_CHANGES);
    }
    if (due.isEmpty()) {
      return Optional.empty();
    }
    long from = due.stream().mapToLong(follower -> follower.next).min().orElseThrow();
    long to = Math.min(end, from + STRETCH_CHANGES);
    for (Follower other : due) {
      to = other.next > from ? Math.min(to, other.next) : to;
    }
    due.removeIf(follower -> follower.next > from);
    return Optional.of(new Stretch(from, to, due));
  }
}
