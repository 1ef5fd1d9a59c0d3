package org.chainmail.lab.bench;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.trace.NodeStamps;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.lab.bench.control.DeviceTraces;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.probe.MachineTime;
import org.chainmail.lab.bench.probe.ProbeAgent;
import org.chainmail.lab.bench.probe.Prober;
import org.chainmail.lab.bench.trace.Sampled;
import org.chainmail.lab.bench.trace.StampCollector;
import org.chainmail.lab.bench.trace.TraceJoin;
import org.chainmail.lab.workload.Workload;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/** Gathers, during one run, what says where its time went: stamps, bare probes and cores' time. */
final class Tracing implements Closeable {
  /** A server or a worker. Several may share a host. */
  record Party(String name, String job, InetAddress host) {}

  /** {@code deliveries} has the quickest first. */
  record Findings(
      List<Sampled> deliveries,
      long clockErrorMicros,
      List<Prober.Trip> trips,
      int lostProbes,
      List<Party> processes,
      Map<InetAddress, MachineTime> machines) {}

  private final Closer parts = Closer.create();
  private final Map<String, Party> processes = new LinkedHashMap<>();
  private final StampCollector collector;
  private final Prober.Layout layout;
  private int probePort;
  private @Nullable Prober prober;
  private List<NodeStamps> stamps = List.of();

  /**
   * @param probePort where each host's agent listens, or 0. One machine needs none
   */
  Tracing(LocalCluster cluster, Crew crew, int probePort) throws IOException {
    for (Server node : cluster.nodes()) {
      add(node.name(), jobOf(node), node.host());
    }
    for (Server witness : cluster.witnesses()) {
      add(witness.name(), "witnesses", witness.host());
    }
    List<InetAddress> generators = new ArrayList<>();
    for (int i = 0; i < crew.present(); i++) {
      generators.add(add("worker " + i, "generators", crew.addressOf(i)));
    }
    layout =
        new Prober.Layout(
            generators,
            Lists.transform(cluster.gateways(), node -> hostOf(node.name())),
            cluster.awaitReady().getShardsList().stream().map(this::hostsOf).toList(),
            processes.values().stream().map(Party::host).distinct().toList());
    this.probePort = probePort;
    if (probePort == 0 && layout.all().equals(List.of(InetAddress.getLoopbackAddress()))) {
      InetSocketAddress here = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      this.probePort = parts.register(new ProbeAgent(here, cluster.dir())).port();
    }
    collector = new StampCollector(cluster);
    parts.register(collector::close);
  }

  private InetAddress add(String name, String job, String host) throws UnknownHostException {
    InetAddress found = Transport.address(host, 0).getAddress();
    if (found == null) {
      throw new UnknownHostException(host);
    }
    InetAddress address = found.isLoopbackAddress() ? InetAddress.getLoopbackAddress() : found;
    processes.put(name, new Party(name, job, address));
    return address;
  }

  private static String jobOf(Server node) {
    return node.job() == NodeSpec.Job.GATEWAY
        ? "gateways"
        : node.job() == NodeSpec.Job.STORE ? "stores" : "nodes";
  }

  private InetAddress hostOf(String process) {
    return Objects.requireNonNull(processes.get(process)).host;
  }

  private Prober.Shard hostsOf(ShardStatus shard) {
    return new Prober.Shard(
        hostOf(shard.getLeader()),
        shard.getReplicasList().stream()
            .map(ReplicaStatus::getNode)
            .filter(node -> !node.equals(shard.getLeader()))
            .map(this::hostOf)
            .toList());
  }

  void start(Workload workload, LongSupplier nowMicros) throws IOException {
    if (probePort != 0) {
      prober = parts.register(new Prober(layout, probePort, workload, nowMicros));
    }
  }

  void stop() throws InterruptedException {
    stamps = collector.finish();
  }

  Findings join(List<Tally> tallies, long zeroNanos) {
    Map<String, DeviceTraces> byWorker = new HashMap<>();
    tallies.forEach(tally -> byWorker.put(tally.getHost().getProcess(), tally.getTraces()));
    return new Findings(
        new TraceJoin(byWorker, stamps, zeroNanos / 1000).deliveries(),
        stamps.stream().mapToLong(NodeStamps::clockErrorMicros).max().orElse(0),
        prober == null ? List.of() : prober.trips(),
        prober == null ? 0 : prober.lost(),
        List.copyOf(processes.values()),
        prober == null ? Map.of() : prober.machineTimes());
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}
