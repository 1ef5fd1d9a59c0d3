package org.chainmail.relay.shard;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Presence;
import org.jspecify.annotations.Nullable;

/** The gateways on which each user has a device, and their number at each. Thread-safe. */
final class Whereabouts {
  /** Most users are on one gateway, and a list of these would cost each recipient a cache miss. */
  record Place(String gateway, long number, @Nullable Place next) {}

  private final Map<String, Place> places = new ConcurrentHashMap<>();

  /** Null if the user is offline. */
  @Nullable Place of(UserId user) {
    return places.get(user.name());
  }

  boolean isOn(UserId user, String gateway) {
    Place place = of(user);
    while (place != null && !place.gateway.equals(gateway)) {
      place = place.next;
    }
    return place != null;
  }

  void update(String gateway, Presence presence) {
    presence
        .getArrivedMap()
        .forEach(
            (user, number) ->
                places.compute(
                    user, (_, known) -> new Place(gateway, number, without(known, gateway))));
    presence.getLeftList().forEach(user -> remove(user, gateway));
  }

  void forget(String gateway) {
    places.keySet().forEach(user -> remove(user, gateway));
  }

  private void remove(String user, String gateway) {
    places.computeIfPresent(user, (_, known) -> without(known, gateway));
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
