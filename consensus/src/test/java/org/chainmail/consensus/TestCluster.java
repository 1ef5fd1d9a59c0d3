package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.protocol.Role;
import org.chainmail.wire.Ports;
import org.chainmail.wire.identity.Issuer;

/** Real nodes in one process, on real disks and TLS links, with faults as verbs. */
final class TestCluster implements AutoCloseable {
  static final Duration DEADLINE = Duration.ofSeconds(90);

  final Issuer issuer = Issuer.generate();
  final List<TestNode> nodes = new CopyOnWriteArrayList<>();
  Function<String, OutsideRecord> outside = _ -> OutsideRecord.NONE;
  SilentReplica silentReplica = SilentReplica.WAIT;
  private final Path folder;
  private final long snapshotEveryBytes;
  private final List<Wire> wires = new ArrayList<>();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<Void> crashed = CompletableFuture.completedFuture(null);

  TestCluster(Path folder, long snapshotEveryBytes) {
    this.folder = folder;
    this.snapshotEveryBytes = snapshotEveryBytes;
  }

  static ConditionFactory await() {
    return Awaitility.await()
        .atMost(DEADLINE)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20));
  }

  /** Starts that many nodes, in three zones, and creates the cluster. */
  TestCluster create(int size, Init.Builder init) throws IOException {
    for (int i = 0; i < size; i++) {
      init.addNodes(newNode().spec);
    }
    nodes.forEach(TestNode::start);
    await().untilAsserted(() -> run(ClusterCommand.newBuilder().setInit(init)));
    awaitSettled();
    if (init.getShards() == 1) {
      // Or else it would take over in the middle of a story about the leader.
      String preferred =
          Disk.read(anyUp().data.resolve("map"), ClusterMap.parser())
              .getGroupsOrThrow(0)
              .getLeader();
      await().until(() -> leader(0).name().equals(preferred));
    }
    return this;
  }

  TestCluster create(int size, int shards) throws IOException {
    return create(size, Init.newBuilder().setShards(shards));
  }

  /** Neither started nor a member. */
  TestNode newNode() throws IOException {
    String name = "n" + (nodes.size() + 1);
    NodeSpec spec =
        NodeSpec.newBuilder()
            .setName(name)
            .setHost(InetAddress.getLoopbackAddress().getHostAddress())
            .setPeerPort(Ports.free())
            .setDevicePort(1)
            .setZone("zone" + nodes.size() % 3)
            .build();
    TestNode added =
        new TestNode(
            issuer.newIdentity(Role.RELAY, name), spec, folder.resolve(name), snapshotEveryBytes);
    added.outside = outside.apply(name);
    added.silentReplica = silentReplica;
    for (TestNode other : nodes) {
      route(added, other);
      route(other, added);
    }
    nodes.add(added);
    return added;
  }

  /** Another host for the same node, with an empty disk. Only it knows the others' addresses. */
  TestNode newHostFor(TestNode node) throws IOException {
    TestNode added =
        new TestNode(
            issuer.newIdentity(Role.RELAY, node.name()),
            node.spec.toBuilder().setPeerPort(Ports.free()).build(),
            folder.resolve(node.name() + "-again"),
            snapshotEveryBytes);
    for (TestNode other : without(node)) {
      route(added, other);
    }
    nodes.add(added);
    return added;
  }

  /** The nodes that the map gives a replica of the shard. */
  List<TestNode> hostsOf(int shard, ClusterStatus status) {
    return nodes.stream()
        .filter(
            node ->
                status.getShards(shard).getReplicasList().stream()
                    .anyMatch(replica -> replica.getNode().equals(node.name())))
        .toList();
  }

  TestNode anyUp() {
    return nodes.stream().filter(TestNode::isUp).findFirst().orElseThrow();
  }

  void run(ClusterCommand.Builder command) {
    assertThat(anyUp().command(command).getError()).isEmpty();
  }

  /** Until every member that is up says so. */
  ClusterStatus awaitSettled() {
    await()
        .untilAsserted(
            () -> {
              List<String> members =
                  anyUp().status().getNodesList().stream()
                      .map(node -> node.getSpec().getName())
                      .toList();
              assertThat(members).isNotEmpty();
              for (TestNode node : nodes) {
                if (node.isUp() && members.contains(node.name())) {
                  assertThat(node.status()).matches(ClusterStatus::getSettled);
                }
              }
            });
    return anyUp().status();
  }

  Optional<TestNode> findLeader(int shard, List<TestNode> among) {
    return among.stream()
        .filter(
            node ->
                Optional.ofNullable(node.machines.get(shard))
                    .filter(ListMachine::leads)
                    .isPresent())
        .findAny();
  }

  TestNode leader(int shard) {
    return await().until(() -> findLeader(shard, nodes), Optional::isPresent).orElseThrow();
  }

  List<TestNode> without(TestNode... left) {
    return nodes.stream().filter(node -> !List.of(left).contains(node)).toList();
  }

  /** Proposes until the command is acknowledged. One whose outcome was unknown may land twice. */
  void commit(int shard, String command, List<TestNode> among) {
    await().until(() -> tryCommit(shard, command, among));
  }

  void commit(int shard, String command) {
    commit(shard, command, nodes);
  }

  boolean tryCommit(int shard, String command, List<TestNode> among) {
    return findLeader(shard, among)
        .map(node -> node.machines.get(shard))
        .map(
            machine ->
                machine
                    .propose(command)
                    .orTimeout(10, TimeUnit.SECONDS)
                    .handle((_, failure) -> failure == null)
                    .join())
        .orElse(false);
  }

  /** Until the nodes hold one sequence, with the commands in this order. */
  void awaitAgreement(int shard, List<TestNode> among, List<String> commands) {
    await()
        .untilAsserted(
            () -> {
              List<String> first = among.getFirst().commands(shard);
              assertThat(first).containsSubsequence(commands);
              assertThat(among)
                  .allSatisfy(node -> assertThat(node.commands(shard)).isEqualTo(first));
            });
  }

  /**
   * A crash takes long enough for the others to elect a leader or to shun the dead. So nobody sees
   * a connection close until all of these are down.
   */
  void crashAtOnce(Collection<TestNode> dying) {
    crashed = new CompletableFuture<>();
    try {
      dying.forEach(TestNode::crash);
    } finally {
      crashed.complete(null);
    }
  }

  /** Silently drops what one node sends to another. */
  void cut(TestNode from, TestNode to) {
    cuts.add(List.of(from.host(), to.host()));
  }

  void isolate(TestNode node) {
    for (TestNode other : without(node)) {
      cut(node, other);
      cut(other, node);
    }
  }

  void mend(TestNode one, TestNode other) {
    cuts.remove(List.of(one.host(), other.host()));
    cuts.remove(List.of(other.host(), one.host()));
  }

  /** Closes every connection between nodes, for good. */
  void hangUp() throws IOException {
    for (Wire wire : wires) {
      wire.close();
    }
  }

  void heal() {
    cuts.clear();
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(TestNode::crash);
    for (Wire wire : wires) {
      wire.close();
    }
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.fatal).as("fatal errors of " + node).isEmpty());
  }

  private void route(TestNode from, TestNode to) throws IOException {
    Wire wire =
        new Wire(
            from.host(),
            to.host(),
            to.spec.getPeerPort(),
            (a, b) -> cuts.contains(List.of(a, b)),
            () -> crashed.join());
    wires.add(wire);
    from.routes.put(to.name(), wire.address());
  }
}
