package org.chainmail.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.chaos.faults.SlowSyncs;
import org.chainmail.lab.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Makes the nodes and witnesses of a fresh cluster run as on poor hosts, from time 0 on. */
final class HostOptions {
  private static final int SLOWEST_SYNC_MS = 10_000;

  @Option(
      names = "--noisy-hosts",
      paramLabel = "SEED",
      description =
          "Every 10 s two servers are drawn to lose 38%% and 20%% of their time,"
              + " and in measured phases one to stall for 1 to 2.5 s.")
  @Nullable Long noiseSeed;

  @Option(names = "--no-stalls", description = "Leaves those stalls out.")
  boolean noStalls;

  @Option(
      names = "--slow-syncs",
      paramLabel = "MS",
      description = "Each sync of a node or a witness takes this much longer.")
  double slowSyncMs;

  private @Nullable SlowSyncs syncs;

  void check() {
    if (noStalls && noiseSeed == null) {
      throw new BenchException("--no-stalls needs --noisy-hosts");
    }
    if (!(slowSyncMs >= 0 && slowSyncMs <= SLOWEST_SYNC_MS)) {
      throw new BenchException("--slow-syncs must be from 0 to " + SLOWEST_SYNC_MS);
    }
  }

  /** Before the servers start. */
  void fit(LocalCluster cluster) throws IOException {
    if (slowSyncMs > 0) {
      syncs = new SlowSyncs(cluster.dir().resolve("slow-syncs"));
      String option = syncs.jvmOption();
      servers(cluster).forEach(it -> it.launchWith(it.launch().withJvmOptions(option)));
    }
  }

  /** Sentences for the report. */
  List<String> describe() {
    List<String> said = new ArrayList<>();
    if (noiseSeed != null) {
      said.add(
          "The servers ran as on noisy hosts, with seed %d%s."
              .formatted(noiseSeed, noStalls ? " and no stalls" : ""));
    }
    if (slowSyncMs > 0) {
      said.add("Each of the servers' syncs was made " + slowSyncMs + " ms slower.");
    }
    return said;
  }

  /** What to start with the run's clock. Noise spares the victims, whose fault it could end. */
  Consumer<LongSupplier> plan(
      LocalCluster cluster,
      Workload workload,
      List<Server> victims,
      ExecutorService threads,
      Console console) {
    return clock -> {
      slowDownSyncs();
      if (noiseSeed == null) {
        return;
      }
      List<Server> noisy = servers(cluster).filter(it -> !victims.contains(it)).toList();
      List<String> names = noisy.stream().map(Server::name).toList();
      Noise noise = new Noise(noiseSeed, names, workload, !noStalls && !names.isEmpty());
      noise.stalls().forEach(stall -> console.say(describe(stall)));
      noisy.forEach(it -> Pauser.start(it, noise.pausesOf(it.name()).stream(), clock, threads));
    };
  }

  private static String describe(Noise.Stall stall) {
    return String.format(
        Locale.ROOT,
        "%s will stall at %.0f s, for %.1f s",
        stall.server(),
        stall.pause().fromMicros() / 1e6,
        stall.pause().micros() / 1e6);
  }

  private void slowDownSyncs() {
    try {
      if (syncs != null) {
        syncs.set(Duration.ofNanos((long) (slowSyncMs * 1e6)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Server> servers(LocalCluster cluster) {
    return Stream.concat(cluster.nodes().stream(), cluster.witnesses().stream());
  }
}
