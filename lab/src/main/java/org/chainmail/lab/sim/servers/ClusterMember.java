package org.chainmail.lab.sim.servers;

import com.google.common.base.Throwables;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.relay.shard.Shards;
import org.jspecify.annotations.Nullable;

/** A running node's part in a {@link SimulatedRelay}. */
final class ClusterMember implements Cluster {
  private record Hint(String node, long term) {}

  private final SimulatedRelay relay;
  private final SimulatedProcess process;
  private final SimulatedThread thread;
  private final PeerLinks links;
  private final Map<Integer, LogReplica> replicas = new TreeMap<>();

  /** For each linked node, the terms in which it says that it leads shards. */
  private final Map<String, Map<Integer, Long>> claims = new TreeMap<>();

  private final Map<Integer, Hint> hints = new HashMap<>();
  private @Nullable Listener listener;
  private ShardMachine.@Nullable Factory machines;

  ClusterMember(SimulatedRelay relay, SimulatedProcess process) {
    this.relay = relay;
    this.process = process;
    thread = process.newThread();
    links = new PeerLinks(this, thread);
  }

  @Override
  public void start(ShardMachine.Factory machines, Listener listener) {
    this.listener = listener;
    this.machines = machines;
    openReplicas();
    links.start();
  }

  Optional<SimulatedWitness> panel() {
    return relay.panel();
  }

  /** The operator has added shards. */
  void onGrown() {
    openReplicas();
    thread.execute(listener()::onMapChange);
  }

  private void openReplicas() {
    for (int shard = 0; shard < shardCount(); shard++) {
      List<String> holders = relay.holdersOf(shard);
      if (holders.contains(self()) && !replicas.containsKey(shard)) {
        List<String> others = holders.stream().filter(node -> !node.equals(self())).toList();
        replicas.put(
            shard,
            new LogReplica(
                shard, relay.log(shard), this, others, Objects.requireNonNull(machines)));
      }
    }
  }

  void onLinkUp(String node) {
    listener().onLinkUp(node);
    reportRolesTo(node);
  }

  void onLinkDown(String node) {
    listener().onLinkDown(node);
    onRoles(node, Map.of());
    replicas.values().forEach(replica -> replica.onLinkDown(node));
  }

  void reportRoles() {
    relay.nodes().forEach(node -> reportRolesTo(node.name()));
  }

  private void reportRolesTo(String node) {
    Map<Integer, Long> terms = new HashMap<>();
    replicas.forEach((shard, replica) -> terms.put(shard, replica.leaderTerm()));
    links.send(node, 0, peer -> peer.onRoles(self(), terms));
  }

  private void onRoles(String from, Map<Integer, Long> terms) {
    claims.put(from, terms);
    for (int shard = 0; shard < shardCount(); shard++) {
      Hint newest = new Hint("", 0);
      for (var claim : claims.entrySet()) {
        long term = claim.getValue().getOrDefault(shard, 0L);
        newest = term > newest.term ? new Hint(claim.getKey(), term) : newest;
      }
      if (newest.term == 0) {
        hints.remove(shard);
      } else if (!newest.equals(hints.put(shard, newest))) {
        listener().onLeader(shard, newest.node);
      }
    }
  }

  /** Two nodes that are only gateways have no link. */
  List<SimulatedNode> peers() {
    return relay.nodes().stream()
        .filter(node -> !node.name().equals(self()) && (node.stores() || isStore()))
        .toList();
  }

  private boolean isStore() {
    return relay.node(self()).stores();
  }

  Optional<LogReplica> peer(String node, int shard) {
    return Optional.ofNullable(relay.node(node).running()).map(peer -> peer.replica(shard));
  }

  LogReplica replica(int shard) {
    return Objects.requireNonNull(replicas.get(shard));
  }

  Collection<LogReplica> replicas() {
    return replicas.values();
  }

  PeerLinks links() {
    return links;
  }

  SimulatedThread thread() {
    return thread;
  }

  SimulatedProcess process() {
    return process;
  }

  Machine machine() {
    return process.machine();
  }

  boolean isRunning() {
    return process.isAlive();
  }

  void fail(Throwable cause) {
    process.world().halt(self(), Throwables.getStackTraceAsString(cause));
  }

  private Listener listener() {
    return Objects.requireNonNull(listener);
  }

  @Override
  public String self() {
    return machine().name();
  }

  @Override
  public List<Member> members() {
    return relay.nodes().stream().map(SimulatedNode::member).toList();
  }

  @Override
  public int shardCount() {
    return Math.min(relay.shardCount(), relay.node(self()).mostShardsKnown());
  }

  @Override
  public @Nullable String leaderOf(int shard) {
    Hint hint = hints.get(shard);
    return hint == null ? null : hint.node;
  }

  @Override
  public Map<String, Double> slowGateways() {
    return relay.nodes().stream()
        .filter(SimulatedNode::isCalledSlow)
        .collect(Collectors.toMap(SimulatedNode::name, _ -> 2.0));
  }

  @Override
  public boolean isAtEase() {
    return !relay.node(self()).isCalledSlow();
  }

  @Override
  public Set<String> silent() {
    return relay.nodes().stream()
        .filter(node -> isSilent(node.name()))
        .map(SimulatedNode::name)
        .collect(Collectors.toSet());
  }

  /** By the reports that this node would have of the stores. */
  private boolean isSilent(String node) {
    int balance = 0;
    for (SimulatedNode store : relay.nodes()) {
      ClusterMember member = store.running();
      if (member != null
          && store.stores()
          && !store.name().equals(node)
          && links.isUp(store.name())) {
        balance += member.links.isUp(node) ? -1 : 1;
      }
    }
    return balance > 0;
  }

  @Override
  public boolean isPartlyCutOff() {
    return peers().stream()
        .anyMatch(node -> node.stores() && !links.isUp(node.name()) && !isSilent(node.name()));
  }

  @Override
  public boolean mayHaveLostData(int shard) {
    return shard < shardCount() && relay.log(shard).isClosed();
  }

  @Override
  public void send(String node, byte[] message) {
    links.send(
        node, message.length, peer -> peer.listener().onMessage(self(), ByteBuffer.wrap(message)));
  }

  @Override
  public void send(String node, MessageLite message) {
    if (machines instanceof Shards shards) {
      relay.marks.flawIn(message, shards).ifPresent(flaw -> machine().world().halt(self(), flaw));
    }
    send(node, message.toByteArray());
  }

  @Override
  public long unsentBytes(String node) {
    return links.unsentBytes(node);
  }

  @Override
  public CompletableFuture<byte[]> command(byte[] command) {
    return CompletableFuture.failedFuture(new IOException("a simulation has no operator"));
  }

  @Override
  public void close() {
    thread.stop();
  }
}
