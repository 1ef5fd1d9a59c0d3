package org.chainmail.relay.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * When a shard may propose. A proposal costs as much as dozens of messages, on every replica and on
 * the gateways that it wakes, so a busy shard lets them gather. A batch is hurried for the sake of
 * {@link Urgency}. The rest wait for less than a lost race costs, so gathering does not lengthen
 * the tail.
 */
final class Pace {
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(16);

  /** The gap grows only while it gathers something, so a lone sender hardly waits. */
  private static final long GAP_AN_OPERATION_NANOS = MILLISECONDS.toNanos(4);

  /** A larger batch would save little more, and its last delivery would wait for the others. */
  private static final int FULL_OPERATIONS = 128;

  /** On average. Two may follow each other at once. */
  private static final long HURRIED_GAP_NANOS = MILLISECONDS.toNanos(8);

  private long proposedNanos;
  private long gapNanos;
  private long nextHurriedNanos;

  Pace(long nowNanos) {
    proposedNanos = nowNanos;
    nextHurriedNanos = nowNanos;
  }

  /** 0 if a batch may go now. */
  long waitNanos(boolean hurried, long nowNanos) {
    long wait = proposedNanos + gapNanos - nowNanos;
    return Math.max(0, hurried ? Math.min(wait, nextHurriedNanos - nowNanos) : wait);
  }

  void onProposed(int operations, long nowNanos) {
    long gatheredNanos = nowNanos - proposedNanos;
    if (gatheredNanos < gapNanos) {
      long credit = Math.min(nowNanos - nextHurriedNanos, HURRIED_GAP_NANOS);
      nextHurriedNanos = nowNanos - credit + HURRIED_GAP_NANOS;
    } else {
      int count = Math.max(1, operations);
      long fillNanos = Math.max(GAP_AN_OPERATION_NANOS, gatheredNanos / count * FULL_OPERATIONS);
      gapNanos = Math.min(LONGEST_GAP_NANOS, Math.min(count * GAP_AN_OPERATION_NANOS, fillNanos));
    }
    proposedNanos = nowNanos;
  }
}
