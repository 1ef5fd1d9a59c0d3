package org.chainmail.lab.bench;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.sites.SiteWiring;
import org.chainmail.lab.sites.Sites;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The fresh cluster that a run makes for itself, unless it is given one. */
@SuppressWarnings("NullAway.Init") // Picocli fills the fields in.
final class OwnCluster {
  private static final int LEAST_NODES = 3;

  // Each server would otherwise size its heap as if it had the machine to itself.
  private static final int NODE_MEMORY_PERCENT = 15;
  private static final int WITNESS_MEMORY_PERCENT = 8;
  private static final long MOST_HEAP_BYTES = 3L << 30;

  /** What a relay does with the losers of a race. */
  enum Contention {
    OFFERS,
    TURNS,
    BACKOFF,
    RELINK
  }

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: 3, or as many as the limit on open files asks for.")
  @Nullable Integer nodes;

  @Option(names = "--stores", paramLabel = "N", description = ClusterPlan.STORES_HELP)
  int stores;

  @Option(names = "--shards", paramLabel = "N", description = ClusterPlan.SHARDS_HELP)
  @Nullable Integer shards;

  @Option(
      names = "--witnesses",
      paramLabel = "N",
      description = "0 runs without. Default: as many as the limit on open files asks for.")
  @Nullable Integer witnesses;

  @Option(
      names = "--authorities",
      paramLabel = "N",
      description = "The authority's hosts, 1 or 3. Default: 1, or 3 with --sites.")
  @Nullable Integer authorities;

  @Option(
      names = "--contention",
      paramLabel = "POLICY",
      description = "offers (the default), turns, backoff or relink.")
  @Nullable Contention contention;

  @Option(
      names = "--node-setting",
      paramLabel = "LINE",
      description = "A line for every node.toml. Repeatable.")
  List<String> settings = new ArrayList<>();

  @Option(
      names = "--relay-jvm",
      paramLabel = "OPTION",
      description = "A Java option for the nodes, such as --relay-jvm=-Xmx4g. Repeatable.")
  List<String> relayJvm = new ArrayList<>();

  @Option(
      names = "--witness-jvm",
      paramLabel = "OPTION",
      description = "The same for the witnesses.")
  List<String> witnessJvm = new ArrayList<>();

  @Option(names = "--relay-cpus", paramLabel = "LIST", description = "Pins the nodes, as in 0-3.")
  @Nullable String relayCpus;

  @Option(names = "--witness-cpus", paramLabel = "LIST", description = "Pins the witnesses.")
  @Nullable String witnessCpus;

  @Option(
      names = "--pin",
      paramLabel = "NAME=LIST",
      description = "Pins one server instead, as in n1=0-1. Repeatable.")
  Map<String, String> pins = new LinkedHashMap<>();

  @Mixin HostOptions hosts;

  @Option(
      names = "--keep",
      paramLabel = "D",
      description = "Makes the cluster in this new folder, and leaves the folder and its logs.")
  @Nullable Path keep;

  LocalCluster create(int devices, boolean inSites) throws IOException {
    int needed = Capacity.processesFor(devices);
    // More than the connections need, so that any one node, or a whole site, may be down.
    int withSpare = inSites ? Math.ceilDiv(needed, Sites.COUNT - 1) * Sites.COUNT : needed + 1;
    // A node takes spare connections only until it is nine tenths full.
    int gateways = Math.max(withSpare, Capacity.processesFor(2L * devices * 10 / 9));
    ClusterPlan plan =
        ClusterPlan.ofNodes(
                Objects.requireNonNullElse(nodes, Math.max(LEAST_NODES, stores + gateways)))
            .withStores(stores);
    List<String> lines = new ArrayList<>(settings);
    if (contention != null) {
      lines.add("contention = \"" + contention.name().toLowerCase(Locale.ROOT) + "\"");
    }
    plan =
        plan.withShards(Objects.requireNonNullElse(shards, plan.shards()))
            .withWitnesses(Objects.requireNonNullElse(witnesses, inSites ? withSpare : needed))
            .withAuthorities(Objects.requireNonNullElse(authorities, inSites ? Sites.COUNT : 1))
            .withNodeSettings(String.join("\n", lines));
    Path folder = keep != null ? keep : Files.createTempDirectory("chainmail-bench-");
    LocalCluster cluster = LocalCluster.create(folder, inSites ? SiteWiring.spread(plan) : plan);
    launchWith(cluster.nodes(), NODE_MEMORY_PERCENT, relayJvm, relayCpus);
    cluster.nodes().forEach(node -> node.launchWith(node.launch().withWholeHeap()));
    launchWith(cluster.witnesses(), WITNESS_MEMORY_PERCENT, witnessJvm, witnessCpus);
    return cluster;
  }

  /** Apart from {@link #create}, so that the folder is disposed of if this fails. */
  void fitHosts(LocalCluster cluster) throws IOException {
    pins.forEach(
        (name, cpus) -> {
          Server server = cluster.server(name);
          server.launchWith(server.launch().withCpus(cpus));
        });
    hosts.fit(cluster);
  }

  /** Kills the servers, and deletes the folder unless it is to be kept. It may be called again. */
  synchronized void dispose(LocalCluster cluster) {
    if (keep != null) {
      cluster.close();
      return;
    }
    cluster.kill();
    cluster.detach();
    try {
      if (Files.exists(cluster.dir())) {
        MoreFiles.deleteRecursively(cluster.dir(), ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void launchWith(
      List<Server> servers, int memoryPercent, List<String> jvmOptions, @Nullable String cpus) {
    long heap = Capacity.heapBytes(memoryPercent, servers.size(), MOST_HEAP_BYTES);
    Launch launch =
        Launch.DEFAULT.withJvmOptions("-XX:ErgoHeapSizeLimit=" + heap).withJvmOptions(jvmOptions);
    servers.forEach(server -> server.launchWith(cpus == null ? launch : launch.withCpus(cpus)));
  }
}
