package org.chainmail.relay.contention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.chainmail.protocol.Hash;

/**
 * A slow device can only get into a conversation that stands still for its round trip. One that is
 * never quiet does so in turns, for all its slow devices at once: many cost no more than one. After
 * each turn it runs freely for longer than the turn took, so most messages meet none.
 */
final class SlowTurns {
  /** The longest that a conversation stands still as a matter of course. */
  static final long USUAL_LIMIT_NANOS = MILLISECONDS.toNanos(500);

  /**
   * What turns take beyond that is one part in this many of the time, under the hundredth that
   * would move a p99.
   */
  static final int RARE_SHARE = 150;

  /** So that every turn comes round before a send expires, at two minutes. */
  private static final long LONGEST_REST_NANOS = SECONDS.toNanos(100);

  private record Waiter(ProposedRun run, Racer racer) {
    boolean isRare() {
      return racer.expectedNanos() > USUAL_LIMIT_NANOS;
    }

    boolean isGone(long nowNanos) {
      return nowNanos - racer.seenAtNanos()
          > 2 * Math.max(Racer.SLOW_ANSWER_NANOS, racer.answerNanos());
    }
  }

  private final Map<Hash, Waiter> waiters = new LinkedHashMap<>();
  private OptionalLong startedNanos = OptionalLong.empty();
  private long nextTurnNanos;
  private long nextRareTurnNanos;

  /** Takes the newest run of a device that others will not wait for. */
  void await(ProposedRun run, Racer racer) {
    if (racer.deservesTurn() || waiters.containsKey(run.device())) {
      waiters.put(run.device(), new Waiter(run, racer));
    }
  }

  void leave(ProposedRun run) {
    waiters.remove(run.device());
  }

  boolean isIdle() {
    return waiters.isEmpty() && !isUnderWay();
  }

  boolean isUnderWay() {
    return startedNanos.isPresent();
  }

  /** The runs of the turn that starts now, if one does. An awaited one needs no rare turn. */
  List<ProposedRun> start(long patienceNanos, Predicate<ProposedRun> awaited, long nowNanos) {
    if (waiters.isEmpty() || isUnderWay() || nowNanos < nextTurnNanos) {
      return List.of();
    }
    waiters.values().removeIf(waiter -> waiter.isGone(nowNanos));
    boolean rareIsDue = nowNanos >= nextRareTurnNanos;
    List<Waiter> turn =
        waiters.values().stream()
            .filter(waiter -> rareIsDue || !waiter.isRare() || awaited.test(waiter.run))
            .sorted(Comparator.comparing(Waiter::racer, Racer.SLOW_TURN_ORDER))
            .toList();
    for (Waiter waiter : turn) {
      startedNanos = OptionalLong.of(nowNanos);
      leave(waiter.run); // It is back if it answers, and that proves that it is still there.
      if (waiter.isRare() && rareIsDue) {
        long rest = RARE_SHARE * (allowNanos(waiter.racer, patienceNanos) - USUAL_LIMIT_NANOS);
        nextRareTurnNanos =
            Math.max(nextRareTurnNanos, nowNanos + Math.min(rest, LONGEST_REST_NANOS));
      }
    }
    return turn.stream().map(Waiter::run).toList();
  }

  /** Nobody holds a place from the turn any longer. */
  void onEnded(long nowNanos) {
    long tookNanos = nowNanos - startedNanos.orElseThrow();
    nextTurnNanos = nowNanos + tookNanos * 3 / 2;
    startedNanos = OptionalLong.empty();
  }

  /** How long a turn waits for a device, given the conversation's patience with anybody. */
  static long allowNanos(Racer racer, long patienceNanos) {
    long expected = racer.expectedNanos();
    long limit = expected > USUAL_LIMIT_NANOS ? Racer.LONGEST_ANSWER_NANOS : USUAL_LIMIT_NANOS;
    return Math.min(expected + patienceNanos, limit + Punctuality.SLACK_NANOS);
  }
}
