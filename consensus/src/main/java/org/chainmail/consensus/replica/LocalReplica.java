package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.keeping.Terms;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.Arrival;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.replica.Readmission.Legacy;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.SetAsideReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of one replica, from opening its folder until it is closed or fails. */
final class LocalReplica implements Replica {
  static final int TICKS_A_SECOND = 10;

  private static final long NO_TIMEOUT = -1;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BACKUP_PATIENCE = Duration.ofSeconds(15);
  private static final Logger log = LoggerFactory.getLogger(LocalReplica.class);

  /** The parts that exist only once the replica is confirmed. */
  private record Running(RaftNode node, InboundRaft inbound, LeaderDuties duties) {}

  private final ReplicaContext context;
  private final Clearance clearance;
  private final OutputGate gate = new OutputGate();
  private final LongWaits forWitnesses = new LongWaits();
  private final LongWaits forDisk = new LongWaits();
  private final Closing closing;
  private final Readmission readmission;
  private final LogAdapter logAdapter;
  private final SnapshotServer snapshotServer;
  private final ShardMachine machine;
  private final MachineDriver driver;
  private final AtomicBoolean tickQueued = new AtomicBoolean();
  private final Compaction compaction;
  private final Scrubber scrubber;
  private volatile @Nullable Running running;
  private volatile long appliedIndex;
  private volatile long copyMib;

  LocalReplica(ReplicaContext context, ShardMachine.Factory machines) throws IOException {
    this.context = context;
    this.clearance = new Clearance(context);
    this.logAdapter = new LogAdapter(context);
    this.snapshotServer = new SnapshotServer(context);
    this.compaction = new Compaction(context);
    this.scrubber = new Scrubber(context);
    if (context.group() != Groups.META && context.store().isBackup()) {
      context.store().update(state -> state.setFromBackup(true));
    }
    Closing.dropMachineWithRivalTail(context.store());
    this.machine = openMachine(machines);
    context.onMachineOpened(machine);
    this.driver = new MachineDriver(context, machine, clearance, gate);
    this.closing = new Closing(context, machine);
    this.readmission = new Readmission(context, closing, clearance, this::lastPosition);
  }

  /** The snapshot and log can rebuild a machine, so its damage need not cost the replica. */
  private ShardMachine openMachine(ShardMachine.Factory machines) throws IOException {
    Path folder = context.store().machineFolder();
    try {
      return machines.open(context.group(), folder, this);
    } catch (IOException e) {
      Disk.checkWritable(Objects.requireNonNull(folder.getParent()));
      log.warn("{} is rebuilding its state, which could not be opened: {}", context, e.toString());
      Disk.delete(folder);
      return machines.open(context.group(), folder, this);
    }
  }

  ReplicaContext context() {
    return context;
  }

  ShardMachine machine() {
    return machine;
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] command) {
    return asLeader(
        (node, done) ->
            node.apply(new Task(ByteBuffer.wrap(command), status -> complete(done, status), term)));
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    long term = context.term();
    // During a change of voters JRaft asks only the new ones, and the old could elect another.
    return readIndex()
        .thenCompose(
            _ ->
                hasSameVoters(term)
                    ? CompletableFuture.completedFuture(null)
                    : propose(term, new byte[0]));
  }

  private boolean hasSameVoters(long term) {
    Running parts = running;
    return parts != null
        && !parts.duties.isChangingVoters()
        && parts.node.isLeader(false)
        && context.term() == term;
  }

  private CompletableFuture<Void> readIndex() {
    return asLeader(
        (node, done) ->
            node.readIndex(
                new byte[0],
                new ReadIndexClosure(NO_TIMEOUT) {
                  @Override
                  public void run(Status status, long index, byte[] unused) {
                    complete(done, status);
                  }
                }));
  }

  private CompletableFuture<Void> asLeader(BiConsumer<RaftNode, CompletableFuture<Void>> action) {
    Running parts = running;
    if (parts == null
        || !parts.node.isLeader(false)
        || !readmission.mayLead()
        || context.stopped()) {
      return CompletableFuture.failedFuture(context.refusal("does not lead"));
    }
    CompletableFuture<Void> done = new CompletableFuture<>();
    try {
      action.accept(parts.node, done);
    } catch (IllegalStateException _) {
      done.completeExceptionally(context.refusal("has stopped"));
    }
    return done;
  }

  private void complete(CompletableFuture<Void> done, Status status) {
    if (status.isOk()) {
      done.complete(null);
    } else {
      done.completeExceptionally(context.refusal("refused: " + status.getErrorMsg()));
    }
  }

  @Override
  public void show(int bytes, Runnable output) {
    gate.show(bytes, output);
  }

  @Override
  public long heldBytes() {
    return gate.heldBytes();
  }

  @Override
  public boolean mayHaveLostData() {
    return context.isClosed();
  }

  @Override
  public List<SetAsideReplica> setAside() throws IOException {
    boolean current =
        context.services().reports().leader(context.group()).stream()
            .anyMatch(leader -> appliedIndex >= leader.getStatus().getAppliedPosition());
    return context.isClosed() && readmission.serving() && current && !context.stopped()
        ? context.store().setAside()
        : List.of();
  }

  @Override
  public void reportDamage(Throwable cause) {
    context.fail(new DamageException(cause));
  }

  /** Network thread only. */
  CompletableFuture<PeerReply> onRequest(String node, PeerRequest request) {
    if (context.stopped()) {
      throw context.refusal("has stopped");
    }
    Running parts = running;
    return switch (request.getRequestCase()) {
      case PROBE -> CompletableFuture.supplyAsync(() -> answerProbe(node, request), context.lane());
      case PLEDGE -> CompletableFuture.supplyAsync(() -> holdPledge(node, request), context.lane());
      case FETCH -> snapshotServer.fetch(request.getFetch());
      case VERIFY_SNAPSHOT -> {
        snapshotServer.verify(request.getVerifySnapshot());
        yield CompletableFuture.completedFuture(PeerReply.getDefaultInstance());
      }
      default ->
          parts == null
              ? CompletableFuture.failedFuture(context.refusal("is unconfirmed"))
              : onRaftRequest(node, request, parts.inbound);
    };
  }

  private PeerReply answerProbe(String node, PeerRequest request) {
    PeerReply.Builder reply = PeerReply.newBuilder();
    if (context.stopped()
        || !context.attempt(
            () -> readmission.answer(node, request.getProbe()).ifPresent(reply::setProbe))) {
      throw context.refusal("has stopped");
    }
    if (!reply.hasProbe()) {
      throw context.refusal("holds more than the shard closed with");
    }
    // Checked last, so that the answer holds nothing of a placement that the prober has not seen.
    var _ = sharedPlacement(request);
    return reply.build();
  }

  private PeerReply holdPledge(String node, PeerRequest request) {
    Placement placement = sharedPlacement(request);
    if (context.stopped()
        || !context.attempt(() -> readmission.hold(node, request.getPledge(), placement))) {
      throw context.refusal("has stopped");
    }
    return PeerReply.getDefaultInstance();
  }

  private Placement sharedPlacement(PeerRequest request) {
    Placement placement = context.placement();
    if (request.getPlacementVersion() != placement.getVersion()) {
      throw context.refusal("has another version of the map");
    }
    return placement;
  }

  /** Checked on the way out too, since the sender may have been shunned while it waited. */
  private CompletableFuture<PeerReply> onRaftRequest(
      String node, PeerRequest request, InboundRaft inbound) {
    requireNotShunned(node);
    if (request.hasClosed() && request.getClosed() != context.isClosed()) {
      if (request.getClosed()) {
        context.fail(HistoryChanged.unconfirmed("the shard was closed without it"));
      }
      throw context.refusal("does not follow the same history");
    }
    return inbound
        .onRequest(request)
        .thenApply(
            reply -> {
              requireNotShunned(node);
              return request.hasVote() ? context.witnesses().keepers().addToVote(reply) : reply;
            });
  }

  private void requireNotShunned(String node) {
    if (context.shuns(node)) {
      throw context.refusal("has pledged to shun " + node);
    }
  }

  /** Carries on from a replica that failed in this process. Must come before the first tick. */
  void inherit(Legacy legacy) {
    context.inLane(
        () -> {
          readmission.inherit(legacy);
          startIfConfirmed();
        });
  }

  /** Once closed: what its successor in this process must assume, unless that is not known. */
  Optional<Legacy> legacy() {
    Running parts = running;
    if (parts == null) {
      return Optional.empty();
    }
    parts.node.onCommitShown(driver.lastOffered());
    return readmission.legacy(parts.node.promised());
  }

  void onVouched() {
    context.inLane(() -> readmission.onVouched(System.nanoTime()));
  }

  /** Looks at the replica's surroundings. Called regularly, and whenever a link changes. */
  void tick() {
    if (tickQueued.compareAndSet(false, true)) {
      context.inLane(
          () -> {
            tickQueued.set(false);
            long nowNanos = System.nanoTime();
            forWitnesses.onTick(gate.waitingNanos(nowNanos), nowNanos);
            scrubber.tick(nowNanos);
            context
                .services()
                .reports()
                .leader(context.group())
                .ifPresent(
                    leader -> driver.onShownThrough(leader.getStatus().getAppliedPosition()));
            copyMib = context.store().replicaBytes() >> 20;
            readmission.tick(nowNanos, this::startIfConfirmed);
            Running parts = running;
            if (parts != null && parts.node.getNodeState().isActive()) {
              appliedIndex = parts.node.getLastAppliedLogIndex();
              parts.node.measureLag(driver.lastOffered(), nowNanos);
              parts.node.adoptMapsVoters();
              parts.node.paceElections(nowNanos);
              driver.tick();
              if (driver.isMuted()
                  && readmission.mayLead()
                  && !context.witnesses().areOutOfReach()) {
                driver.unmute(parts.node);
              }
              parts.duties.tick(leadsRaft(), driver.isMuted(), nowNanos);
              if (!mayHoldUnwitnessedEntries()) {
                compaction.tick(parts.node, leads(), nowNanos);
              }
              context.load().tick(leads(), logAdapter.appendedBytes(), nowNanos);
            }
          });
    }
  }

  /** They may yet have to be cut off, which a snapshot would prevent. */
  private boolean mayHoldUnwitnessedEntries() {
    return context.witnesses().areOutOfReach()
        && context.services().reports().leader(context.group()).isEmpty();
  }

  private void startIfConfirmed() throws IOException {
    if (running == null && readmission.confirmed()) {
      RaftNode node = new RaftNode(context, readmission, logAdapter, clearance.lodging());
      Running parts =
          new Running(
              node,
              new InboundRaft(node, context),
              new LeaderDuties(context, node, driver, clearance));
      try {
        node.start(driver);
      } finally {
        running = parts;
        driver.onStarted(node);
      }
    }
  }

  private Position lastPosition() {
    Running parts = running;
    return parts == null ? context.store().last() : parts.node.lastPosition();
  }

  /** Whether it holds all that its group had committed when it started. */
  boolean isWhole() {
    // The meta group has nothing to lose, because every node holds the map.
    return readmission.serving()
        && (!context.isClosed() || context.group() == Groups.META)
        && !context.stopped();
  }

  /** Whether it has followed the present leader, who so holds all that it has seen committed. */
  boolean followsThePresentLeader() {
    return readmission.serving()
        && context.services().reports().leader(context.group()).stream()
            .filter(leader -> !leader.getStatus().getNode().equals(context.self()))
            .anyMatch(
                leader ->
                    leader.getMayHaveLostData() == context.isClosed()
                        && leader.getStatus().getTerm() == context.store().last().getTerm());
  }

  /** Blocks. */
  void prepareToBeSetAside() {
    CompletableFuture.runAsync(
            () -> context.attempt(closing::noteWhatMayBeGivenBack), context.lane())
        .join();
  }

  /** Blocks until it has applied what its group has committed, and while it is copied. */
  void backUp(Path destination) throws IOException {
    if (context.group() != Groups.META) {
      awaitCurrent();
    }
    try {
      context.store().backUp(destination, appliedIndex, context.snapshotCheck());
    } catch (DamageException e) {
      snapshotServer.verify(context.store().snapshotIndex()); // It may be the original's.
      throw e;
    }
  }

  private void awaitCurrent() {
    long deadlineNanos = System.nanoTime() + BACKUP_PATIENCE.toNanos();
    long wanted = context.store().last().getIndex();
    boolean led = false;
    while (!led || !readmission.serving() || appliedIndex < wanted) {
      if (context.stopped() || System.nanoTime() - deadlineNanos >= 0) {
        throw context.refusal(
            (led ? "has not caught up" : "knows of no leader")
                + ", so a backup of it might lack saved messages");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      var leader = context.services().reports().leader(context.group());
      if (!led && leader.isPresent()) {
        led = true;
        wanted = Math.max(wanted, leader.get().getStatus().getAppliedPosition());
      }
    }
  }

  boolean leads() {
    return driver.leaderTerm() != 0 && !context.stopped();
  }

  private boolean leadsRaft() {
    return leads() || (driver.isMuted() && !context.stopped());
  }

  long syncingNanos(long nowNanos) {
    return logAdapter.syncingNanos(nowNanos);
  }

  /** Never blocks. */
  ReplicaReport report() {
    Running parts = running;
    long leaderTerm = driver.leaderTerm();
    ReplicaStatus.State state =
        context.stopped()
            ? ReplicaStatus.State.DOWN
            : leaderTerm != 0
                ? ReplicaStatus.State.LEADER
                : readmission.serving()
                        && !(parts != null && parts.node.isBehind())
                        && !mayYetBeSetAside()
                    ? ReplicaStatus.State.FOLLOWER
                    : readmission.confirmed()
                        ? ReplicaStatus.State.CATCHING_UP
                        : ReplicaStatus.State.UNCONFIRMED;
    ReplicaReport.Builder report = ReplicaReport.newBuilder();
    long nowNanos = System.nanoTime();
    forDisk.onTick(syncingNanos(nowNanos), nowNanos); // Here, since a hung disk can stop the lane.
    context.load().bytesASecond().ifPresent(report::setBytesASecond);
    return report
        .setStatus(
            ReplicaStatus.newBuilder()
                .setNode(context.self())
                .setState(state)
                .setCheckedMs(context.store().scrub().progress().getFinishedMs())
                .setTerm(leaderTerm != 0 ? leaderTerm : context.term())
                .setLastPosition(context.store().last().getIndex())
                // The others take a leader's for how far receipts have gone.
                .setAppliedPosition(leaderTerm != 0 ? gate.shownOf(appliedIndex) : appliedIndex))
        .setMayHaveLostData(mayHaveLostData())
        .setWaitsFor(readmission.awaited())
        .setUnreached(context.witnesses().unreached())
        .setUnwitnessed(context.witnesses().areOutOfReach())
        .setDisputed(readmission.isDisputed())
        .setHoldsOutput(forWitnesses.any())
        .setSyncsSlowly(forDisk.any())
        .setCopyMib(copyMib)
        .setRecentBytesASecond(context.load().fadingBytesASecond())
        .addAllShunned(context.shunned())
        .setArrival(parts == null ? Arrival.getDefaultInstance() : parts.duties.arrival())
        .build();
  }

  /** Only an entry of the leader's term shows that the two hold one history. */
  private boolean mayYetBeSetAside() {
    long own = context.store().last().getTerm();
    return context.services().reports().leader(context.group()).stream()
        .map(leader -> leader.getStatus().getTerm())
        .anyMatch(
            term ->
                context.mayHaveRivals() ? term > own : Terms.OF_A_SHARD.mayHaveLeapt(own, term));
  }

  /** Gives whether a handover began. */
  CompletableFuture<Boolean> handOver() {
    return CompletableFuture.supplyAsync(
        () -> {
          Running parts = running;
          return parts != null && leadsRaft() && parts.duties.handOver();
        },
        context.lane());
  }

  /** Blocks until nothing more touches the folder. */
  void close() throws IOException {
    context.markClosed();
    CompletableFuture.runAsync(() -> {}, context.lane()).join(); // JRaft may be starting there.
    Running parts = running;
    if (parts != null) {
      Thread stopper =
          Thread.ofPlatform().daemon().name("replica-stop").start(() -> stop(parts.node));
      Uninterruptibles.joinUninterruptibly(stopper, STOP_TIMEOUT);
      parts.inbound.refuseUnanswered();
      if (stopper.isAlive()) {
        throw new IOException(context + " did not stop within " + STOP_TIMEOUT.toSeconds() + " s");
      }
    }
    logAdapter.shutdown();
    machine.close();
    context.store().close();
  }

  private static void stop(RaftNode node) {
    try {
      node.shutdown();
      node.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
