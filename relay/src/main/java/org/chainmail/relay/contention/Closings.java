package org.chainmail.relay.contention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.chainmail.protocol.Hash;

/**
 * Holds back a run that closes the conversation's epochs, until those who were already trying to
 * post have got in. It voids their messages, and each needs a new key and another race: while
 * members kept changing, the slower devices would never finish.
 */
final class Closings {
  /** No member can put off a removal for longer. */
  private static final long LONGEST_HOLD_NANOS = MILLISECONDS.toNanos(800);

  private static final long GONE_NANOS = 2 * Racer.LONGEST_ANSWER_NANOS;

  /** When a device's unsaved run was first and last seen. */
  private record Trying(long sinceNanos, long lastNanos, boolean closes) {}

  private final Map<Hash, Trying> trying = new HashMap<>();
  private final Map<Hash, Run> held = new LinkedHashMap<>();

  /** Notes a run that holds no place, and gives whether it is now held. */
  boolean holds(Run run, Predicate<Hash> hasFirmPlace, long nowNanos) {
    Trying earlier = trying.get(run.device());
    boolean goesOn = earlier != null && nowNanos - earlier.lastNanos < GONE_NANOS;
    Trying now = new Trying(goesOn ? earlier.sinceNanos : nowNanos, nowNanos, run.closesEpochs());
    trying.put(run.device(), now);
    held.remove(run.device());
    if (now.closes && mustWait(now, hasFirmPlace, nowNanos)) {
      held.put(run.device(), run);
      return true;
    }
    return false;
  }

  void onAppended(Run run) {
    trying.remove(run.device());
  }

  /** The runs that need wait no longer. They leave together, so that one pause serves them all. */
  List<Run> release(Predicate<Hash> hasFirmPlace, long nowNanos) {
    if (held.keySet().stream()
        .map(trying::get)
        .allMatch(closing -> closing != null && mustWait(closing, hasFirmPlace, nowNanos))) {
      return List.of();
    }
    List<Run> released = List.copyOf(held.values());
    held.clear();
    for (Run run : released) {
      trying.put(run.device(), new Trying(nowNanos - LONGEST_HOLD_NANOS, nowNanos, true));
    }
    return released;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  private boolean mustWait(Trying closing, Predicate<Hash> hasFirmPlace, long nowNanos) {
    if (nowNanos - closing.sinceNanos >= LONGEST_HOLD_NANOS) {
      return false;
    }
    trying
        .values()
        .removeIf(other -> nowNanos - other.lastNanos >= LONGEST_HOLD_NANOS && !other.closes);
    return trying.entrySet().stream()
        .anyMatch(
            other ->
                !other.getValue().closes
                    && other.getValue().sinceNanos <= closing.sinceNanos
                    && !hasFirmPlace.test(other.getKey()));
  }
}
