package org.chainmail.relay.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.chainmail.consensus.Cluster;

/** Where this gateway's devices had best found their conversations. Thread-safe. */
final class ShardAdvice {
  /** Telling every device is costly, and elections change the advice for a few seconds. */
  private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** All that some device may still go by. */
  private final Set<List<Integer>> given = new HashSet<>();

  private List<Integer> latest = List.of();
  private long changedAtNanos;

  synchronized void onGiven(List<Integer> advice) {
    given.add(advice);
  }

  /** Gives whether every device is now to be told that advice. */
  synchronized boolean isDue(List<Integer> advice, long nowNanos) {
    if (!advice.equals(latest)) {
      latest = advice;
      changedAtNanos = nowNanos;
    }
    return nowNanos - changedAtNanos >= STEADY_NANOS && given.retainAll(Set.of(advice));
  }

  /** The shards that are not crowded, and of those the ones led in this zone, if any are. */
  static List<Integer> of(Cluster cluster, boolean zonesAreFarApart) {
    List<Integer> crowded = cluster.crowdedShards();
    List<Integer> roomy =
        IntStream.range(0, cluster.shardCount())
            .boxed()
            .filter(it -> !crowded.contains(it))
            .toList();
    if (!zonesAreFarApart) {
      return roomy;
    }
    Map<String, String> zones = new HashMap<>();
    cluster.members().forEach(member -> zones.put(member.node(), member.zone()));
    String here = zones.getOrDefault(cluster.self(), "");
    List<Integer> near =
        roomy.stream().filter(shard -> here.equals(zones.get(cluster.leaderOf(shard)))).toList();
    return near.isEmpty() ? roomy : near;
  }
}
