package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.chaos.faults.ProxyNetwork;
import org.chainmail.lab.sites.SiteWiring;
import org.chainmail.lab.sites.Sites;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a workload against a cluster, and reports. */
@Command(
    name = "bench",
    description = "Run a workload on a fresh cluster or a given one, and check every answer.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer = {
      "",
      "Exits with 1 if a promise was broken, or a delivery never came although the generator kept up."
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields in.
public final class BenchCommand implements Callable<Integer> {
  private static final String LOOPBACK = "127.0.0.1";

  /** Leaves room for the servers, and for what all hold outside their heaps. */
  private static final int WORKER_MEMORY_PERCENT = 50;

  /** Fewer are set up in about the time that it takes to check the machine. */
  private static final int DEVICES_WORTH_A_CHECK = 10_000;

  @Spec CommandSpec spec;
  @Mixin WorkloadOptions workload;

  @Option(names = "--json-out", paramLabel = "F", description = "Also writes the report as JSON.")
  @Nullable Path jsonOut;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "The folder of a running cluster to use. It keeps the run's users and messages.")
  @Nullable Path dir;

  @Mixin(name = "own")
  OwnCluster own;

  @Option(
      names = "--sites",
      paramLabel = "A,B,C",
      converter = Sites.Parser.class,
      description = Sites.HELP + " With --dir, only devices are delayed.")
  @Nullable Sites sites;

  @Mixin FaultOptions faults;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "Worker processes in all. Default: as many as the limit on open files asks for.")
  int workers;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Starts no workers, and waits here for those of 'bench-worker'. Needs --dir.")
  @Nullable HostAndPort listen;

  @Option(
      names = "--probe-port",
      paramLabel = "PORT",
      description = "Where 'bench-probe' listens on each host. A run on one machine needs none.")
  int probePort;

  @Mixin WorkerOptions workerOptions;

  @Option(
      names = "--rehearsal",
      negatable = true,
      description = "An untimed run first, to warm Java up. Default: before runs of 30 s or more.")
  @Nullable Boolean rehearsal;

  private final ProxyNetwork network = new ProxyNetwork();
  private volatile @Nullable LocalCluster fresh;
  private volatile @Nullable WorkerProcesses started;
  private volatile boolean signalled;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    Console console = new Console(spec.commandLine().getErr());
    RunPlan unplaced = workload.run();
    if (listen == null
        && !workerOptions.allowStarved
        && unplaced.population().devices() >= DEVICES_WORTH_A_CHECK) {
      Starvation.checkThisMachine();
    }
    Thread hook = new Thread(() -> abandon(console));
    Runtime.getRuntime().addShutdownHook(hook);
    try (network) {
      return dir == null ? runOnFresh(unplaced, console) : runOnGiven(dir, unplaced, console);
    } catch (IOException | RuntimeException e) {
      if (signalled) {
        return 1; // The hook took the processes away, so this failure is no news.
      }
      throw e;
    } finally {
      forget(hook);
    }
  }

  /** Ctrl-C would otherwise leave processes and gigabytes behind. */
  private void abandon(Console console) {
    signalled = true;
    console.setQuiet(false);
    console.say("stopped by a signal, without a report");
    console.setQuiet(true);
    Optional.ofNullable(started).ifPresent(WorkerProcesses::close);
    Optional.ofNullable(fresh).ifPresent(own::dispose);
  }

  private static void forget(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // It is running already.
    }
  }

  private int runOnGiven(Path folder, RunPlan unplaced, Console console)
      throws IOException, InterruptedException {
    LocalCluster given = LocalCluster.open(folder);
    try {
      return runOn(given, unplaced, console);
    } finally {
      given.detach();
    }
  }

  private int runOnFresh(RunPlan unplaced, Console console)
      throws IOException, InterruptedException {
    LocalCluster cluster = own.create(unplaced.population().devices(), sites != null);
    fresh = cluster;
    try {
      own.fitHosts(cluster);
      if (sites != null) {
        var _ = new SiteWiring(sites, cluster, network);
      }
      console.say("starting " + cluster.nodes().size() + " nodes in " + cluster.dir());
      cluster.start();
      return runOn(cluster, unplaced, console);
    } finally {
      own.dispose(cluster);
    }
  }

  private void checkOptions() throws IOException {
    require(
        workers >= 0 && workerOptions.threads >= 0,
        "--workers and --worker-threads must be above 0");
    require(probePort >= 0 && probePort <= 65_535, "--probe-port must be a port");
    require(
        listen == null || dir != null,
        "--listen needs --dir, a folder of which the workers have a copy");
    for (var option : spec.mixins().getOrDefault("own", CommandSpec.create()).options()) {
      boolean given = spec.commandLine().getParseResult().hasMatchedOption(option.longestName());
      require(
          dir == null || !given,
          option.longestName() + " shapes a fresh cluster, so it cannot go with --dir");
    }
    faults.check(dir == null && sites != null);
    own.hosts.check();
    if (jsonOut != null) {
      // Found out now, and not after the run.
      Files.newOutputStream(jsonOut, StandardOpenOption.CREATE, StandardOpenOption.APPEND).close();
    }
  }

  private void require(boolean holds, String complaint) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), complaint);
    }
  }

  private int runOn(LocalCluster cluster, RunPlan unplaced, Console console)
      throws IOException, InterruptedException {
    long connections = unplaced.population().devices() * (cluster.witnesses().isEmpty() ? 2L : 3L);
    int size = workers > 0 ? workers : Capacity.processesFor(connections);
    boolean rehearsed = Objects.requireNonNullElse(rehearsal, Rehearsal.suits(unplaced));
    Assignment.Builder placing =
        Assignment.newBuilder()
            .setWorkers(size)
            .setShards(cluster.awaitReady().getShardsCount())
            .setRehearsed(rehearsed)
            .addAllConditions(own.hosts.describe())
            .setWitnessed(!cluster.witnesses().isEmpty());
    if (sites != null) {
      placing.addAllSiteRoundTripsMs(sites.roundTripsMs());
      cluster.servers().forEach(server -> placing.putSiteOfPort(server.port(), Sites.of(server)));
    }
    RunPlan run = place(unplaced, placing, cluster);
    HostAndPort address = listen != null ? listen : HostAndPort.fromParts(LOOPBACK, 0);
    ExecutorService troublemakers = Executors.newCachedThreadPool();
    // The servers on this machine need their half of it.
    int cores = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    try (Crew crew =
            new Crew(
                Transport.address(address.getHost(), address.getPort()),
                cluster.trustAnchor().fingerprint(),
                size);
        WorkerProcesses local =
            new WorkerProcesses(
                cluster,
                HostAndPort.fromParts(LOOPBACK, crew.port()),
                listen == null ? size : 0,
                workerOptions,
                cores,
                Capacity.heapBytes(WORKER_MEMORY_PERCENT, size, Capacity.workerHeapBytes(run)))) {
      started = local;
      var _ = local.outcome().thenAccept(failure -> failure.ifPresent(crew::fail));
      crew.await(
          () -> crew.present() == size,
          () -> console.update(() -> crew.present() + " of " + size + " workers are here"));
      if (rehearsed) {
        new Coordinator(
                place(Rehearsal.before(run, size), placing, cluster), cluster, crew, console)
            .rehearse();
      }
      Consumer<LongSupplier> trouble =
          own.hosts
              .plan(cluster, run.workload(), faults.victims(), troublemakers, console)
              .andThen(faults.plan(cluster, network, troublemakers, console));
      Results results = new Coordinator(run, cluster, crew, console).conduct(trouble, probePort);
      crew.dismiss();
      JsonNode report = Report.of(results);
      publish(report);
      return Report.isFailure(report) ? 1 : 0;
    } finally {
      troublemakers.shutdownNow();
    }
  }

  private RunPlan place(RunPlan run, Assignment.Builder placing, LocalCluster cluster) {
    Assignment.Builder assignment = run.assignment().toBuilder().mergeFrom(placing.build());
    int[] preferred = WorkerShares.preferredNodes(run, cluster);
    assignment.addAllWorkerOfUser(WorkerShares.workerOfEachUser(preferred, placing.getWorkers()));
    if (!assignment.getRehearsal()) {
      faults.markHit(cluster, preferred, assignment);
    }
    return new RunPlan(assignment.build(), run.population());
  }

  private void publish(JsonNode report) throws IOException {
    ReportText.print(report, spec.commandLine().getOut());
    if (jsonOut != null) {
      Files.writeString(jsonOut, report + "\n");
    }
  }
}
