package org.chainmail.consensus;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.protocol.Role;
import org.chainmail.wire.Ports;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;

/**
 * Measures what replication and links alone cost, with nodes in one process whose machines store
 * nothing. Linux only. Arguments: a new folder, nodes, shards, microseconds between a leader's
 * proposals, bytes in each, and messages a second that each node forwards to each leader. Unless
 * that is 0, a leader also pushes to every node after each commit, as the relay does.
 */
public final class ReplicationBenchmark {
  private static final Duration WARM_UP = Duration.ofSeconds(Long.getLong("warmUpSeconds", 30));
  private static final Duration MEASURED = Duration.ofSeconds(15);
  private static final int FORWARD_BYTES = 700;
  private static final int PUSH_BYTES = 2_000;
  private static final Queue<Long> commitNanos = new ConcurrentLinkedQueue<>();
  private static final Queue<Long> forwardNanos = new ConcurrentLinkedQueue<>();
  private static final Queue<Long> pushNanos = new ConcurrentLinkedQueue<>();

  private record Load(int shards, long intervalMicros, byte[] command, int forwardsASecond) {}

  private ReplicationBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path folder = Files.createDirectory(Path.of(args[0]));
    Load load =
        new Load(
            Integer.parseInt(args[2]),
            Long.parseLong(args[3]),
            new byte[Integer.parseInt(args[4])],
            Integer.parseInt(args[5]));
    new Random(1).nextBytes(load.command);
    List<RaftCluster> nodes = start(folder, Integer.parseInt(args[1]), load);
    if (load.forwardsASecond > 0) {
      nodes.forEach(
          node -> Thread.ofPlatform().daemon().name("forwarder").start(() -> forward(node, load)));
    }

    Thread.sleep(WARM_UP);
    List.of(commitNanos, forwardNanos, pushNanos).forEach(Queue::clear);
    Duration cpuBefore = cpuTime();
    long sleepsBefore = threadSleeps();
    Thread.sleep(MEASURED);
    double cpuNanos = (double) cpuTime().minus(cpuBefore).toNanos();
    double sleeps = (double) (threadSleeps() - sleepsBefore);
    int proposals = commitNanos.size();
    System.out.printf(
        "%d proposals/s on %.2f cores; for each, %.0f us of CPU and %.1f wake-ups%n",
        proposals / MEASURED.toSeconds(),
        cpuNanos / MEASURED.toNanos(),
        cpuNanos / 1e3 / proposals,
        sleeps / proposals);
    print("commit", commitNanos);
    print("forward", forwardNanos);
    print("push", pushNanos);
    nodes.forEach(RaftCluster::halt);
    Disk.delete(folder);
    System.exit(0);
  }

  private static List<RaftCluster> start(Path folder, int size, Load load) {
    Init.Builder init = Init.newBuilder().setShards(load.shards);
    Issuer issuer = Issuer.generate();
    List<RaftCluster> nodes = new ArrayList<>();
    for (int i = 1; i <= size; i++) {
      String name = "n" + i;
      var bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.free());
      init.addNodesBuilder()
          .setName(name)
          .setHost(bind.getAddress().getHostAddress())
          .setPeerPort(bind.getPort())
          .setDevicePort(1);
      Identity identity = issuer.newIdentity(Role.RELAY, name);
      RaftCluster node =
          new RaftCluster(
              new RaftCluster.Options(
                  identity,
                  folder.resolve(name),
                  bind,
                  Map.of(),
                  _ -> false,
                  OutsideRecord.NONE,
                  SilentReplica.WAIT,
                  0,
                  Optional.empty()),
              new SimpleMeterRegistry());
      node.start((_, _, replica) -> new Proposer(node, replica, load), new Stopwatch());
      nodes.add(node);
    }
    byte[] command = ClusterCommand.newBuilder().setInit(init).build().toByteArray();
    TestCluster.await()
        .until(() -> ClusterReply.parseFrom(nodes.getFirst().command(command).join()).hasStatus());
    return nodes;
  }

  private static void forward(Cluster node, Load load) {
    Random random = ThreadLocalRandom.current();
    for (long dueNanos = System.nanoTime(); ; ) {
      dueNanos += (long) (random.nextExponential() * 1e9 / load.forwardsASecond / load.shards);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      String leader = node.leaderOf(random.nextInt(load.shards));
      if (leader != null) {
        node.send(leader, stamped(FORWARD_BYTES));
      }
    }
  }

  private static byte[] stamped(int bytes) {
    return ByteBuffer.allocate(bytes).putLong(System.nanoTime()).array();
  }

  private static void print(String what, Queue<Long> nanos) {
    long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
    if (sorted.length > 0) {
      System.out.printf(
          "%s p50 %.2f, p99 %.2f, max %.1f ms%n",
          what,
          sorted[sorted.length / 2] / 1e6,
          sorted[sorted.length * 99 / 100] / 1e6,
          sorted[sorted.length - 1] / 1e6);
    }
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long threadSleeps() throws IOException {
    long sleeps = 0;
    for (Path thread : Disk.list(Path.of("/proc/self/task"))) {
      try (Stream<String> lines = Files.lines(thread.resolve("status"))) {
        sleeps +=
            lines
                .filter(line -> line.startsWith("voluntary_ctxt_switches"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
      } catch (IOException | UncheckedIOException _) {
        // The thread has ended.
      }
    }
    return sleeps;
  }

  private static final class Stopwatch implements Cluster.Listener {
    @Override
    public void onMessage(String node, ByteBuffer message) {
      (message.remaining() == FORWARD_BYTES ? forwardNanos : pushNanos)
          .add(System.nanoTime() - message.getLong());
    }

    @Override
    public void onLinkUp(String node) {}

    @Override
    public void onLinkDown(String node) {}

    @Override
    public void onLeader(int shard, String node) {}

    @Override
    public void onMapChange() {}

    @Override
    public void onFatal(Throwable cause) {
      throw new AssertionError(cause);
    }
  }

  private static final class Proposer implements ShardMachine {
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    private final Cluster node;
    private final Replica replica;
    private final Load load;
    private Future<?> proposing;

    Proposer(Cluster node, Replica replica, Load load) {
      this.node = node;
      this.replica = replica;
      this.load = load;
    }

    @Override
    public void onLeaderStart(long term) {
      proposing =
          clock.scheduleAtFixedRate(
              () -> propose(term),
              ThreadLocalRandom.current().nextLong(load.intervalMicros),
              load.intervalMicros,
              TimeUnit.MICROSECONDS);
    }

    private void propose(long term) {
      long startNanos = System.nanoTime();
      var _ = replica.propose(term, load.command).thenRun(() -> onCommit(startNanos));
    }

    private void onCommit(long startNanos) {
      commitNanos.add(System.nanoTime() - startNanos);
      if (load.forwardsASecond > 0) {
        byte[] push = stamped(PUSH_BYTES);
        node.members().forEach(member -> node.send(member.node(), push));
      }
    }

    @Override
    public void onLeaderStop() {
      proposing.cancel(false);
    }

    @Override
    public long appliedPosition() {
      return 0;
    }

    @Override
    public void apply(long position, ByteBuffer command) {}

    @Override
    public void saveSnapshot(Path newFolder) throws IOException {
      Files.createDirectory(newFolder);
    }

    @Override
    public void loadSnapshot(Path folder) {}

    @Override
    public void close() {
      clock.close();
    }
  }
}
