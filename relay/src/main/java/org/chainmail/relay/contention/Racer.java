package org.chainmail.relay.contention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** What one conversation knows of how one device answers its offers. */
final class Racer {
  static final long LONGEST_ANSWER_NANOS = SECONDS.toNanos(5);

  /** The most that others wait for an answer, outside a slow turn. */
  static final long SLOW_ANSWER_NANOS = MILLISECONDS.toNanos(1200);

  /** Whoever fails in a slow turn ends it for those behind, so the likeliest to do so go last. */
  static final Comparator<Racer> SLOW_TURN_ORDER =
      Comparator.<Racer>comparingInt(racer -> racer.spoiledTurns)
          .thenComparingLong(Racer::expectedNanos);

  /** A stall can happen to anybody. Each miss past these costs four times the last. */
  private static final int FREE_MISSES = 1;

  private static final long FIRST_PENALTY_NANOS = MILLISECONDS.toNanos(250);
  private static final int MOST_MISSES = 7;

  /** A miss is forgiven by time or, for a busy sender that is bound to miss some, by answers. */
  private static final long FORGIVING_NANOS = SECONDS.toNanos(30);

  private static final int FORGIVING_ANSWERS = 128;

  private static final int MOST_OVERTAKEN = 4;

  private record Offer(
      List<Hash> headers,
      Head head,
      long connection,
      long atNanos,
      long deadlineNanos,
      long backlogNanos) {}

  private final TransferAllowance transferAllowance = new TransferAllowance();
  final UserId user;
  private @Nullable Offer offer;

  /** The heads of earlier offers that are still unanswered. Each excuses one run. */
  private final Queue<Head> overtaken = EvictingQueue.create(MOST_OVERTAKEN);

  private long answerNanos;

  /** Its last answer. A device's own estimate stays too high for a while after one slow ping. */
  private long timedNanos = Long.MAX_VALUE;

  private long transferNanos;
  private boolean answered;
  private boolean doubted;
  private long seenAtNanos;
  private int misses;
  private long missedAtNanos;
  private int keptSinceMiss;
  private boolean keptTurn;
  private int spoiledTurns;

  Racer(UserId user) {
    this.user = user;
  }

  /**
   * Whether a run crossed the latest offer on the way, so that the answer is still to come. None
   * comes to an offer that went to a connection which the device has left.
   */
  boolean crossedOffer(ProposedRun run, long nowNanos) {
    if (offer == null
        || run.connection() != offer.connection
        || run.previous().equals(offer.head)
        || !run.headerDigests().equals(offer.headers)) {
      return false;
    }
    // A link that is slower than its device claims outlasts every deadline.
    return overtaken.remove(run.previous())
        || (run.previous().index() < offer.head.index() && nowNanos < offer.deadlineNanos);
  }

  /**
   * Times a run against the last offer. One that did not wait for it has only the sender's claim.
   */
  void onRun(ProposedRun run, long nowNanos) {
    answered =
        offer != null
            && run.previous().equals(offer.head)
            && run.headerDigests().equals(offer.headers);
    doubted = offer != null && !answered;
    if (offer != null && !answered) {
      overtaken.add(offer.head);
    }
    if (offer == null || run.frame().getUnprompted()) {
      answerNanos = Math.min(run.claimedRoundTripNanos(), timedNanos);
    } else if (answered) {
      long tookNanos = nowNanos - offer.atNanos;
      transferAllowance.onUsed(Math.min(tookNanos, transferNanos), nowNanos);
      long ownNanos = tookNanos - transferAllowance.allowNanos(run, nowNanos);
      answerNanos = Math.clamp(answerNanos, ownNanos - offer.backlogNanos, ownNanos);
      timedNanos = answerNanos;
    }
    transferNanos = transferAllowance.allowNanos(run, nowNanos);
    answerNanos = Math.clamp(answerNanos, 0, LONGEST_ANSWER_NANOS);
    offer = null;
    seenAtNanos = nowNanos;
  }

  /** Nobody waits for its run unless it has answered an offer. */
  void doubt() {
    doubted = !answered;
    keptTurn = false;
  }

  void onOffer(ProposedRun run, Head head, long nowNanos, long deadlineNanos, long backlogNanos) {
    if (offer != null) {
      overtaken.add(offer.head);
    }
    offer =
        new Offer(
            run.headerDigests(), head, run.connection(), nowNanos, deadlineNanos, backlogNanos);
  }

  void onMiss(boolean inSlowTurn, long nowNanos) {
    misses = Math.min(misses(nowNanos) + 1, MOST_MISSES);
    missedAtNanos = nowNanos;
    transferAllowance.onUsed(transferNanos, nowNanos);
    keptSinceMiss = 0;
    spoiledTurns += inSlowTurn ? 1 : 0;
    keptTurn = false;
  }

  void onAppended() {
    offer = null;
    overtaken.clear();
    keptSinceMiss = Math.min(keptSinceMiss + 1, MOST_MISSES * FORGIVING_ANSWERS);
  }

  /** Whether others can be asked to wait behind it, if they will wait this long. */
  boolean isReliable(long patienceNanos, long nowNanos) {
    int excess = misses(nowNanos) - FREE_MISSES;
    long penalty = excess <= 0 ? 0 : FIRST_PENALTY_NANOS << (2 * (excess - 1));
    return !doubted
        && answerNanos <= patienceNanos
        && (excess <= 0 || (answered && nowNanos - missedAtNanos >= penalty));
  }

  /**
   * Whether it has shown that it signs: its last run answered an offer, or it kept its last turn.
   */
  boolean deservesTurn() {
    return answered || keptTurn;
  }

  long expectedNanos() {
    return answerNanos + transferNanos;
  }

  long answerNanos() {
    return answerNanos;
  }

  /** The time that it is allowed for sending its last run again, on top of {@link #answerNanos}. */
  long transferNanos() {
    return transferNanos;
  }

  long seenAtNanos() {
    return seenAtNanos;
  }

  void onKeptTurn() {
    keptTurn = true;
  }

  private int misses(long nowNanos) {
    long forgiven =
        (nowNanos - missedAtNanos) / FORGIVING_NANOS + keptSinceMiss / FORGIVING_ANSWERS;
    return (int) Math.max(0, misses - forgiven);
  }
}
