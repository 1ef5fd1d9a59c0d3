package org.chainmail.relay;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.chainmail.consensus.RaftCluster;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Role;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.gateway.Gateway;
import org.chainmail.relay.lodging.CountersignedHeads;
import org.chainmail.relay.lodging.LastHeadsTeller;
import org.chainmail.relay.lodging.WitnessedPositions;
import org.chainmail.relay.shard.ShardServices;
import org.chainmail.relay.shard.Shards;
import org.chainmail.relay.shard.ThreadScheduler;
import org.chainmail.relay.shard.Understudy;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.timing.Timings;
import org.chainmail.relay.trace.Trace;
import org.chainmail.relay.waking.PhoneWaking;
import org.chainmail.storage.DiskFolder;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.HostLinks;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.monitor.Monitor;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnlessRevoked;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.transport.WebSocketServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One relay node: a gateway for devices, and the replicas that the cluster places here. */
public final class RelayNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RelayNode.class);

  /** Closed in the reverse order of starting. */
  private final Closer parts = Closer.create();

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile Runnable onRevocation = () -> {};

  private RelayNode() {}

  /** Returns once the node listens. It admits devices when it has found the cluster. */
  public static RelayNode start(NodeConfig config) throws IOException {
    RelayNode node = new RelayNode();
    try {
      node.assemble(config);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void assemble(NodeConfig config) throws IOException {
    Identity identity = Identity.load(config.identity());
    if (identity.certificate().role() != Role.RELAY) {
      throw new IOException(config.identity() + " is not the identity of a relay node");
    }
    PrometheusMeterRegistry meters = Monitor.newRegistry(Timings.collectorPauses());
    DirectoryMirror mirror =
        DirectoryMirror.start(
            identity, config.directoryFolder(), config.authority(), _ -> onRevocation.run());
    parts.register(mirror::close);
    mirror.awaitFloor();
    mirror.bindTo(meters);
    WitnessedPositions outside = new WitnessedPositions(identity, mirror);
    parts.register(outside::close);
    outside.bindTo(meters);
    JvmGcMetrics collector = new JvmGcMetrics();
    collector.bindTo(meters);
    parts.register(collector::close);
    new DiskUsage(config.data()).bindTo(meters);

    EventLoopGroup loops = Transport.newGroup("gateway", config.gatewayThreads());
    parts.register(() -> Transport.shutDown(loops));
    EventLoopGroup handshakes = Transport.newGroup("handshakes", config.gatewayThreads());
    parts.register(() -> Transport.shutDown(handshakes));
    DataDisk disk = DataDisk.of(config.data(), config.minFreeBytes());
    NodeBuckets buckets = new NodeBuckets(config.buckets(), identity.anchor(), disk.floorBytes());
    parts.register(buckets::close);

    RaftCluster cluster =
        new RaftCluster(clusterOptions(config, identity, outside, mirror, buckets), meters);
    Tuning tuning = new Tuning((long) config.storageMemoryMib() << 20);
    ThreadScheduler scheduler = new ThreadScheduler();
    parts.register(scheduler::close);
    Optional<FileBucket> files = buckets.forFiles(cluster, meters);
    Trace trace = new Trace(scheduler::nanoTime);
    ShardServices services =
        new ShardServices(
            cluster,
            scheduler,
            identity.signer(),
            identity.trust(),
            mirror.directory(),
            tuning,
            disk,
            new Budgets(config.maxUserBytes()),
            config.contention(),
            meters,
            trace,
            failure::complete,
            files);
    Shards shards = new Shards(services);
    Gateway gate =
        new Gateway(
            cluster,
            identity.trust(),
            mirror,
            loops,
            scheduler,
            config.maxConnections(),
            (long) config.socketMemoryMib() << 20,
            meters,
            trace,
            files);
    HostLinks authority = new HostLinks(identity, config.authority());
    parts.register(authority::close);
    PhoneWaking waking = PhoneWaking.start(mirror.directory(), authority, scheduler);
    parts.register(waking::close);
    shards.wakePhonesThrough(waking);
    onRevocation = gate::onRevocation;
    parts.register(shards::close);
    parts.register(cluster::close);
    cluster.start(shards, new Switchboard(gate, shards, failure::complete));

    var _ = handshakes.scheduleWithFixedDelay(gate::askForRevocations, 1, 1, TimeUnit.SECONDS);
    Understudy understudy = new Understudy(services, config.data().resolve("rehearsal"));
    parts.register(understudy::close);
    understudy.start(shards);
    CountersignedHeads heads =
        dateRevocations(identity, mirror, shards, config.data().resolve("datings"));
    onRevocation =
        () -> {
          gate.onRevocation();
          heads.onRevocation();
        };

    InetSocketAddress address = Transport.address(config.listen(), config.devicePort());
    parts.register(
        WebSocketServer.start(identity, config.forBrowsers(), address, handshakes, gate)::close);

    if (config.metricsPort().isPresent()) {
      InetSocketAddress metrics = Transport.address(config.listen(), config.metricsPort().get());
      // A gateway that reaches no witness itself still serves, as long as the leaders do.
      Supplier<Optional<String>> whyNotReady =
          () ->
              outside
                  .whyCannotLodge()
                  .filter(_ -> cluster.hasUnwitnessedShard())
                  .or(gate::whyNotReady);
      parts.register(Monitor.start(metrics, meters, whyNotReady, cluster::whyBehind)::close);
    }
    parts.register(() -> gate.drain().join());
    LOG.info("Node {} listens for devices at {}", identity.name(), address);
  }

  private CountersignedHeads dateRevocations(
      Identity identity, DirectoryMirror mirror, Shards shards, Path datings) throws IOException {
    EventLoopGroup loop = Transport.newGroup("last-heads", 2);
    parts.register(() -> Transport.shutDown(loop));
    EventLoop telling = loop.next();
    WebSocketClient client = new WebSocketClient(telling, identity.anchor(), ServerRole.WITNESS);
    LastHeadsTeller teller =
        new LastHeadsTeller(
            telling,
            (address, open) ->
                client.connect(
                    address,
                    identity.signer(),
                    Route.DIRECT,
                    UnlessRevoked.opening(mirror.directory()::isRevoked, open)),
            mirror.directory(),
            shards::headsFor,
            new DiskFolder(Files.createDirectories(datings)));
    teller.start(mirror::witnesses);
    return new CountersignedHeads(loop.next(), mirror::ask, teller);
  }

  private static RaftCluster.Options clusterOptions(
      NodeConfig config,
      Identity identity,
      OutsideRecord outside,
      DirectoryMirror mirror,
      NodeBuckets buckets)
      throws IOException {
    return new RaftCluster.Options(
        identity,
        config.data(),
        Transport.address(config.listen(), config.peerPort()),
        Map.copyOf(
            Maps.transformValues(
                config.peers(), p -> InetSocketAddress.createUnresolved(p.getHost(), p.getPort()))),
        mirror.directory()::isRevoked,
        outside,
        config.silentReplica(),
        config.snapshotEveryBytes(),
        buckets.backupPlan(config.directoryFile()));
  }

  /** Completes if the node can no longer be trusted with data, as when its disk is full. */
  public CompletableFuture<Throwable> failure() {
    return failure.copy();
  }

  /** Sends its devices elsewhere and hands over its shards, then stops. */
  @Override
  public void close() throws IOException {
    parts.close();
  }
}
