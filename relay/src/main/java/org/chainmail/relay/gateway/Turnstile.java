package org.chainmail.relay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.chainmail.relay.credit.Credit;
import org.chainmail.relay.peer.Probe;
import org.jspecify.annotations.Nullable;

/**
 * Lets requests on to a shard as far as its leader has granted {@link Credit}. The rest wait here,
 * before anything has been spent on them, and their senders take turns. Turning them away would
 * bring them back again and again, and that work would grow with the backlog.
 *
 * <p>Sends are kept until a probe behind them has come back, so that the next leader gets them with
 * no round trip to their senders. One that had landed is known there by its seq. Not thread-safe.
 *
 * @param <S> a sender
 */
final class Turnstile<S> {
  /** Twice what the client library has open in a shard. */
  static final int MOST_WAITING_OF_ONE = 512;

  private static final long MOST_BYTES_OF_ONE = 4 << 20;
  private static final int OVERHEAD_BYTES = 512;

  /** Longer than an election. By then the sender has repeated it, or thought better of it. */
  private static final long KEPT_NANOS = 2_000_000_000;

  interface Request {
    /** In the units of {@link Allowance}. */
    long work();

    int bytes();

    long arrivedNanos();

    /** Equal for a request and its repeats. */
    Object identity();

    /** Gives false if it ended here after all. */
    boolean pass();

    boolean isWorthKeeping();

    /** As {@link #pass}, for one that was kept. */
    boolean passAgain();

    /** It is kept no longer, and may be unanswered. */
    void leaveToSender();
  }

  /** A request that has left, and the credit's position after it. */
  private record Kept(Request request, long through, long leftNanos) {}

  /** Sends a probe behind a request. */
  interface Prober {
    void send(Probe.Builder probe, Request after);
  }

  /** The memory that several turnstiles share. */
  static final class Budget {
    private long freeBytes;

    Budget(long bytes) {
      freeBytes = bytes;
    }
  }

  private static final class Waiting {
    final SequencedMap<Object, Request> requests = new LinkedHashMap<>(2);
    long bytes;
    long sinceNanos;

    /** Runs once this request has had its turn. */
    @Nullable Object lastAwaited;

    Runnable then = () -> {};

    Waiting(long nowNanos) {
      sinceNanos = nowNanos;
    }
  }

  private final Budget budget;
  private final Prober prober;
  private final LongSupplier clock;
  private final Credit credit = new Credit();
  private final SequencedMap<S, Waiting> turns = new LinkedHashMap<>();
  private final Deque<Kept> unanswered = new ArrayDeque<>();

  /** Those that the new leader has yet to be given. */
  private final Deque<Kept> backlog = new ArrayDeque<>();

  Turnstile(Budget budget, Prober prober, LongSupplier nanoClock) {
    this.budget = budget;
    this.prober = prober;
    this.clock = nanoClock;
  }

  /** Passes the request now or later. Gives false if there is no room for it to wait. */
  boolean enter(S sender, Request request) {
    if (!hasWaiting() && credit.hasRoom()) {
      pass(request);
      return true;
    }
    Waiting waiting = turns.getOrDefault(sender, new Waiting(clock.getAsLong()));
    if (waiting.requests.size() >= MOST_WAITING_OF_ONE
        || waiting.bytes >= MOST_BYTES_OF_ONE
        || budget.freeBytes <= 0) {
      return false;
    }
    Request earlier = waiting.requests.put(request.identity(), request);
    charge(waiting, weight(request) - (earlier == null ? 0 : weight(earlier)));
    turns.put(sender, waiting);
    return true;
  }

  /**
   * Runs once all that the sender has waiting now has had its turn, in place of an earlier such
   * task. Gives false, and does not run it, if nothing waits.
   */
  boolean afterWaiting(S sender, Runnable then) {
    Waiting waiting = turns.get(sender);
    if (waiting != null) {
      waiting.lastAwaited = waiting.requests.lastEntry().getKey();
      waiting.then = then;
    }
    return waiting != null;
  }

  /** How long the next sender has waited for its turn. One sender's backlog does not count. */
  long waitNanos() {
    return turns.isEmpty() ? 0 : clock.getAsLong() - turns.firstEntry().getValue().sinceNanos;
  }

  /** Ahead of those who wait, though it counts against them. */
  void pass(Request request) {
    if (request.pass()) {
      onLeft(request, clock.getAsLong());
    }
  }

  private void onLeft(Request request, long firstLeftNanos) {
    credit
        .onSent(request.work(), clock.getAsLong())
        .ifPresent(
            number ->
                prober.send(
                    Probe.newBuilder()
                        .setNumber(number)
                        .setRunsLow(hasWaiting() || credit.runsLow()),
                    request));
    if (request.isWorthKeeping() && budget.freeBytes > 0) {
      budget.freeBytes -= weight(request);
      unanswered.add(new Kept(request, credit.position(), firstLeftNanos));
    } else {
      request.leaveToSender();
    }
  }

  private Kept takeOldest(Deque<Kept> kept) {
    Kept oldest = kept.remove();
    budget.freeBytes += weight(oldest.request);
    return oldest;
  }

  void onEcho(Probe echo) {
    while (!echo.getEarly()
        && !unanswered.isEmpty()
        && unanswered.element().through <= echo.getNumber()) {
      takeOldest(unanswered);
    }
    credit.onEcho(echo.getNumber(), echo.getCredit(), clock.getAsLong());
    passWaiting();
  }

  private boolean hasWaiting() {
    return !turns.isEmpty() || !backlog.isEmpty();
  }

  void onTick() {
    long nowNanos = clock.getAsLong();
    for (Deque<Kept> kept : List.of(unanswered, backlog)) {
      while (!kept.isEmpty() && nowNanos - kept.element().leftNanos > KEPT_NANOS) {
        takeOldest(kept).request.leaveToSender();
      }
    }
    credit.onTick(nowNanos);
    passWaiting();
  }

  void onNewLeader() {
    credit.startAfresh();
    while (!unanswered.isEmpty()) {
      backlog.addFirst(unanswered.removeLast());
    }
    passWaiting();
  }

  private void passWaiting() {
    while (!backlog.isEmpty() && credit.hasRoom()) {
      Kept next = takeOldest(backlog);
      if (next.request.passAgain()) {
        onLeft(next.request, next.leftNanos);
      }
    }
    while (!turns.isEmpty() && credit.hasRoom()) {
      Map.Entry<S, Waiting> turn = turns.pollFirstEntry();
      Waiting waiting = turn.getValue();
      Map.Entry<Object, Request> next = waiting.requests.pollFirstEntry();
      charge(waiting, -weight(next.getValue()));
      if (!waiting.requests.isEmpty()) {
        waiting.sinceNanos = clock.getAsLong();
        turns.putLast(turn.getKey(), waiting);
      }
      pass(next.getValue());
      if (next.getKey().equals(waiting.lastAwaited)) {
        waiting.lastAwaited = null;
        waiting.then.run();
      }
    }
  }

  private void charge(Waiting waiting, long bytes) {
    waiting.bytes += bytes;
    budget.freeBytes -= bytes;
  }

  private static long weight(Request request) {
    return (long) request.bytes() + OVERHEAD_BYTES;
  }
}
