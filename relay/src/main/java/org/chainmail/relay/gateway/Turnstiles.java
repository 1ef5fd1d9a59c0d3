package org.chainmail.relay.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;
import org.chainmail.relay.timing.Timings;

/**
 * One event loop's turnstiles. Each kind of traffic to each shard has its own, so that neither a
 * slow shard nor a crowd of returning devices holds up the rest. Confined to that loop.
 */
final class Turnstiles {

  private static final long WAITING_BYTES = 64 << 20;

  /** A message meets a standing queue on its way in, to and from its shard, and on its way out. */
  private static final int CROSSINGS = 3;

  /** A race, or the end of a stall, makes sends wait this long, and needs no remedy. */
  private static final long BURST_NANOS = 200_000_000;

  /** For so long after an election, a queue is what it left behind. */
  private static final long CATCHING_UP_NANOS = 1_500_000_000;

  private record Way(int shard, Traffic traffic) {}

  private final int loop;
  private final Ticker clock;
  private final StandingQueue standing;
  private final Shortage shortage = new Shortage();
  private final Timer waits;
  private final Timer toCommit;
  private final Timer toWrite;
  private final IntFunction<ShardRoute> routes;
  private final Turnstile.Budget budget = new Turnstile.Budget(WAITING_BYTES);
  private final Map<Way, Turnstile<Session>> byWay = new LinkedHashMap<>();
  private final List<Turnstile<Session>> appends = new ArrayList<>();

  private long caughtUpAtNanos;

  Turnstiles(int loop, IntFunction<ShardRoute> routes, Ticker clock, MeterRegistry meters) {
    waits = Timings.queueWait(meters, "turnstile");
    toCommit = Timings.frameToCommit(meters);
    toWrite = Timings.frameToWrite(meters);
    this.loop = loop;
    this.clock = clock;
    standing = new StandingQueue(clock.nanoTime());
    this.routes = routes;
    caughtUpAtNanos = clock.nanoTime();
  }

  Shortage shortage() {
    return shortage;
  }

  Turnstile<Session> of(int shard, Traffic traffic) {
    return byWay.computeIfAbsent(new Way(shard, traffic), this::open);
  }

  private Turnstile<Session> open(Way way) {
    Turnstile<Session> turnstile =
        new Turnstile<>(budget, (probe, after) -> probe(way, probe, after), clock::nanoTime);
    if (way.traffic == Traffic.APPENDS) {
      appends.add(turnstile);
    }
    return turnstile;
  }

  private void probe(Way way, Probe.Builder probe, Turnstile.Request after) {
    long nowNanos = clock.nanoTime();
    waits.record(nowNanos - after.arrivedNanos(), TimeUnit.NANOSECONDS);
    probe.setLoop(loop).setTraffic(way.traffic).setHeldNanos((int) shortage.meanHoldNanos());
    routes
        .apply(way.shard)
        .probe(
            probe.setLeftNanos(nowNanos).setRequestNanos(after.arrivedNanos()).build(),
            shortage.isAtEase());
  }

  /** The echo came at that time, and has since waited behind the pushes of its commit. */
  void onEcho(int shard, Probe probe, long cameNanos) {
    if (probe.getTraffic() == Traffic.APPENDS && !probe.getEarly()) {
      toCommit.record(cameNanos - probe.getRequestNanos(), TimeUnit.NANOSECONDS);
      routes.apply(shard).onEcho(cameNanos - probe.getRequestNanos());
      toWrite.record(clock.nanoTime() - probe.getRequestNanos(), TimeUnit.NANOSECONDS);
    }
    standing.onTransit(clock.nanoTime() - probe.getLeftNanos(), clock.nanoTime());
    of(shard, probe.getTraffic()).onEcho(probe);
  }

  /** How long a message is delayed by this gateway's being behind, all told. */
  long queueingNanos() {
    if (clock.nanoTime() - caughtUpAtNanos < 0) {
      return 0;
    }
    long waitNanos = usualWaitNanos();
    return Math.max(
        waitNanos < BURST_NANOS ? 0 : waitNanos, CROSSINGS * standing.delayNanos(clock.nanoTime()));
  }

  /** As {@link Turnstile#afterWaiting}, for all of them. */
  boolean afterWaiting(Session session, Runnable then) {
    AtomicInteger left = new AtomicInteger();
    Runnable countDown =
        () -> {
          if (left.decrementAndGet() == 0) {
            then.run();
          }
        };
    for (Turnstile<Session> turnstile : byWay.values()) {
      left.addAndGet(turnstile.afterWaiting(session, countDown) ? 1 : 0);
    }
    return left.get() > 0;
  }

  /** How long appends wait for most shards, so that one slow shard does not pass for a surge. */
  private long usualWaitNanos() {
    long[] waits = new long[appends.size()];
    Arrays.setAll(waits, i -> appends.get(i).waitNanos());
    Arrays.sort(waits);
    return waits.length == 0 ? 0 : waits[(waits.length - 1) / 2];
  }

  void onNewLeader(int shard) {
    caughtUpAtNanos = clock.nanoTime() + CATCHING_UP_NANOS;
    byWay.forEach(
        (way, turnstile) -> {
          if (way.shard == shard) {
            turnstile.onNewLeader();
          }
        });
  }

  void onTick() {
    byWay.values().forEach(Turnstile::onTick);
  }
}
