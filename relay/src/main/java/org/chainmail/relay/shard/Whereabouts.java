package org.chainmail.relay.shard;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Presence;

/** The gateways on which each user has a connection. Thread-safe. */
final class Whereabouts {
  private static final long[] NOWHERE = {};

  /** Somebody who has been online since this node started. Finding one by name is the dear part. */
  static final class User {
    /** They count from 0, with no gaps. */
    final int number;

    final String name;

    /**
     * For each connection, the number of its gateway and then its session. In one array that is
     * never changed, since each further object would cost each recipient a cache miss.
     */
    volatile long[] connections = NOWHERE;

    private User(int number, String name) {
      this.number = number;
      this.name = name;
    }

    boolean isOnAny(int[] gateways) {
      long[] pairs = connections;
      for (int i = 0; i < pairs.length; i += 2) {
        if (Ints.contains(gateways, (int) pairs[i])) {
          return true;
        }
      }
      return false;
    }

    /** A new link can bring word of a connection twice. */
    private void add(int gateway, long session) {
      remove(gateway, known -> known == session);
      connections = Longs.concat(connections, new long[] {gateway, session});
    }

    private void remove(int gateway, LongPredicate which) {
      long[] pairs = connections;
      long[] kept = new long[pairs.length];
      int length = 0;
      for (int i = 0; i < pairs.length; i += 2) {
        if (pairs[i] != gateway || !which.test(pairs[i + 1])) {
          kept[length++] = pairs[i];
          kept[length++] = pairs[i + 1];
        }
      }
      connections = length == pairs.length ? pairs : Arrays.copyOf(kept, length);
    }
  }

  private final Map<String, Integer> gatewayNumbers = new ConcurrentHashMap<>();
  private final List<String> gateways = new CopyOnWriteArrayList<>();
  private final Map<String, User> users = new ConcurrentHashMap<>();
  private final List<User> byNumber = new ArrayList<>();

  /** The users that each gateway has had, so that its loss costs no visit to all the others. */
  private final Map<String, BitSet> visitors = new HashMap<>();

  /** For the devices that are on no gateway. */
  volatile Happenings waking = Happenings.IGNORED;

  boolean isOnline(UserId id) {
    User user = users.get(id.name());
    return user != null && user.connections.length > 0;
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
  List<User> find(Iterable<UserId> ids) {
    List<User> found = new ArrayList<>();
    for (UserId id : ids) {
      User user = users.get(id.name());
      if (user != null) {
        found.add(user);
      }
    }
    return found;
  }

  /** What {@link #find} gives can change only when this does. */
  int count() {
    return users.size();
  }

  /** Up to so many, from one number on. */
  synchronized List<User> numbered(int from, int most) {
    return List.copyOf(byNumber.subList(from, Math.min(byNumber.size(), from + most)));
  }

  /** For a user who has a device online. */
  User enrol(String name) {
    User known = users.get(name);
    return known != null ? known : addUser(name);
  }

  private synchronized User addUser(String name) {
    return users.computeIfAbsent(
        name,
        _ -> {
          byNumber.add(new User(byNumber.size(), name));
          return byNumber.getLast();
        });
  }

  synchronized void update(String gateway, Presence presence) {
    int number = numberOf(gateway);
    for (Presence.Connection arrived : presence.getArrivedList()) {
      User user = enrol(arrived.getUser());
      user.add(number, arrived.getSession());
      visitors.computeIfAbsent(gateway, _ -> new BitSet()).set(user.number);
    }
    for (Presence.Connection left : presence.getLeftList()) {
      enrol(left.getUser()).remove(number, session -> session == left.getSession());
    }
  }

  /** Since its link came up. */
  synchronized boolean hasHadUsers(String gateway) {
    return visitors.containsKey(gateway);
  }

  synchronized void forget(String gateway) {
    int number = numberOf(gateway);
    BitSet seen = visitors.remove(gateway);
    if (seen != null) {
      seen.stream().forEach(user -> byNumber.get(user).remove(number, _ -> true));
    }
  }
}
