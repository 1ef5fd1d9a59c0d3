package org.chainmail.relay.gateway;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The connections whose pushes wait for more to share a packet. A packet costs a gateway and the
 * network about the same whatever it holds. So while messages queue, their deliveries wait a
 * fraction as long, and what that saves shortens the queue. Not thread-safe.
 *
 * @param <S> a connection
 */
final class HeldPushes<S> {
  /** Too short to gather much, and a passing queue should not add to itself. */
  private static final long SHORTEST_NANOS = 25_000_000;

  /** Well within the time that a device allows for its receipt. */
  private static final long LONGEST_NANOS = 250_000_000;

  private record Held<S>(S connection, long sinceNanos) {}

  private final Queue<Held<S>> oldestFirst = new ArrayDeque<>();
  private long holdNanos;

  /** Says how long messages now wait in queues. */
  void onQueueing(long waitNanos) {
    holdNanos = waitNanos / 2 < SHORTEST_NANOS ? 0 : Math.min(waitNanos / 2, LONGEST_NANOS);
  }

  boolean isHolding() {
    return holdNanos > 0;
  }

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  void add(S connection, long nowNanos) {
    oldestFirst.add(new Held<>(connection, nowNanos));
  }

  void releaseDue(long nowNanos, Consumer<S> flush) {
    while (!isEmpty() && nowNanos - oldestFirst.element().sinceNanos >= holdNanos) {
      flush.accept(oldestFirst.remove().connection);
    }
  }
}
