package org.chainmail.cli;

import java.util.Objects;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of a cluster that is being created. */
final class PlanOptions {
  private static final int DEFAULT_NODES = 3;

  @Option(names = "--nodes", paramLabel = "N", description = "Relay nodes. Default: 3.")
  @Nullable Integer nodes;

  @Option(names = "--stores", paramLabel = "N", description = ClusterPlan.STORES_HELP)
  int stores;

  @Option(names = "--shards", paramLabel = "N", description = ClusterPlan.SHARDS_HELP)
  @Nullable Integer shards;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "1, 3 or 5. Default: 3, or 1 if fewer than 3 nodes store.")
  @Nullable Integer replicas;

  @Option(names = "--witnesses", paramLabel = "N", description = "Default: 1.")
  int witnesses = 1;

  @Option(names = "--zones", paramLabel = "N", description = "Default: one for each node.")
  @Nullable Integer zones;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port. Each server takes three.")
  @Nullable Integer port;

  ClusterPlan plan(int defaultPort) {
    ClusterPlan plan =
        ClusterPlan.ofNodes(Objects.requireNonNullElse(nodes, DEFAULT_NODES)).withStores(stores);
    return plan.withShards(Objects.requireNonNullElse(shards, plan.shards()))
        .withReplicas(Objects.requireNonNullElse(replicas, plan.replicas()))
        .withZones(Objects.requireNonNullElse(zones, plan.zones()))
        .withWitnesses(witnesses)
        .withFirstPort(Objects.requireNonNullElse(port, defaultPort));
  }

  /** Whether the user asked for a size or ports that an existing cluster does not have. */
  boolean contradicts(LocalCluster cluster) {
    return (nodes != null && nodes != cluster.nodes().size())
        || (port != null && port != 0 && port != cluster.authorityServer().port());
  }
}
