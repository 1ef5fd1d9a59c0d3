package org.chainmail.lab.sim.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.lab.sim.world.World;

/**
 * One of a shard's three replicas, in place of JRaft. It drives a real {@link ShardMachine} from
 * the {@link ShardLog}, and learns of commits and elections only by messages.
 */
final class LogReplica implements Replica {
  private static final long TICK_NANOS = 250_000_000;

  /** After so long without its leader a follower stands, and without a follower a leader yields. */
  private static final int MOST_SILENT_TICKS = 10;

  private static final int LAG_FOR_A_SNAPSHOT = 20;

  private record Waiting(long through, CompletableFuture<Void> done) {}

  /** A round is a message to the followers, whose answer proves that its sender still led. */
  private record Round(String leader, long term, long number, long proposed, long committed) {}

  private interface DiskWork {
    void run() throws IOException;
  }

  private final int shard;
  private final ShardLog log;
  private final ClusterMember node;
  private final List<String> others;
  private final World world;
  private final Dice dice;
  private final SimulatedThread applier;
  private final SimulatedThread logWriter;
  private final Path snapshot;
  private final ShardMachine machine;
  private final Queue<Waiting> proposals = new ArrayDeque<>();
  private final Queue<Waiting> barriers = new ArrayDeque<>();

  private long term;
  private String leader = "";
  private int silentTicks;
  private long rounds;
  private long proposed;
  private long committed;
  private long handedOver;

  /** The term in which the machine has been told that it leads, or 0. */
  private long leaderTerm;

  LogReplica(
      int shard,
      ShardLog log,
      ClusterMember node,
      List<String> others,
      ShardMachine.Factory machines) {
    this.shard = shard;
    this.log = log;
    this.node = node;
    this.others = others;
    world = node.machine().world();
    dice = world.dice();
    applier = node.process().newThread();
    logWriter = node.process().newThread();
    snapshot = Path.of("snapshot-" + shard);
    try {
      machine = machines.open(shard, Path.of("shard-" + shard), this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    handedOver = machine.appliedPosition();
    node.thread().after(dice.nextLong(TICK_NANOS), this::tick);
  }

  long leaderTerm() {
    return leaderTerm;
  }

  private boolean leads() {
    return leader.equals(node.self());
  }

  @Override
  public CompletableFuture<Void> propose(long proposerTerm, byte[] command) {
    if (!leads() || proposerTerm != term) {
      return CompletableFuture.failedFuture(notLeading());
    }
    log.propose(term, command);
    return await(proposals, ++proposed, command.length);
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return leads() ? await(barriers, rounds + 1, 0) : CompletableFuture.failedFuture(notLeading());
  }

  private CompletableFuture<Void> await(Queue<Waiting> queue, long through, int bytes) {
    Waiting waiting = new Waiting(through, new CompletableFuture<>());
    queue.add(waiting);
    sendRound(bytes);
    return waiting.done;
  }

  private void sendRound(int bytes) {
    Round round = new Round(node.self(), term, ++rounds, proposed, committed);
    if (others.isEmpty()) {
      logWriter.after(syncNanos(), () -> store(round));
    }
    others.forEach(other -> tell(other, bytes, follower -> follower.onRound(round)));
  }

  private void onRound(Round round) {
    if (round.term < term) {
      long newer = term;
      tell(round.leader, 0, deposed -> deposed.follow("", newer));
      return;
    }
    follow(round.leader, round.term);
    leader = round.leader;
    silentTicks = 0;
    if (round.committed > handedOver + LAG_FOR_A_SNAPSHOT && dice.oneIn(2)) {
      node.peer(round.leader, shard).ifPresent(this::installSnapshotOf);
    }
    applyThrough(round.committed);
    logWriter.after(round.proposed > log.committedThrough() ? syncNanos() : 0, () -> store(round));
  }

  private long syncNanos() {
    return dice.spread(200_000, 5_000_000);
  }

  private void store(Round round) {
    if (round.term == log.term()) {
      log.commitThrough(round.proposed);
      tell(round.leader, 0, sender -> sender.onStored(round));
    }
  }

  private void onStored(Round round) {
    if (!leads() || round.term != term) {
      return;
    }
    silentTicks = 0;
    applyThrough(round.proposed);
    release(barriers, round.number);
  }

  private void applyThrough(long position) {
    committed = Math.max(committed, position);
    while (handedOver < position) {
      long next = ++handedOver;
      byte[] command = log.commandAt(next);
      if (command.length > 0) {
        onApplier(
            () -> {
              if (next > machine.appliedPosition()) {
                machine.apply(next, ByteBuffer.wrap(command));
                lodgeChangesOf(command);
              }
            });
      }
      release(proposals, next);
      if (dice.oneIn(200)) {
        onApplier(() -> machine.saveSnapshot(snapshot));
      }
    }
  }

  private void lodgeChangesOf(byte[] command) throws IOException {
    if (leads() && node.panel().isPresent()) {
      machine.lastingChangesOf(ByteBuffer.wrap(command)).stream()
          .map(LastingChange::decode)
          .forEach(node.panel().get()::lodge);
    }
  }

  private void release(Queue<Waiting> queue, long through) {
    while (!queue.isEmpty() && queue.element().through <= through) {
      CompletableFuture<Void> done = queue.remove().done;
      applier.execute(() -> done.complete(null));
    }
  }

  private void installSnapshotOf(LogReplica source) {
    if (source.machine.appliedPosition() > handedOver) {
      handedOver = source.machine.appliedPosition();
      Path sent = snapshot.resolve("at-" + handedOver);
      onDisk(() -> source.machine.saveSnapshot(sent));
      source.node.machine().disk().copyTo(node.machine().disk(), sent);
      onApplier(() -> machine.loadSnapshot(sent));
    }
  }

  private void tick() {
    silentTicks++;
    if (leads()) {
      sendRound(0);
    }
    if (silentTicks > MOST_SILENT_TICKS) {
      loseLeader();
    }
    if (leader.isEmpty()) {
      stand();
    }
    node.thread().after(TICK_NANOS, this::tick);
  }

  void onLinkDown(String other) {
    if (other.equals(leader)) {
      loseLeader();
      node.thread().after(dice.spread(1_000_000, 100_000_000), this::stand);
    }
  }

  /** As when a node is drained, or the preferred leader returns. */
  void handOver() {
    if (leads() && !others.isEmpty()) {
      long from = term;
      tell(dice.pick(others), 0, heir -> heir.onVote(from));
    }
  }

  /** A leader is replaced only if a majority have lost it. */
  private void stand() {
    long from = log.term();
    if (others.isEmpty()) {
      onVote(from);
    }
    for (String other : leader.isEmpty() ? others : List.<String>of()) {
      tell(
          other,
          0,
          voter -> {
            if (voter.leader.isEmpty()) {
              voter.tell(node.self(), 0, candidate -> candidate.onVote(from));
            }
          });
    }
  }

  private void onVote(long from) {
    if (log.term() != from) {
      return;
    }
    follow("", log.elect(dice));
    leader = node.self();
    silentTicks = 0;
    proposed = log.committedThrough();
    applyThrough(proposed);
    long won = term;
    onApplier(
        () -> {
          machine.onLeaderStart(won);
          setLeaderTerm(won);
        });
    sendRound(0);
  }

  private void follow(String newLeader, long newTerm) {
    if (newTerm > term) {
      loseLeader();
      term = newTerm;
      leader = newLeader;
    }
  }

  private void loseLeader() {
    if (leads()) {
      for (Queue<Waiting> queue : List.of(proposals, barriers)) {
        queue.forEach(
            each -> logWriter.execute(() -> each.done.completeExceptionally(notLeading())));
        queue.clear();
      }
      onApplier(
          () -> {
            setLeaderTerm(0);
            machine.onLeaderStop();
          });
    }
    leader = "";
  }

  private void setLeaderTerm(long newTerm) {
    leaderTerm = newTerm;
    world.trace(node.self() + " leads shard " + shard + " in term " + newTerm);
    node.thread().execute(node::reportRoles);
  }

  private void tell(String other, int bytes, Consumer<LogReplica> message) {
    node.links().send(other, bytes, peer -> message.accept(peer.replica(shard)));
  }

  private void onApplier(DiskWork work) {
    applier.execute(() -> onDisk(work));
  }

  private static void onDisk(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IOException notLeading() {
    return new IOException(node.self() + " does not lead shard " + shard);
  }

  @Override
  public boolean mayHaveLostData() {
    return log.isClosed();
  }

  @Override
  public void reportDamage(Throwable cause) {
    node.fail(cause);
  }
}
