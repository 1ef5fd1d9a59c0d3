package org.chainmail.relay.shard;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Presence;

/**
 * The gateways on which each user has a connection. Users have numbers once they have been online.
 * Thread-safe.
 */
final class Whereabouts {
  private static final long[] NOWHERE = {};

  private final Map<String, Integer> gatewayNumbers = new ConcurrentHashMap<>();
  private final List<String> gateways = new CopyOnWriteArrayList<>();
  private final UserNumbers users = new UserNumbers();

  /** By user. Null stands for nowhere. */
  private volatile AtomicReferenceArray<long[]> connections = new AtomicReferenceArray<>(0);

  /** The users that each gateway has had, so that its loss costs no visit to all the others. */
  private final Map<String, BitSet> visitors = new HashMap<>();

  /** For the devices that are on no gateway. */
  volatile Happenings waking = Happenings.IGNORED;

  boolean isOnline(UserId id) {
    int user = users.find(id.name());
    return user != UserNumbers.NONE && connectionsOf(user).length > 0;
  }

  /** For each connection, the number of its gateway and then its session. Never changed. */
  long[] connectionsOf(int user) {
    AtomicReferenceArray<long[]> all = connections;
    long[] pairs = user < all.length() ? all.get(user) : null;
    return pairs == null ? NOWHERE : pairs;
  }

  long[][] connectionsOf(int[] some) {
    long[][] found = new long[some.length][];
    for (int i = 0; i < some.length; i++) {
      long[] pairs = connectionsOf(some[i]);
      found[i] = pairs.length == 0 ? NOWHERE : pairs; // Which brings it into the cache.
    }
    return found;
  }

  boolean isOnAny(int user, int[] gateways) {
    long[] pairs = connectionsOf(user);
    for (int i = 0; i < pairs.length; i += 2) {
      if (Ints.contains(gateways, (int) pairs[i])) {
        return true;
      }
    }
    return false;
  }

  /** They count from 0, with no gaps. */
  int numberOf(String gateway) {
    Integer known = gatewayNumbers.get(gateway);
    return known != null ? known : addGateway(gateway);
  }

  private synchronized int addGateway(String gateway) {
    return gatewayNumbers.computeIfAbsent(
        gateway,
        _ -> {
          gateways.add(gateway);
          return gateways.size() - 1;
        });
  }

  List<String> gateways() {
    return gateways;
  }

  /** Leaves out those who have never been online: a list of members may hold any name. */
  int[] find(Collection<UserId> ids) {
    int[] found = new int[ids.size()];
    int count = 0;
    for (UserId id : ids) {
      found[count] = users.find(id.name());
      count += found[count] == UserNumbers.NONE ? 0 : 1;
    }
    return count == found.length ? found : Arrays.copyOf(found, count);
  }

  /** As {@link #find} for each group. It waits for the memory of all of them together. */
  List<int[]> findAll(List<List<UserId>> groups) {
    int[] hashes = new int[groups.stream().mapToInt(List::size).sum()];
    int count = 0;
    for (List<UserId> group : groups) {
      for (UserId id : group) {
        hashes[count++] = id.name().hashCode();
      }
    }
    users.prefetch(hashes);
    List<int[]> found = new ArrayList<>(groups.size());
    groups.forEach(group -> found.add(find(group)));
    return found;
  }

  /** What {@link #find} gives can change only when this does. */
  int count() {
    return users.count();
  }

  UserId nameOf(int user) {
    return new UserId(users.nameOf(user));
  }

  /** For a user who has a device online. */
  int enrol(String name) {
    return users.findOrAdd(name);
  }

  synchronized void update(String gateway, Presence presence) {
    int number = numberOf(gateway);
    for (Presence.Connection arrived : presence.getArrivedList()) {
      int user = enrol(arrived.getUser());
      // A new link can bring word of a connection twice.
      long[] others = without(user, number, session -> session == arrived.getSession());
      setConnections(user, Longs.concat(others, new long[] {number, arrived.getSession()}));
      visitors.computeIfAbsent(gateway, _ -> new BitSet()).set(user);
    }
    for (Presence.Connection left : presence.getLeftList()) {
      int user = enrol(left.getUser());
      setConnections(user, without(user, number, session -> session == left.getSession()));
    }
  }

  private long[] without(int user, int gateway, LongPredicate which) {
    long[] pairs = connectionsOf(user);
    long[] kept = new long[pairs.length];
    int length = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      if (pairs[i] != gateway || !which.test(pairs[i + 1])) {
        kept[length++] = pairs[i];
        kept[length++] = pairs[i + 1];
      }
    }
    return length == pairs.length ? pairs : Arrays.copyOf(kept, length);
  }

  private void setConnections(int user, long[] pairs) {
    if (user >= connections.length()) {
      long[][] larger = new long[2 * (user + 1)][];
      Arrays.setAll(larger, this::connectionsOf);
      connections = new AtomicReferenceArray<>(larger);
    }
    connections.set(user, pairs);
  }

  /** Since its link came up. */
  synchronized boolean hasHadUsers(String gateway) {
    return visitors.containsKey(gateway);
  }

  synchronized void forget(String gateway) {
    int number = numberOf(gateway);
    BitSet seen = visitors.remove(gateway);
    if (seen != null) {
      seen.stream().forEach(user -> setConnections(user, without(user, number, _ -> true)));
    }
  }
}
