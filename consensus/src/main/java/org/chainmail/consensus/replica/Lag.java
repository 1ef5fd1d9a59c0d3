package org.chainmail.consensus.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tells whether one log position trails another by some time, however fast the log grows. */
final class Lag {
  private record Target(long position, long atNanos) {}

  private final long allowedNanos;
  private final Deque<Target> recent = new ArrayDeque<>();
  private volatile long due;

  Lag(Duration allowed) {
    allowedNanos = allowed.toNanos();
  }

  /** For one thread. The first target is due at once, since nothing says how old it is. */
  void onTick(long target, long nowNanos) {
    if (recent.isEmpty()) {
      due = target;
    }
    recent.addLast(new Target(target, nowNanos));
    while (nowNanos - recent.getFirst().atNanos >= allowedNanos) {
      due = recent.removeFirst().position;
    }
  }

  boolean trails(long position) {
    return position < due;
  }
}
