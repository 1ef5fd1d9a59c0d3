package org.chainmail.relay.gateway;

import io.netty.util.concurrent.Ticker;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;

/**
 * One event loop's turnstiles. Each kind of traffic to each shard has its own, so that neither a
 * slow shard nor a crowd of returning devices holds up the rest. Confined to that loop.
 */
final class Turnstiles {
  private static final long WAITING_BYTES = 64 << 20;

  private record Way(int shard, Traffic traffic) {}

  private final int loop;
  private final Ticker clock;
  private final IntFunction<ShardRoute> routes;
  private final Turnstile.Budget budget = new Turnstile.Budget(WAITING_BYTES);
  private final Map<Way, Turnstile<Session>> byWay = new LinkedHashMap<>();

  Turnstiles(int loop, IntFunction<ShardRoute> routes, Ticker clock) {
    this.loop = loop;
    this.clock = clock;
    this.routes = routes;
  }

  Turnstile<Session> of(int shard, Traffic traffic) {
    return byWay.computeIfAbsent(
        new Way(shard, traffic),
        way -> new Turnstile<>(budget, number -> probe(way, number), clock::nanoTime));
  }

  private void probe(Way way, long number) {
    Probe.Builder probe = Probe.newBuilder().setLoop(loop).setTraffic(way.traffic);
    routes.apply(way.shard).probe(probe.setNumber(number).build());
  }

  void onNewLeader(int shard) {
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
