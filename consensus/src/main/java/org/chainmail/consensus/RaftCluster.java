package org.chainmail.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.chainmail.bucket.BucketUse;
import org.chainmail.bucket.Tenants;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.consensus.backup.BackupPlan;
import org.chainmail.consensus.link.Links;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.MapNode;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MapTenants;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.placement.SlowNodes;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Cluster} of a relay node: Raft groups that talk over one link for each pair of nodes.
 */
public final class RaftCluster implements Cluster {
  /**
   * How a node is set up.
   *
   * @param addresses where to dial nodes in place of the map's addresses, such as through a proxy
   * @param isRevoked whether the node certificate with this id has been revoked
   * @param snapshotEveryBytes how much log a replica gathers before a snapshot; 0 for the default
   */
  public record Options(
      Identity identity,
      Path data,
      InetSocketAddress bind,
      Map<String, InetSocketAddress> addresses,
      Predicate<Hash> isRevoked,
      OutsideRecord outside,
      SilentReplica silentReplica,
      long snapshotEveryBytes,
      Optional<BackupPlan> backup) {}

  /** Every connection asks for the members, and there may be a hundred. */
  private record Listing(ClusterMap map, List<Member> members) {}

  private final Options options;
  private final MeterRegistry meters;
  private volatile @Nullable ClusterNode node;
  private volatile Listing listing = new Listing(ClusterMap.getDefaultInstance(), List.of());

  public RaftCluster(Options options, MeterRegistry meters) {
    this.options = options;
    this.meters = meters;
  }

  /**
   * Binds the port, and opens the replicas in the background.
   *
   * @throws UncheckedIOException if the data folder or the port cannot be used
   */
  @Override
  public void start(ShardMachine.Factory machines, Listener listener) {
    ClusterNode starting = new ClusterNode(options, meters, machines, listener);
    node = starting;
    try {
      starting.start();
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public String self() {
    return options.identity.name();
  }

  @Override
  public List<Member> members() {
    ClusterMap map = map();
    Listing known = listing;
    if (!known.map.equals(map)) {
      known = new Listing(map, members(map));
      listing = known;
    }
    return known.members;
  }

  static List<Member> members(ClusterMap map) {
    return map.getNodesList().stream()
        .filter(member -> !member.getDraining())
        .map(MapNode::getSpec)
        .map(
            spec ->
                new Member(
                    spec.getName(),
                    spec.getHost(),
                    spec.getDevicePort(),
                    Groups.takesDevices(spec),
                    Groups.stores(spec),
                    spec.getZone()))
        .toList();
  }

  @Override
  public boolean hasFilesBucket() {
    return map().containsBuckets(BucketUse.FILES.setting());
  }

  /** As they are now. */
  public Tenants tenants(BucketUse use) {
    ClusterNode started = node;
    return started == null
        ? new MapTenants(use, self(), ClusterMap.getDefaultInstance(), new NodeReports())
        : new MapTenants(use, self(), map(), started.services().reports());
  }

  @Override
  public int shardCount() {
    return map().getOpenShards();
  }

  @Override
  public @Nullable String leaderOf(int shard) {
    ClusterNode started = node;
    return started == null ? null : started.gossip().leaderOf(shard);
  }

  @Override
  public Holdup holdupOf(int shard) {
    ClusterNode started = node;
    NodeReports reports = started == null ? new NodeReports() : started.services().reports();
    return Holdup.of(shard, Groups.placement(map(), shard), reports);
  }

  @Override
  public Map<String, Double> slowGateways() {
    ClusterNode started = node;
    return started == null
        ? Map.of()
        : SlowNodes.sharesLeaving(started.services().reports().verdict(), Groups.gateways(map()));
  }

  @Override
  public boolean isAtEase() {
    ClusterNode started = node;
    return started != null && started.gossip().isAtEase();
  }

  @Override
  public Set<String> silent() {
    ClusterNode started = node;
    if (started == null) {
      return Set.of();
    }
    NodeReports reports = started.services().reports();
    Set<String> hubs = Groups.hubs(map());
    return Groups.nodeNames(map()).stream()
        .filter(name -> reports.isSilent(name, hubs))
        .collect(Collectors.toSet());
  }

  @Override
  public boolean isPartlyCutOff() {
    ClusterNode started = node;
    return started != null
        && started.services().reports().isPartlyCutOff(self(), Groups.hubs(map()));
  }

  @Override
  public long farthestNanos() {
    ClusterNode started = node;
    return started == null ? 0 : started.services().links().farthestNanos();
  }

  @Override
  public void onBulkLoad() {
    ClusterNode started = node;
    if (started != null) {
      started.gossip().onBulkLoad();
    }
  }

  @Override
  public boolean mayHaveLostData(int shard) {
    ClusterNode started = node;
    return started != null && started.services().reports().mayHaveLostData(shard);
  }

  @Override
  public List<Integer> crowdedShards() {
    ClusterNode started = node;
    return started == null ? List.of() : started.services().reports().crowdedShards();
  }

  /** Whether some shard gives no receipts, because none of its replicas reaches a witness. */
  public boolean hasUnwitnessedShard() {
    ClusterNode started = node;
    return started != null
        && IntStream.range(0, Groups.shardCount(map()))
            .anyMatch(started.services().reports()::isUnwitnessed);
  }

  /** Empty once each of this node's replicas counts towards its group's majority. */
  public Optional<String> whyBehind() {
    ClusterNode started = node;
    return started == null
        ? Optional.of("the node is starting")
        : StatusView.whyBehind(self(), map(), started.services().reports());
  }

  @Override
  public Optional<String> whyHung() {
    return Optional.ofNullable(node).flatMap(ClusterNode::whyHung);
  }

  @Override
  public void send(String to, byte[] message) {
    ifStarted(links -> links.send(to, message));
  }

  @Override
  public void send(String to, MessageLite message) {
    ifStarted(links -> links.send(to, message));
  }

  @Override
  public void writeAfter(Runnable sends) {
    Links.writeAfter(sends);
  }

  @Override
  public void forwardAtOnce(String to, MessageLite message) {
    ifStarted(links -> links.forwardAtOnce(to, message));
  }

  @Override
  public void sendSoon(String to, MessageLite message) {
    ifStarted(links -> links.sendSoon(to, message));
  }

  private void ifStarted(Consumer<Links> action) {
    ClusterNode started = node;
    if (started != null) {
      action.accept(started.services().links());
    }
  }

  @Override
  public long unsentBytes(String to) {
    ClusterNode started = node;
    return started == null ? 0 : started.services().links().unsentBytes(to);
  }

  @Override
  public CompletableFuture<byte[]> command(byte[] command) {
    ClusterNode started = node;
    if (started == null) {
      return error("the node is starting; try again");
    }
    try {
      return started
          .commands()
          .run(ClusterCommand.parseFrom(command), false)
          .thenApply(ClusterReply::toByteArray);
    } catch (InvalidProtocolBufferException e) {
      return error("the command is malformed: " + e.getMessage());
    }
  }

  /** Hands this node's leaderships to others, and then stops. Blocks. */
  @Override
  public void close() {
    ClusterNode started = node;
    if (started != null) {
      started.handOver();
      started.close();
    }
  }

  /** Stops with no handover, as the other nodes would see a crash. */
  void halt() {
    Objects.requireNonNull(node).close();
  }

  private ClusterMap map() {
    ClusterNode started = node;
    return started == null ? ClusterMap.getDefaultInstance() : started.services().map().get();
  }

  private static CompletableFuture<byte[]> error(String text) {
    return CompletableFuture.completedFuture(
        ClusterReply.newBuilder().setError(text).build().toByteArray());
  }
}
