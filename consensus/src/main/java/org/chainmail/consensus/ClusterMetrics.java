package org.chainmail.consensus;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.replica.NodeServices;

/** Gauges of the cluster as this node sees it. */
final class ClusterMetrics {
  private final MeterRegistry meters;
  private final Supplier<ClusterMap> map;
  private final NodeReports reports;

  private ClusterMetrics(NodeServices services) {
    this.meters = services.meters();
    this.map = services.map();
    this.reports = services.reports();
  }

  static void register(NodeServices services) {
    ClusterMetrics view = new ClusterMetrics(services);
    NodeReports reports = services.reports();
    String self = services.self();
    view.gauge(
        "nodes.down",
        "Members to which this node should have a link, and has none",
        () ->
            Groups.peersOf(self, view.map.get()).stream()
                .filter(node -> !reports.isUp(node))
                .count());
    view.gauge(
        "node.slow",
        "1 while this node is much slower than most, and so gives up its work",
        () -> reports.isSlow(self) ? 1 : 0);
    view.gauge(
        "meta.leaderless",
        "1 while the meta group has no leader",
        () -> reports.leader(Groups.META).isPresent() ? 0 : 1);
    view.countShards(
        "shards.leaderless",
        "Shards with no known leader",
        shard -> reports.leader(shard).isEmpty());
    view.countShards(
        "shards.unwitnessed",
        "Shards that give no receipts, because none of their replicas reaches enough witnesses",
        reports::isUnwitnessed);
    view.countShards(
        "shards.degraded", "Shards with a replica that does not serve", view::isDegraded);
    view.countShards(
        "shards.moving",
        "Shards with a replica on the move",
        shard -> Groups.isMoving(Groups.placement(view.map.get(), shard)));
    view.countShards(
        "shards.lost",
        "Shards that may lack saved entries, and have not been resumed",
        services::awaitsResumption);
    view.countShards(
        "shards.hosted",
        "Shards with a replica here",
        shard -> reports.of(self).containsReplicas(shard));
    view.countShards(
        "shards.led",
        "Shards led from here",
        shard -> reports.state(self, shard) == ReplicaStatus.State.LEADER);
    view.gauge(
        "disk.checked.timestamp.seconds",
        "When every shard here had last been checked for damage. 0 until the first check ends",
        () ->
            reports.of(self).getReplicasMap().values().stream()
                    .mapToLong(replica -> replica.getStatus().getCheckedMs())
                    .min()
                    .orElseGet(System::currentTimeMillis)
                / 1000);
    view.gauge(
        "replica.lag.entries",
        "How far the furthest replica here is behind its leader",
        () ->
            reports.of(self).getReplicasMap().keySet().stream()
                .mapToLong(group -> view.lag(self, group))
                .max()
                .orElse(0));
  }

  /** For each new map. A shard with no replica here shows 0. */
  static void registerShards(NodeServices services) {
    int known = services.meters().find("chainmail.shard.load").gauges().size();
    for (int shard = known; shard < Groups.shardCount(services.map().get()); shard++) {
      int number = shard;
      Supplier<ReplicaReport> own = () -> services.reports().of(services.self(), number);
      Gauge.builder("chainmail.shard.load", () -> own.get().getRecentBytesASecond())
          .description("The bytes that the shard logs in a second, over about a minute")
          .tag("shard", Integer.toString(shard))
          .register(services.meters());
      Gauge.builder("chainmail.shard.size", () -> own.get().getCopyMib() << 20)
          .description("The room that a new replica of the shard would need")
          .baseUnit("bytes")
          .tag("shard", Integer.toString(shard))
          .register(services.meters());
    }
  }

  private boolean isDegraded(int shard) {
    return Groups.placement(map.get(), shard).getVotersList().stream()
        .anyMatch(node -> !reports.serves(node, shard));
  }

  private long lag(String node, int group) {
    long leaders =
        reports.leader(group).map(leader -> leader.getStatus().getAppliedPosition()).orElse(0L);
    return Math.max(0, leaders - reports.of(node, group).getStatus().getAppliedPosition());
  }

  private void countShards(String name, String description, IntPredicate counts) {
    gauge(
        name,
        description,
        () -> IntStream.range(0, Groups.shardCount(map.get())).filter(counts).count());
  }

  private void gauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("chainmail." + name, value).description(description).register(meters);
  }
}
