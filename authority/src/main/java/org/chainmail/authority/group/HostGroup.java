package org.chainmail.authority.group;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.chainmail.authority.hosts.HostMessage;
import org.chainmail.authority.hosts.HostReply;
import org.chainmail.authority.hosts.HostRequest;
import org.chainmail.authority.notes.FolderNotebook;
import org.chainmail.authority.notes.MemoryNotebook;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.RaftCluster;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.GetStatus;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * This host's part in the authority's Raft group: a cluster with one shard, so it has the relay's
 * elections, snapshots and rule for a disk that may be old. Thread-safe.
 */
public final class HostGroup implements AutoCloseable {
  /** In the authority's folder. */
  public static final String FOLDER = "group";

  private static final int SHARD = 0;
  private static final long SNAPSHOT_EVERY_BYTES = 128 << 20;

  public final Peers peers;

  private final HostList hosts;
  private final Path folder;
  private final Issuer issuer;
  private final Seat seat;
  private final Consumer<Throwable> onFatal;
  private final Identity identity;
  private final Cluster cluster;
  private final Founding founding;
  private volatile @Nullable LedgerMachine machine;

  /** Whether some leader has compared the hosts' folders since this one was opened. */
  private volatile boolean compared;

  private volatile boolean takenBack;
  private long storedThrough;

  public HostGroup(
      HostList hosts,
      String listen,
      Path folder,
      Issuer issuer,
      Seat seat,
      MeterRegistry meters,
      Consumer<Throwable> onFatal) {
    this.hosts = hosts;
    this.folder = folder;
    this.issuer = issuer;
    this.seat = seat;
    this.onFatal = onFatal;
    identity = issuer.newHostIdentity(hosts.self());
    cluster =
        new RaftCluster(
            new RaftCluster.Options(
                identity,
                folder.resolve(FOLDER),
                Transport.address(listen, hosts.ownPort()),
                Map.copyOf(
                    Maps.transformValues(
                        hosts.addresses(),
                        it -> InetSocketAddress.createUnresolved(it.getHost(), it.getPort()))),
                _ -> false,
                OutsideRecord.NONE,
                SilentReplica.WAIT,
                SNAPSHOT_EVERY_BYTES,
                Optional.empty()),
            meters);
    founding = new Founding(hosts, seat, new FolderNotebook(folder));
    peers = new Peers(cluster, Thread::startVirtualThread, this::answer);
  }

  public void start() throws IOException {
    try {
      cluster.start((_, _, replica) -> openMachine(replica), new Events());
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Another host that says it leads. */
  public Optional<String> leader() {
    return Optional.ofNullable(cluster.leaderOf(SHARD)).filter(it -> !it.equals(hosts.self()));
  }

  /** As this host sees them. Blocks briefly. */
  public Map<String, ReplicaStatus.State> states() {
    Map<String, ReplicaStatus.State> states = new TreeMap<>();
    hosts
        .names()
        .forEach(
            host ->
                states.put(
                    host,
                    isHeard(host) ? ReplicaStatus.State.UNCONFIRMED : ReplicaStatus.State.DOWN));
    status().getShardsList().stream()
        .flatMap(shard -> shard.getReplicasList().stream())
        .forEach(replica -> states.put(replica.getNode(), replica.getState()));
    return states;
  }

  /** Its release is empty if it is not heard. */
  public NodeStatus statusOf(String host) {
    return status().getNodesList().stream()
        .filter(node -> node.getSpec().getName().equals(host))
        .findAny()
        .orElse(NodeStatus.getDefaultInstance());
  }

  /** What only an operator can mend, or what keeps this host from acting although it leads. */
  public Optional<String> trouble() {
    return Optional.ofNullable(machine).flatMap(LedgerMachine::trouble);
  }

  /** Whether the log is known to hold the whole directory. */
  public boolean isWhole() {
    return founded().isPresent() && trouble().isEmpty();
  }

  /**
   * The others shun a host that has been away, and until they stop, it cannot make a majority with
   * just one of them. Blocks briefly.
   */
  public boolean isTakenBack() {
    if (!takenBack && status().getPlaced()) {
      takenBack = true;
    }
    return takenBack;
  }

  /** An operator has given her word that no running host has gone back in time. Blocks briefly. */
  public void vouch() {
    var _ = command(ClusterCommand.newBuilder().setVouch(true));
  }

  public String whyLeaderless() {
    List<String> silent = hosts.names().stream().filter(host -> !isHeard(host)).toList();
    return silent.isEmpty()
        ? trouble().orElse("the authority's hosts have no leader yet")
        : "the authority has no leader: %s does not hear %s"
            .formatted(hosts.self(), String.join(" or ", silent));
  }

  /** The notes as they are committed, whichever host leads. Changes to them are dropped. */
  public Notebook committedNotes() {
    return kind ->
        new Notes() {
          @Override
          public Map<Hash, ByteString> all() {
            return founded().map(it -> it.notebook().notes(kind).all()).orElse(Map.of());
          }

          @Override
          public void put(Hash key, ByteString value) {}

          @Override
          public void remove(Hash key) {}
        };
  }

  /** A copy of the latest notes that this host has, whose changes go nowhere. */
  public Notebook scratchNotes() throws IOException {
    Optional<Minutes> minutes = founded();
    return new MemoryNotebook(
        minutes.isPresent() ? minutes.get().notes() : founding.storedNotes(), _ -> {});
  }

  /** For one thread, about twice a second. Blocks. */
  public void tend() throws IOException {
    if (identity.tls().isDueForRenewal(Instant.now())) {
      identity.renew(issuer.newTlsCredentials(identity.tls().name(), Instant.now()));
    }
    if (cluster.members().isEmpty() && hosts.names().stream().allMatch(this::isHeard)) {
      var _ = command(ClusterCommand.newBuilder().setInit(init()));
    }
    Minutes minutes = founded().orElse(null);
    if (minutes != null && minutes.applied() != storedThrough && cluster.leaderOf(SHARD) != null) {
      storedThrough = minutes.applied();
      founding.storeNotes(minutes.notebook());
    }
  }

  /** Hands the lead over first. Blocks. */
  @Override
  public void close() {
    cluster.close();
  }

  private Optional<Minutes> founded() {
    return Optional.ofNullable(machine).map(it -> it.minutes).filter(Minutes::isFounded);
  }

  private boolean isHeard(String host) {
    return host.equals(hosts.self()) || peers.linked().contains(host);
  }

  /** The same on every host. Addresses come from the settings, so that a host can move. */
  private Init init() {
    Init.Builder init = Init.newBuilder().setShards(1).setReplicas(hosts.names().size());
    hosts
        .names()
        .forEach(
            name ->
                init.addNodes(
                    NodeSpec.newBuilder()
                        .setName(name)
                        .setHost(name)
                        .setPeerPort(1)
                        .setDevicePort(1)));
    return init.build();
  }

  private ClusterStatus status() {
    return command(ClusterCommand.newBuilder().setStatus(GetStatus.getDefaultInstance()))
        .getStatus();
  }

  private ClusterReply command(ClusterCommand.Builder command) {
    try {
      return ClusterReply.parseFrom(cluster.command(command.build().toByteArray()).join());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private LedgerMachine openMachine(Replica replica) {
    LedgerMachine opened =
        new LedgerMachine(
            replica, seat, new Minutes(seat, folder, issuer.anchor()), this::prepare, onFatal);
    machine = opened;
    return opened;
  }

  /** An ordinary failover asks nobody, since the host that is gone would hold it up. */
  private void prepare(Term term, Minutes minutes) throws IOException, InterruptedException {
    if (!compared || !minutes.isFounded()) {
      founding.complete(term, minutes, peers);
      compared = true;
    }
  }

  private HostReply answer(String host, HostRequest request)
      throws IOException, InterruptedException {
    return switch (request.getKindCase()) {
      case FORWARDED ->
          HostReply.newBuilder().setAnswer(seat.answer(host, request.getForwarded())).build();
      case OVERHEARD -> {
        seat.overhear(request.getOverheard());
        yield HostReply.getDefaultInstance();
      }
      case MIRROR_LEFT -> {
        seat.onMirrorsLeft(host, it -> it == request.getMirrorLeft());
        yield HostReply.getDefaultInstance();
      }
      case HOLDING, RECORDS_AFTER, NOTES_FROM -> founding.answer(request);
      case KIND_NOT_SET -> throw Peers.unavailable(hosts.self() + " runs an earlier release");
    };
  }

  private final class Events implements Cluster.Listener {
    @Override
    public void onLinkUp(String host) {
      peers.onLinkUp(host);
    }

    @Override
    public void onLinkDown(String host) {
      peers.onLinkDown(host);
      seat.onMirrorsLeft(host, _ -> true);
      if (peers.linked().isEmpty()) {
        takenBack = false;
        Optional.ofNullable(machine).ifPresent(LedgerMachine::onCutOff);
      }
    }

    @Override
    public void onMessage(String host, ByteBuffer message) {
      try {
        peers.onMessage(host, HostMessage.parseFrom(message));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onLeader(int shard, String host) {
      if (!host.equals(hosts.self())) {
        compared = true;
      }
    }

    @Override
    public void onMapChange() {}

    @Override
    public Level level() {
      return seat.level();
    }

    @Override
    public void onFatal(Throwable cause) {
      onFatal.accept(cause);
    }
  }
}
