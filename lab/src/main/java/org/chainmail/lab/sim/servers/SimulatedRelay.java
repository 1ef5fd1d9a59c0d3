package org.chainmail.lab.sim.servers;

import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.command.Command;
import org.chainmail.wire.relay.Append;

/** A cluster of nodes, and its shards' logs. */
public final class SimulatedRelay {
  public static final String TWIN = "twin";

  private static final int REPLICAS = 3;

  final MarkAudit marks = new MarkAudit();

  private final SimulatedAuthority authority;
  private final Network network;
  private List<HostAndPort> witnesses = List.of();
  private final List<ShardLog> logs;
  private Optional<SimulatedBucket> bucket = Optional.empty();
  private Optional<SimulatedWitness> panel = Optional.empty();
  private final SimulatedTenants tenants = new SimulatedTenants();
  private final List<SimulatedNode> nodes = new ArrayList<>();

  private SimulatedRelay(SimulatedAuthority authority, Network network, List<ShardLog> logs) {
    this.authority = authority;
    this.network = network;
    this.logs = new ArrayList<>(logs);
  }

  /** With no gateways, the stores take devices themselves. No node runs yet. */
  public static SimulatedRelay of(
      SimulatedAuthority authority, Network network, int shards, int stores, int gateways) {
    SimulatedRelay relay =
        new SimulatedRelay(
            authority, network, Stream.generate(ShardLog::new).limit(shards).toList());
    for (int i = 1; i <= stores + gateways; i++) {
      String name = "n" + i;
      relay.add(
          name, authority.certify(Role.RELAY, name), gateways == 0 || i > stores, i <= stores);
    }
    return relay;
  }

  /**
   * What an attacker makes of a node's keys and a copy of the disks: a cluster of one node, which
   * goes on from here by itself, and is honest in all else. Its node does not run yet.
   */
  public SimulatedRelay twin(String name) {
    SimulatedRelay twin =
        new SimulatedRelay(authority, network, logs.stream().map(ShardLog::copy).toList());
    twin.add(name, nodes.getFirst().signer(), true, true);
    return twin;
  }

  /** How far each shard's log reaches. A store that replays that much holds what a backup would. */
  public List<Long> backUp() {
    return logs.stream().map(ShardLog::committedThrough).toList();
  }

  /** The runs that a shard has logged since a backup, other than those of plain messages. */
  public List<Append> runsAfter(int shard, long position) {
    return log(shard).commandsAfter(position).stream()
        .flatMap(command -> parse(command).getOperationsList().stream())
        .filter(it -> it.hasAppend() || it.hasReturned())
        .map(it -> it.hasAppend() ? it.getAppend() : it.getReturned())
        .toList();
  }

  public long uploadsToTheBucket(int shard) {
    return log(shard).commandsAfter(0).stream()
        .flatMap(command -> parse(command).getOperationsList().stream())
        .filter(it -> it.hasBucketChunk())
        .count();
  }

  private static Command parse(byte[] command) {
    try {
      return Command.parseFrom(command);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only while every node is down. */
  public void restore(int shard, long position) {
    log(shard).restoreTo(position);
    nodes.forEach(node -> node.machine().disk().wipe());
  }

  public List<Integer> shards(boolean closed) {
    return IntStream.range(0, shardCount())
        .filter(it -> log(it).isClosed() == closed)
        .boxed()
        .toList();
  }

  /** Each node keeps files there from its next start. */
  public SimulatedBucket addBucket() {
    bucket = Optional.of(new SimulatedBucket());
    return bucket.get();
  }

  /** As in a map that release 0.5.0 wrote. */
  public void forgetBucketIdentities() {
    tenants.forgetIdentities();
  }

  SimulatedTenants tenants() {
    return tenants;
  }

  Optional<SimulatedBucket> bucket() {
    return bucket;
  }

  public void addShard() {
    logs.add(new ShardLog());
    nodes.stream()
        .map(SimulatedNode::running)
        .filter(Objects::nonNull)
        .forEach(ClusterMember::onGrown);
  }

  private void add(String name, Signer signer, boolean takesDevices, boolean stores) {
    Machine machine = new Machine(authority.machine().world(), name, Machine.Uplink.DATA_CENTRE);
    nodes.add(new SimulatedNode(this, machine, signer, takesDevices, stores));
  }

  /** From now on leaders give it what real ones lodge, though no receipt waits for that. */
  public void lodgeWith(SimulatedWitness witness) {
    panel = Optional.of(witness);
  }

  Optional<SimulatedWitness> panel() {
    return panel;
  }

  /** How many times a leader has answered a device's sync from its mark alone. */
  public long marksAccepted() {
    return marks.accepted();
  }

  public List<SimulatedNode> nodes() {
    return nodes;
  }

  /** Where devices connect. */
  public List<HostAndPort> addresses() {
    return nodes.stream()
        .filter(SimulatedNode::takesDevices)
        .map(node -> Network.addressOf(node.name()))
        .toList();
  }

  SimulatedNode node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  public int shardCount() {
    return logs.size();
  }

  ShardLog log(int shard) {
    return logs.get(shard);
  }

  List<String> holdersOf(int shard) {
    List<SimulatedNode> stores = nodes.stream().filter(SimulatedNode::stores).toList();
    return IntStream.range(0, Math.min(REPLICAS, stores.size()))
        .mapToObj(i -> stores.get((shard + i) % stores.size()).name())
        .toList();
  }

  SimulatedAuthority authority() {
    return authority;
  }

  /** A twin is told of none. */
  void tellOf(List<SimulatedWitness> all) {
    witnesses = all.stream().map(witness -> Network.addressOf(witness.name())).toList();
  }

  List<HostAndPort> witnesses() {
    return witnesses;
  }

  Network network() {
    return network;
  }
}
