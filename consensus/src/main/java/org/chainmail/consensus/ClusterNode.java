package org.chainmail.consensus;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.backup.ContinuousBackup;
import org.chainmail.consensus.link.Links;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.link.Runs;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MetaMachine;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.placement.Slowness;
import org.chainmail.consensus.replica.NodeServices;
import org.chainmail.consensus.replica.Replicas;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.protocol.Level;
import org.chainmail.wire.monitor.DiskWatch;
import org.jspecify.annotations.Nullable;

/** Joins the parts of a started node, and routes what arrives on its links. */
final class ClusterNode implements Links.Receiver {
  /**
   * Shared among a node's replicas. At least this much log is kept for nodes that are away, which
   * is two minutes' worth at peak, and about this much is read at a restart.
   */
  private static final long LOG_BYTES_A_NODE = 1L << 30;

  private static final int TICKS_A_REPORT = 3;

  private final RaftCluster.Options options;
  private final Cluster.Listener listener;
  private final NodeReports reports = new NodeReports();
  private final AtomicBoolean reportQueued = new AtomicBoolean();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final AtomicBoolean failed = new AtomicBoolean();

  // Never shut down: JRaft's last callbacks may outlive the node, and idle threads end by
  // themselves.
  private final Executor workers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("replica-worker-", 0).factory());
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cluster-tick").factory());
  private final DiskWatch disk = new DiskWatch(() -> syncingNanos(System.nanoTime()), () -> {});
  private final MapFile maps;
  private final Runs runs;
  private final Links links;
  private final NodeServices services;
  private final Replicas replicas;
  private final Gossip gossip;
  private final OperatorCommands commands;
  private @Nullable FileChannel lockFile;
  private volatile @Nullable ContinuousBackup backup;
  private long ticks;
  private volatile long spareBytes;

  ClusterNode(
      RaftCluster.Options options,
      MeterRegistry meters,
      ShardMachine.Factory shards,
      Cluster.Listener listener) {
    String self = options.identity().name();
    this.options = options;
    this.listener = listener;
    this.maps = new MapFile(options.data(), this::onNewMap);
    this.runs = new Runs(self, options.data(), workers, this::onFatal);
    this.links = new Links(options.identity(), options.isRevoked(), runs, this);
    this.services =
        new NodeServices(
            self,
            links,
            reports,
            maps::newest,
            workers,
            this::snapshotEveryBytes,
            () -> listener.freeBytes(options.data()),
            listener::floorBytes,
            this::reportSoon,
            options.outside(),
            options.silentReplica(),
            meters);
    ShardMachine.Factory machines =
        (group, folder, replica) ->
            group == Groups.META
                ? new MetaMachine(replica, maps, reports)
                : shards.open(group, folder, replica);
    this.replicas = new Replicas(services, options.data(), machines, this::onFatal);
    this.gossip = new Gossip(self, links, maps, reports, listener, options.outside());
    this.commands =
        new OperatorCommands(
            services,
            maps,
            replicas,
            new Backups(options.data(), maps, replicas, listener::floorBytes),
            disk,
            first -> dial(first, Groups.nodeNames(first)));
  }

  void start() throws IOException {
    Disk.createFolder(options.data());
    lockFile = DataLock.take(options.data());
    if (Files.exists(options.data().resolve(NodeRestore.UNFINISHED))) {
      throw new IOException(
          "the restore of "
              + options.data()
              + " was cut short, so run 'chainmail cluster restore' again. To go without the backup, move that folder away");
    }
    Disk.sweep(options.data());
    maps.load();
    measureDisk();
    runs.begin();
    disk.start(options.data());
    links.execute(() -> listener.onLinkUp(services.self()));
    links.listen(options.bind());
    ClusterMetrics.register(services);
    if (options.backup().isPresent()) {
      ContinuousBackup starting = new ContinuousBackup(options.backup().get(), services, replicas);
      backup = starting;
      starting.start();
    }
    onNewMap();
    var _ =
        ticker.scheduleWithFixedDelay(this::tick, 0, Replicas.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  NodeServices services() {
    return services;
  }

  Gossip gossip() {
    return gossip;
  }

  OperatorCommands commands() {
    return commands;
  }

  void handOver() {
    if (!stopping.get()) {
      replicas.handOver();
    }
  }

  void close() {
    if (stopping.getAndSet(true)) {
      return;
    }
    ticker.close();
    links.close();
    replicas.close();
    runs.close();
    try {
      disk.close();
      if (backup != null) {
        backup.close();
      }
      if (lockFile != null) {
        lockFile.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onLinkUp(String node) {
    gossip.broadcast(report(), spareBytes);
    listener.onLinkUp(node);
    replicas.tick();
  }

  @Override
  public void onLinkDown(String node) {
    gossip.onLinkDown(node);
    if (!stopping.get()) {
      replicas.tick(); // An election may be due.
      reportSoon(); // And so may a takeover of its devices.
    }
    listener.onLinkDown(node);
  }

  @Override
  public void onSuspected(String node) {
    if (!stopping.get()) {
      replicas.tick();
      reportSoon();
    }
  }

  @Override
  public void onHealthChange() {
    reportSoon();
  }

  @Override
  public void onReplaced() {
    workers.execute(replicas::close);
  }

  @Override
  public Level activeLevel() {
    return listener.level();
  }

  @Override
  public long backlogNanos(long nowNanos) {
    return Math.max(syncingNanos(nowNanos), listener.backlogNanos());
  }

  private long syncingNanos(long nowNanos) {
    return replicas.syncingNanos(nowNanos);
  }

  @Override
  public boolean isHung() {
    return whyHung().isPresent();
  }

  Optional<String> whyHung() {
    return disk.whyHung();
  }

  @Override
  public void onOwnMessage(String self, MessageLite message) {
    if (!gossip.isStranger(self)) {
      listener.onOwnMessage(self, message);
    }
  }

  @Override
  public void onMessage(String node, ByteBuffer message) {
    if (!gossip.isStranger(node)) {
      listener.onMessage(node, message);
    }
  }

  @Override
  public CompletableFuture<PeerReply> onRequest(String node, PeerRequest request) {
    if (request.hasReport()) {
      takeReportOf(node, () -> gossip.onReport(node, request.getReport()));
    } else if (!reports.isUp(node)) {
      throw new RefusedException("node " + node + " has not shown that it is in this cluster");
    } else if (request.hasProbe() && !runs.isSaved()) {
      throw new RefusedException(
          "node " + services.self() + " has yet to store which process asks");
    } else if (request.hasMap()) {
      workers.execute(() -> adopt(request.getMap()));
    } else if (request.hasCommand()) {
      return commands
          .run(request.getCommand(), true)
          .thenApply(reply -> PeerReply.newBuilder().setCommand(reply).build());
    } else {
      return replicas.onRequest(node, request);
    }
    return CompletableFuture.completedFuture(PeerReply.getDefaultInstance());
  }

  private void tick() {
    try {
      replicas.tick();
      if (++ticks % TICKS_A_REPORT == 0) {
        measureDisk();
        gossip.measureHost();
        reportSoon();
        replicas
            .machine(Groups.META)
            .map(MetaMachine.class::cast)
            .ifPresent(meta -> meta.plan(System.nanoTime()));
      }
    } catch (RuntimeException e) {
      onFatal(e);
    }
  }

  private void measureDisk() {
    spareBytes = Math.max(0, listener.freeBytes(options.data()) - listener.floorBytes());
  }

  private void reportSoon() {
    if (reportQueued.compareAndSet(false, true)) {
      links.execute(
          () -> {
            reportQueued.set(false);
            takeReportOf(services.self(), () -> gossip.broadcast(report(), spareBytes));
          });
    }
  }

  private void takeReportOf(String node, Runnable taking) {
    int delayBefore = reports.of(node).getDelayMillis();
    taking.run();
    if (Slowness.of(reports.of(node).getDelayMillis(), delayBefore) != Slowness.NONE) {
      reportSoon(); // This node may be the one to name it.
    }
  }

  private void adopt(ClusterMap map) {
    try {
      if (!stopping.get()) {
        maps.publish(map);
      }
    } catch (IOException e) {
      onFatal(e);
    }
  }

  private void onNewMap() {
    ClusterMap map = maps.newest();
    dial(map, Groups.peersOf(services.self(), map));
    replicas.followMap();
    ClusterMetrics.registerShards(services);
    reportSoon();
  }

  /** A node with no map dials those in its settings, which lets it return at a new address. */
  private void dial(ClusterMap map, List<String> nodes) {
    Map<String, InetSocketAddress> addresses =
        new HashMap<>(map.getVersion() == 0 ? options.addresses() : Map.of());
    for (MapNode node : map.getNodesList()) {
      NodeSpec spec = node.getSpec();
      if (nodes.contains(spec.getName())) {
        InetSocketAddress listed =
            InetSocketAddress.createUnresolved(spec.getHost(), spec.getPeerPort());
        addresses.put(spec.getName(), options.addresses().getOrDefault(spec.getName(), listed));
      }
    }
    links.keepConnected(addresses);
  }

  private long snapshotEveryBytes() {
    if (options.snapshotEveryBytes() > 0) {
      return options.snapshotEveryBytes();
    }
    ClusterMap map = maps.newest();
    return LOG_BYTES_A_NODE
        / Math.max(
            2, Groups.shardCount(map) * map.getReplicas() / Math.max(1, map.getNodesCount()));
  }

  private void onFatal(Throwable cause) {
    if (!stopping.get() && !failed.getAndSet(true)) {
      links.execute(() -> listener.onFatal(cause));
    }
  }

  private Map<Integer, ReplicaReport> report() {
    ContinuousBackup running = backup;
    return running == null ? replicas.report() : running.annotate(replicas.report());
  }
}
