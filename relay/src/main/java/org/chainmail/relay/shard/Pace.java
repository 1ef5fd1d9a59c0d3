package org.chainmail.relay.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * When a shard may propose. A proposal costs as much as dozens of messages, on every replica and on
 * the gateways that it wakes, so a busy shard lets them gather. A batch is hurried for the sake of
 * {@link Urgency}. The rest wait for less than a lost race costs, so gathering does not lengthen
 * the tail.
 *
 * <p>Commits slow down when the machines are short of CPU, and then every batch gathers for longer.
 */
final class Pace {
  private static final long USUAL_GAP_NANOS = MILLISECONDS.toNanos(12);
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(24);

  /** The gap grows only while it gathers something, so a lone sender hardly waits. */
  private static final long GAP_AN_OPERATION_NANOS = MILLISECONDS.toNanos(4);

  /** A larger batch would save little more, and its last delivery would wait for the others. */
  private static final int FULL_OPERATIONS = 128;

  /** On average. Two may follow each other at once. */
  private static final long HURRIED_GAP_NANOS = MILLISECONDS.toNanos(8);

  /** Each commit counts for one part in this many of the mean. */
  private static final int SMOOTHING = 8;

  /** A slow commit is forgotten over about this many more, a second or two of a busy shard. */
  private static final int FADING = 128;

  private static final long LONGEST_COMMIT_NANOS = MILLISECONDS.toNanos(100);

  private long proposedNanos;
  private long gapNanos;
  private long nextHurriedNanos;
  private long commitNanos;
  private long slowestNanos;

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
    long leastNanos = Math.min(commitNanos, LONGEST_GAP_NANOS);
    long hurriedGap = Math.max(HURRIED_GAP_NANOS, leastNanos);
    nextHurriedNanos =
        nowNanos + hurriedGap - Math.clamp(nowNanos - nextHurriedNanos, 0, hurriedGap);
    if (gatheredNanos >= gapNanos) {
      int count = Math.max(1, operations);
      long fullNanos = gatheredNanos / count * FULL_OPERATIONS;
      long busyGap = Math.clamp(fullNanos, GAP_AN_OPERATION_NANOS, USUAL_GAP_NANOS);
      gapNanos = Math.min(count * GAP_AN_OPERATION_NANOS, Math.max(busyGap, leastNanos));
    }
    proposedNanos = nowNanos;
  }

  void onCommitted(long tookNanos) {
    long counted = Math.min(tookNanos, LONGEST_COMMIT_NANOS);
    commitNanos += (counted - commitNanos) / SMOOTHING;
    slowestNanos = Math.max(counted, slowestNanos - slowestNanos / FADING);
  }

  /** How much longer than on a relay at ease the slowest recent commit took. */
  long strainNanos() {
    return Math.max(0, slowestNanos - HURRIED_GAP_NANOS);
  }
}
