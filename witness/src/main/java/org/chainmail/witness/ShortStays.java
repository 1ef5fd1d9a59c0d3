package org.chainmail.witness;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.protocol.Hash;

/**
 * How long devices stay with a witness that is cut off from the others. Each is sent on, and dials
 * the next. One that comes back may have found none better, and this one still serves what it owns,
 * so each stay is twice as long as the last. For one thread.
 */
final class ShortStays {
  private static final Duration FIRST = Duration.ofSeconds(4);
  private static final Duration LONGEST = Duration.ofMinutes(2);

  /** {@code endNanos} means nothing until the stay has begun. */
  private record Stay(long lengthNanos, boolean hasBegun, long endNanos) {}

  private final Map<Hash, Stay> stays = new HashMap<>();

  /** Ask regularly, of each device that is connected. */
  boolean endsNow(Hash device, long nowNanos) {
    Stay stay = stays.getOrDefault(device, new Stay(FIRST.toNanos(), false, 0));
    boolean ends = stay.hasBegun && nowNanos - stay.endNanos >= 0;
    if (ends) {
      stays.put(device, new Stay(Math.min(2 * stay.lengthNanos, LONGEST.toNanos()), false, 0));
    } else if (!stay.hasBegun) {
      stays.put(device, new Stay(stay.lengthNanos, true, nowNanos + stay.lengthNanos));
    }
    return ends;
  }

  /** It has asked for what this witness cannot give, so its stay is as short as a first one. */
  void onUnserved(Hash device) {
    stays.computeIfPresent(device, (_, stay) -> stay.lengthNanos > FIRST.toNanos() ? null : stay);
  }

  void forgetAll() {
    stays.clear();
  }
}
