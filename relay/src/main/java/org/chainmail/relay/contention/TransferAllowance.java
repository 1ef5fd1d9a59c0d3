package org.chainmail.relay.contention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The time that one device's large runs may keep a conversation waiting. Anybody can make a run
 * large, so what is used of it comes back only as fast as slow turns come round.
 */
final class TransferAllowance {
  /** Enough for a full run of short messages, and never counted. */
  private static final long FREE_NANOS = MILLISECONDS.toNanos(30);

  private static final long CREDIT_NANOS = 2 * Racer.SLOW_ANSWER_NANOS;

  private long repaidAtNanos;

  /** The time allowed for sending a run again, on top of a round trip. */
  long allowNanos(ProposedRun run, long nowNanos) {
    boolean inCredit = repaidAtNanos - nowNanos < SlowTurns.RARE_SHARE * CREDIT_NANOS;
    return inCredit ? run.transferNanos() : Math.min(run.transferNanos(), FREE_NANOS);
  }

  void onUsed(long usedNanos, long nowNanos) {
    long counted = Math.max(0, usedNanos - FREE_NANOS);
    repaidAtNanos = Math.max(repaidAtNanos, nowNanos) + SlowTurns.RARE_SHARE * counted;
  }
}
