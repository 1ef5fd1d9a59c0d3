package org.chainmail.authority;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.chainmail.protocol.Certificate;

/**
 * How far each connected mirror has got. A change is answered only once the mirrors hold it, so a
 * device can be looked up as soon as it is enrolled, and is turned away as soon as it is revoked. A
 * mirror that has stopped is waited for once, briefly, and not again until it asks for more. One
 * that is only slow, time after time, is waited for by revocations alone. So is a server that may
 * be on its way back, because its connection or the last leader has only just gone. Thread-safe.
 */
final class Followers {
  private static final Duration PATIENCE_WITH_EACH = Duration.ofSeconds(2);
  private static final long NEVER_SLOW_NANOS = Duration.ofMillis(250).toNanos();
  private static final int TIMES_THE_USUAL = 4;
  private static final int FEEDS_JUDGED = 3;

  private static final class Follower {
    final boolean isServer;
    final Queue<Long> lagsNanos = EvictingQueue.create(FEEDS_JUDGED);
    long offset;
    OptionalLong fedAtNanos = OptionalLong.empty();

    /** The least that it has lately taken over a feed. */
    long lagNanos;

    Follower(boolean isServer) {
      this.isServer = isServer;
    }
  }

  private final LongSupplier nanoTime;
  private final Map<Caller, Follower> connected = new HashMap<>();
  private final Map<Certificate, Long> expectedUntilNanos = new HashMap<>();
  private long copiedThrough;
  private long allThrough = Long.MAX_VALUE;
  private long promptThrough = Long.MAX_VALUE;

  Followers(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** It has been sent some changes. */
  synchronized void fed(Caller mirror) {
    Follower follower = connected.get(mirror);
    if (follower != null) {
      follower.fedAtNanos = OptionalLong.of(nanoTime.getAsLong());
    }
  }

  /** Only a server's copy counts as one, since a repair starts from those. */
  synchronized void reached(Caller mirror, boolean isServer, long offset) {
    if (isServer && (offset > copiedThrough || !connected.containsKey(mirror))) {
      copiedThrough = Math.max(copiedThrough, offset);
      notifyAll();
    }
    if (mirror.isOpen()) {
      Follower follower = connected.computeIfAbsent(mirror, _ -> new Follower(isServer));
      expectedUntilNanos.remove(mirror.peer);
      follower.offset = offset;
      follower.fedAtNanos.ifPresent(then -> follower.lagsNanos.add(nanoTime.getAsLong() - then));
      follower.fedAtNanos = OptionalLong.empty();
      follower.lagNanos =
          follower.lagsNanos.size() < FEEDS_JUDGED ? 0 : Collections.min(follower.lagsNanos);
      review();
    }
  }

  synchronized void left(Caller mirror) {
    Follower follower = connected.remove(mirror);
    if (follower == null) {
      return;
    }
    Certificate peer = mirror.peer;
    if (follower.isServer
        && peer != null
        && connected.keySet().stream().noneMatch(it -> peer.equals(it.peer))) {
      expect(peer);
    }
    review();
  }

  /** The server is not connected, but may be serving devices. */
  synchronized void expect(Certificate server) {
    expectedUntilNanos.put(server, nanoTime.getAsLong() + PATIENCE_WITH_EACH.toNanos());
  }

  synchronized int count() {
    return connected.size();
  }

  synchronized boolean hasHadAServer() {
    return copiedThrough > 0;
  }

  synchronized void awaitAllReach(long offset) throws InterruptedException {
    // First, since one that hangs up meanwhile is then expected back like the others.
    awaitOrGiveUp(offset, () -> allThrough >= offset);
    for (Map.Entry<Certificate, Long> absent : Map.copyOf(expectedUntilNanos).entrySet()) {
      var _ =
          await(
              () -> !expectedUntilNanos.containsKey(absent.getKey()),
              Duration.ofNanos(absent.getValue() - nanoTime.getAsLong()));
    }
    awaitOrGiveUp(offset, () -> allThrough >= offset);
  }

  synchronized void awaitPromptOnesReach(long offset) throws InterruptedException {
    awaitOrGiveUp(offset, () -> promptThrough >= offset);
  }

  private void awaitOrGiveUp(long offset, BooleanSupplier reached) throws InterruptedException {
    if (!await(reached, PATIENCE_WITH_EACH)) {
      connected.values().removeIf(it -> it.offset < offset);
      review();
    }
  }

  /** Hundreds may be waiting, so they are woken only by what may end their wait. */
  private synchronized void review() {
    long[] lags = connected.values().stream().mapToLong(it -> it.lagNanos).sorted().toArray();
    long usual = lags.length == 0 ? 0 : lags[(lags.length - 1) / 2];
    long all = leastOffset(_ -> true);
    long prompt = leastOffset(it -> it.lagNanos <= NEVER_SLOW_NANOS + TIMES_THE_USUAL * usual);
    if (all > allThrough || prompt > promptThrough) {
      notifyAll();
    }
    allThrough = all;
    promptThrough = prompt;
  }

  private long leastOffset(Predicate<Follower> counts) {
    return connected.values().stream()
        .filter(counts)
        .mapToLong(it -> it.offset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether a server follows, or the wait has become pointless. */
  synchronized boolean awaitServer(Duration patience, BooleanSupplier pointless)
      throws InterruptedException {
    return await(
        () -> connected.values().stream().anyMatch(it -> it.isServer) || pointless.getAsBoolean(),
        patience);
  }

  /** Whether a server has the directory on its disk as far as the offset. */
  synchronized boolean awaitCopy(long offset, Duration patience) throws InterruptedException {
    return await(() -> copiedThrough >= offset, patience);
  }

  private synchronized boolean await(BooleanSupplier condition, Duration patience)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      long leftNanos = deadlineNanos - System.nanoTime();
      if (leftNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
    return true;
  }
}
