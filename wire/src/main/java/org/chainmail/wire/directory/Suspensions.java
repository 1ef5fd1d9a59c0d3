package org.chainmail.wire.directory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.UserId;

/** Who is suspended, by some items of the revocation list. Thread-safe. */
public final class Suspensions {
  private final Map<Hash, Suspension> latest = new ConcurrentHashMap<>();

  public static Suspensions in(Stream<Revocation> items) {
    Suspensions found = new Suspensions();
    items.forEach(found::take);
    return found;
  }

  void take(Revocation item) {
    if (Suspension.isIn(item)) {
      latest.merge(Suspension.keyOf(item), new Suspension(item.serial()), Suspension::orLater);
    }
  }

  public Suspension of(UserId user) {
    return latest.isEmpty()
        ? Suspension.NEVER
        : latest.getOrDefault(Suspension.keyOf(user), Suspension.NEVER);
  }
}
