package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.bucket.OwnedBucket;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.relay.NodeBuckets;
import org.chainmail.relay.NodeConfig;
import org.chainmail.wire.Settings;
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

  @Option(
      names = "--witnesses",
      paramLabel = "N",
      description = "Default: 3. With one, messages wait while it is down.")
  int witnesses = 3;

  @Option(names = "--authorities", paramLabel = "N", description = ClusterPlan.AUTHORITIES_HELP)
  int authorities = 1;

  @Option(names = "--zones", paramLabel = "N", description = "Default: one for each node.")
  @Nullable Integer zones;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port. Each server takes three.")
  @Nullable Integer port;

  @Option(
      names = "--backup",
      paramLabel = "ADDRESS",
      description = "Back up continuously to s3://BUCKET/PREFIX, or to a folder.")
  @Nullable BucketAddress backup;

  @Option(
      names = "--files",
      paramLabel = "ADDRESS",
      description = "Keep files in s3://BUCKET/PREFIX, or in a folder. Default: on the nodes.")
  @Nullable BucketAddress files;

  ClusterPlan plan(int defaultPort, List<String> moreSettings) throws IOException {
    List<String> settings = new ArrayList<>();
    if (backup != null) {
      settings.add(setting("backup", backup));
    }
    if (files != null) {
      if (files.equals(backup)) {
        throw new CommandFailure(
            Exit.USAGE, "--files needs another prefix or folder than --backup.");
      }
      settings.add(setting("files", files));
    }
    settings.addAll(moreSettings);
    ClusterPlan plan =
        ClusterPlan.ofNodes(Objects.requireNonNullElse(nodes, DEFAULT_NODES)).withStores(stores);
    return plan.withShards(Objects.requireNonNullElse(shards, plan.shards()))
        .withReplicas(Objects.requireNonNullElse(replicas, plan.replicas()))
        .withZones(Objects.requireNonNullElse(zones, plan.zones()))
        .withWitnesses(witnesses)
        .withNodeSettings(String.join("\n", settings))
        .withAuthorities(authorities)
        .withFirstPort(Objects.requireNonNullElse(port, defaultPort));
  }

  /** Tries the address first, so that a mistake is named before anything is created. */
  private static String setting(String name, BucketAddress address) throws IOException {
    if (address instanceof BucketAddress.InFolder(Path folder)) {
      Files.createDirectories(folder);
    }
    try (Bucket bucket = address.open()) {
      OwnedBucket.requireUnclaimed(bucket);
    }
    return Settings.line(name, address.toString());
  }

  /** Whether the user asked for a size or ports that an existing cluster does not have. */
  boolean contradicts(LocalCluster cluster) throws IOException {
    if (lacksABucket(cluster)) {
      throw new CommandFailure(
          "%s already holds a cluster, without that bucket. Set it in each node's settings, such as %s."
              .formatted(cluster.dir(), cluster.nodes().getFirst().config()));
    }
    return (nodes != null && nodes != cluster.nodes().size())
        || authorities > cluster.authorities().size()
        || (port != null && port != 0 && port != cluster.authorityServer().port());
  }

  private boolean lacksABucket(LocalCluster cluster) throws IOException {
    if (backup == null && files == null) {
      return false;
    }
    NodeBuckets.Addresses set = NodeConfig.load(cluster.nodes().getFirst().config()).buckets();
    return (backup != null && !set.backup().equals(Optional.of(backup)))
        || (files != null && !set.files().equals(Optional.of(files)));
  }
}
