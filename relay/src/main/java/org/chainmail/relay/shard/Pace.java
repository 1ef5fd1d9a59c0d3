package org.chainmail.relay.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * When a shard may propose. A proposal costs as much as dozens of messages, on every replica and on
 * the gateways that it wakes, so a busy shard lets them gather. An idle one proposes at once.
 *
 * <p>A message in a wide conversation need not wait. It is few of the messages and most of the slow
 * deliveries: until it is delivered, anybody else who posts there loses a race.
 */
final class Pace {
  static final long GAP_NANOS = MILLISECONDS.toNanos(10);

  /** On average. Two may follow each other at once. */
  private static final long HURRIED_GAP_NANOS = MILLISECONDS.toNanos(5);

  private long nextNanos;
  private long nextHurriedNanos;

  Pace(long nowNanos) {
    nextNanos = nowNanos;
    nextHurriedNanos = nowNanos;
  }

  /** 0 if a batch may go now. */
  long waitNanos(boolean hurried, long nowNanos) {
    long wait = nextNanos - nowNanos;
    return Math.max(0, hurried ? Math.min(wait, nextHurriedNanos - nowNanos) : wait);
  }

  void onProposed(long nowNanos) {
    if (nowNanos - nextNanos < 0) {
      long credit = Math.min(nowNanos - nextHurriedNanos, HURRIED_GAP_NANOS);
      nextHurriedNanos = nowNanos - credit + HURRIED_GAP_NANOS;
    }
    nextNanos = nowNanos + GAP_NANOS;
  }
}
