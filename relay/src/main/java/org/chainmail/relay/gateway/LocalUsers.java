package org.chainmail.relay.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The users who have a connection here, each under a number by which pushes name them. A number
 * holds a place in an array, so finding a recipient hashes and compares nothing. Places are used
 * again and numbers never, so a push for someone who has left reaches nobody. Not thread-safe.
 *
 * @param <S> a session
 */
final class LocalUsers<S> {
  private static final int PLACE_BITS = 24;

  private record User<S>(long number, List<S> sessions) {}

  private final Map<String, Long> numbers = new LinkedHashMap<>();
  private final List<@Nullable User<S>> places = new ArrayList<>();
  private final Queue<Integer> freePlaces = new ArrayDeque<>();
  private long arrivals;

  /** Counts from a random start, so that a push from before a restart reaches nobody either. */
  LocalUsers(long randomStart) {
    arrivals = randomStart;
  }

  /** Gives the user's new number if this is their first session. */
  OptionalLong add(String user, S session) {
    Long known = numbers.get(user);
    long number = known != null ? known : ++arrivals << PLACE_BITS | takePlace();
    List<S> sessions = new ArrayList<>(sessionsOf(number));
    sessions.add(session);
    numbers.put(user, number);
    places.set(placeOf(number), new User<>(number, List.copyOf(sessions)));
    return known == null ? OptionalLong.of(number) : OptionalLong.empty();
  }

  /** Gives true if that was the user's last session. */
  boolean remove(String user, S session) {
    Long number = numbers.get(user);
    if (number == null) {
      return false;
    }
    List<S> rest = new ArrayList<>(sessionsOf(number));
    rest.remove(session);
    if (rest.isEmpty()) {
      numbers.remove(user);
      freePlaces.add(placeOf(number));
    }
    places.set(placeOf(number), rest.isEmpty() ? null : new User<>(number, List.copyOf(rest)));
    return rest.isEmpty();
  }

  List<S> sessionsOf(String user) {
    Long number = numbers.get(user);
    return number == null ? List.of() : sessionsOf(number);
  }

  List<S> sessionsOf(long number) {
    User<S> user = placeOf(number) < places.size() ? places.get(placeOf(number)) : null;
    return user != null && user.number == number ? user.sessions : List.of();
  }

  Map<String, Long> numbers() {
    return Collections.unmodifiableMap(numbers);
  }

  private int takePlace() {
    if (!freePlaces.isEmpty()) {
      return freePlaces.remove();
    }
    places.add(null);
    return places.size() - 1;
  }

  private static int placeOf(long number) {
    return (int) number & ((1 << PLACE_BITS) - 1);
  }
}
