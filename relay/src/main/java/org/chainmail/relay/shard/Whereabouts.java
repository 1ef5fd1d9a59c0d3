package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Presence;
import org.jspecify.annotations.Nullable;

/** The gateways on which each user has a device, and their number at each. Thread-safe. */
final class Whereabouts {
  /** Most users are on one gateway, and a list of these would cost each recipient a cache miss. */
  record Place(String gateway, long number, @Nullable Place next) {}

  /** Somebody who has been online since this node started. Finding one by name is the dear part. */
  static final class User {
    /** They count from 0, with no gaps. */
    final int number;

    /** Null while they are offline. */
    volatile @Nullable Place places;

    private User(int number) {
      this.number = number;
    }

    boolean isOn(String gateway) {
      Place place = places;
      while (place != null && !place.gateway.equals(gateway)) {
        place = place.next;
      }
      return place != null;
    }
  }

  private final Map<String, User> users = new ConcurrentHashMap<>();

  /** Null if the user is offline. */
  @Nullable Place of(UserId id) {
    User user = users.get(id.name());
    return user == null ? null : user.places;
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

  /** For a user who has a device online. */
  synchronized User enrol(String name) {
    int next = users.size();
    return users.computeIfAbsent(name, _ -> new User(next));
  }

  synchronized void update(String gateway, Presence presence) {
    presence
        .getArrivedMap()
        .forEach(
            (name, number) -> {
              User user = enrol(name);
              user.places = new Place(gateway, number, without(user.places, gateway));
            });
    presence.getLeftList().forEach(name -> remove(enrol(name), gateway));
  }

  synchronized void forget(String gateway) {
    users.values().forEach(user -> remove(user, gateway));
  }

  private static void remove(User user, String gateway) {
    user.places = without(user.places, gateway);
  }

  private static @Nullable Place without(@Nullable Place known, String gateway) {
    if (known == null || known.gateway.equals(gateway)) {
      return known == null ? null : known.next;
    }
    return known.next == null
        ? known
        : new Place(known.gateway, known.number, without(known.next, gateway));
  }
}
