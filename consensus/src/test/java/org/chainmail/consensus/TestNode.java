package org.chainmail.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.GetStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.backup.BackupPlan;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.wire.identity.Identity;

/** One node of a {@link TestCluster}, with what its listener has heard. */
final class TestNode implements Cluster.Listener {
  final Identity identity;
  final NodeSpec spec;
  final Path data;
  final Map<String, InetSocketAddress> routes = new ConcurrentHashMap<>();
  final Queue<String> heard = new ConcurrentLinkedQueue<>();
  final Queue<Throwable> fatal = new ConcurrentLinkedQueue<>();
  final Set<Hash> revoked = ConcurrentHashMap.newKeySet();
  final Map<Integer, ListMachine> machines = new ConcurrentHashMap<>();
  private final long snapshotEveryBytes;
  volatile OutsideRecord outside = OutsideRecord.NONE;
  volatile SilentReplica silentReplica = SilentReplica.WAIT;
  volatile Runnable beforeApplying = () -> {};
  volatile Optional<BackupPlan> backup = Optional.empty();
  volatile Level level = Level.NEWEST;
  volatile long floorBytes;
  volatile LongSupplier freeBytes = () -> Long.MAX_VALUE;
  volatile MeterRegistry meters;
  volatile RaftCluster cluster;

  TestNode(Identity identity, NodeSpec spec, Path data, long snapshotEveryBytes) {
    this.identity = identity;
    this.spec = spec;
    this.data = data;
    this.snapshotEveryBytes = snapshotEveryBytes;
  }

  String name() {
    return spec.getName();
  }

  String host() {
    return Disk.name(data);
  }

  boolean isUp() {
    return cluster != null;
  }

  void start() {
    var bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), spec.getPeerPort());
    meters = new SimpleMeterRegistry();
    RaftCluster starting =
        new RaftCluster(
            new RaftCluster.Options(
                identity,
                data,
                bind,
                routes,
                revoked::contains,
                outside,
                silentReplica,
                snapshotEveryBytes,
                backup),
            meters);
    starting.start(
        (shard, folder, replica) -> {
          ListMachine machine = new ListMachine(folder, replica);
          machine.beforeApplying = beforeApplying;
          machines.put(shard, machine);
          return machine;
        },
        this);
    cluster = starting;
  }

  /** Stops as an operator would, handing over first. */
  void stop() {
    end(RaftCluster::close);
  }

  void crash() {
    end(RaftCluster::halt);
  }

  private void end(Consumer<RaftCluster> how) {
    RaftCluster ending = cluster;
    cluster = null;
    if (ending != null) {
      how.accept(ending);
      machines.clear();
    }
  }

  void wipe() throws IOException {
    Disk.delete(data);
  }

  ReplicaState storedState(int shard) {
    try {
      return ReplicaStore.readState(data.resolve("shard-" + shard));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  boolean hasSnapshot(int shard) throws IOException {
    return Disk.list(data.resolve("shard-" + shard + "/snapshots")).stream()
        .anyMatch(folder -> Disk.name(folder).matches("\\d+"));
  }

  Path copyDisk() throws IOException {
    Path image = Files.createTempDirectory(data.getParent(), "image").resolve("data");
    copy(data, image);
    return image;
  }

  void restoreDisk(Path image) throws IOException {
    wipe();
    copy(image, data);
  }

  List<String> commands(int shard) {
    ListMachine machine = machines.get(shard);
    return machine == null ? List.of() : machine.commands();
  }

  double count(String counter) {
    return meters.counter(counter).count();
  }

  ClusterReply command(ClusterCommand.Builder command) {
    try {
      return ClusterReply.parseFrom(cluster.command(command.build().toByteArray()).join());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  ClusterStatus status() {
    return command(ClusterCommand.newBuilder().setStatus(GetStatus.getDefaultInstance()))
        .getStatus();
  }

  ReplicaStatus.State state(int shard) {
    return status().getShardsList().stream()
        .filter(status -> status.getId() == shard)
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> replica.getNode().equals(name()))
        .map(ReplicaStatus::getState)
        .findAny()
        .orElse(ReplicaStatus.State.DOWN);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  @Override
  public void onLinkUp(String node) {
    heard.add("up " + node);
  }

  @Override
  public void onLinkDown(String node) {
    heard.add("down " + node);
  }

  @Override
  public void onMessage(String node, ByteBuffer message) {
    heard.add(node + ": " + UTF_8.decode(message));
  }

  @Override
  public void onLeader(int shard, String node) {
    heard.add(node + " leads " + shard);
  }

  @Override
  public void onMapChange() {}

  /** Or a busy machine would move the lead in the middle of a story. */
  @Override
  public boolean reportsItsDelay() {
    return false;
  }

  @Override
  public Level level() {
    return level;
  }

  @Override
  public long freeBytes(Path folder) {
    return freeBytes.getAsLong();
  }

  @Override
  public long floorBytes() {
    return floorBytes;
  }

  @Override
  public void onFatal(Throwable cause) {
    fatal.add(cause);
  }

  @Override
  public String toString() {
    return name();
  }
}
