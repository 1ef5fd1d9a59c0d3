package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.Positions;

/**
 * A JRaft node on our storage and links, which elects by the links' verdict and not by its timer.
 *
 * <p>While the link to its leader is up a follower is patient, so load and pauses cause no
 * election. Once that link is down or suspected it shortens its timeout. The pre-vote still
 * applies, so a leader is only replaced when a majority have lost it.
 */
final class RaftNode extends NodeImpl {
  /** In force at start-up, when JRaft derives its vote timeout and heartbeat interval from it. */
  private static final int VOTE_TIMEOUT_MILLIS = 1_000;

  private static final int HEARTBEATS_A_VOTE_TIMEOUT = 4;
  private static final int PATIENT_MILLIS = 3_000;
  private static final int HURRIED_MILLIS = 5;
  private static final int JITTER_MILLIS = 10;

  /** Followers take turns to campaign, so that they seldom split the vote. */
  private static final int TURN_MILLIS = 100;

  /** Without a majority nothing is gained by asking often. */
  private static final long HURRY_FOR_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int UNHURRIED_MILLIS = 300;
  private static final long AWAIT_WINNER_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int REQUEST_BYTES = 64 << 10;

  /** More than a busy shard proposes during a round trip between sites. */
  private static final int REQUESTS_IN_FLIGHT = 16;

  private static final int SYNC_BYTES = 2 << 20;
  private static final int UNAPPLIED_BYTES = 128 << 20;
  private static final int QUEUE_SLOTS = 4_096;

  /** How far behind a newcomer may be as it becomes a voter. One entry can be megabytes. */
  private static final int CATCH_UP_ENTRIES = 16;

  /** JRaft's registry of groups spans the process, which may hold several clusters. */
  private static final AtomicLong instances = new AtomicLong();

  private final ReplicaContext context;
  private final Readmission readmission;
  private final LogAdapter log;
  private final Lodging lodging;
  private final AtomicReference<Position> lastSent = new AtomicReference<>(Positions.START);
  private final AtomicLong commitShown = new AtomicLong();
  private final Lag applying = new Lag(Duration.ofSeconds(1));
  private final Lag committing = new Lag(Duration.ofMillis(80));
  private final UnappliedLog unapplied = new UnappliedLog(this);
  private volatile long leadersCommit;
  private volatile boolean behind;
  private volatile boolean stalled;
  private long commitAtLastTick;
  private int timeoutMillis = VOTE_TIMEOUT_MILLIS;
  private long ledAtNanos = System.nanoTime();
  private long awaitWinnerUntilNanos = System.nanoTime();
  private String lastLeader = "";

  RaftNode(ReplicaContext context, Readmission readmission, LogAdapter log, Lodging lodging) {
    super(
        Groups.name(context.group()) + "-" + instances.incrementAndGet(),
        PeerIds.of(context.self()));
    this.context = context;
    this.readmission = readmission;
    this.log = log;
    this.lodging = lodging;
  }

  void start(MachineDriver driver) throws IOException {
    NodeManager.getInstance().addAddress(getServerId().getEndpoint());
    ThreadPoolsFactory.registerThreadPool(getGroupId(), new RaftTaskRouter(context.services()));
    if (!init(options(driver))) {
      throw new IOException(context + " could not start");
    }
    // Set only now, because JRaft also polls its pending reads at the interval that it starts with.
    getRaftOptions().setMaxElectionDelayMs(JITTER_MILLIS);
    adoptMapsVoters();
    paceElections(System.nanoTime());
  }

  /**
   * A log from a backup may name voters that have since left, and without which it could never be
   * elected. The map's voters are known to have been committed later.
   */
  void adoptMapsVoters() {
    if (!readmission.serving() || !context.mayHaveRivals() || getLeaderId() != null) {
      return;
    }
    List<LogRecord> configurations = context.store().configurationsAfter(0);
    if (!configurations.isEmpty() && isOutdated(configurations.getLast())) {
      var _ = resetPeers(PeerIds.configuration(context.placement().getVotersList()));
    }
  }

  /** The map lists every node of a current configuration before any leader may add it. */
  boolean isOutdated(LogRecord configuration) {
    Placement placement = context.placement();
    return configuration.index() < placement.getVotersIndex()
        && !Groups.hosts(placement).containsAll(configuration.voters().getNodesList());
  }

  ReplicaContext context() {
    return context;
  }

  Readmission readmission() {
    return readmission;
  }

  Lodging lodging() {
    return lodging;
  }

  /** Steps down if that term is later. JRaft has no call for it, so it is asked for a vote. */
  void takeTerm(long term) {
    String self = getServerId().toString();
    var _ =
        handleRequestVoteRequest(
            RequestVoteRequest.newBuilder()
                .setGroupId(getGroupId())
                .setServerId(self)
                .setPeerId(self)
                .setTerm(term)
                .setLastLogTerm(0)
                .setLastLogIndex(0)
                .setPreVote(false)
                .build());
  }

  Lock lock() {
    return writeLock;
  }

  /** Notes an entry that this replica sent as leader, and that may commit before its own sync. */
  void onSent(Position position) {
    lastSent.accumulateAndGet(position, Positions::max);
  }

  /** Notes that the machine or another replica has been told that this index is committed. */
  void onCommitShown(long index) {
    commitShown.accumulateAndGet(index, Math::max);
  }

  /**
   * How far anybody may rely on this stopped replica's log. Nobody but a term's leader can count
   * its copy of that term's entries, so the leader owes only those that it called committed.
   */
  Position promised() {
    Position sent = Objects.requireNonNull(lastSent.get());
    List<LogRecord> configurations = context.store().configurationsAfter(0);
    if (sent.getTerm() != context.term()
        || configurations.isEmpty()
        || configurations.getLast().term() != sent.getTerm()) {
      return Positions.max(context.store().last(), sent);
    }
    return Positions.of(
        sent.getTerm(), Math.max(commitShown.get(), configurations.getLast().index()));
  }

  /** The end of the log, counting entries that others may have acknowledged to this replica. */
  Position lastPosition() {
    readLock.lock();
    try {
      Position sent = Objects.requireNonNull(lastSent.get());
      boolean stillHeld = !getNodeState().isActive() || getLastLogIndex() >= sent.getIndex();
      return Positions.max(context.store().last(), stillHeld ? sent : Positions.START);
    } finally {
      readLock.unlock();
    }
  }

  void onLeadersWord(long term, long commit) {
    log.onFollowing(term);
    leadersCommit = commit;
  }

  UnappliedLog unapplied() {
    return unapplied;
  }

  /** The machine has been given the entries up to that one. */
  void measureLag(long offered, long nowNanos) {
    applying.onTick(isLeader(false) || getLeaderId() == null ? 0 : leadersCommit, nowNanos);
    committing.onTick(context.store().last().getIndex(), nowNanos);
    long commit = commitShown.get();
    stalled = commit == commitAtLastTick && committing.trails(commit);
    commitAtLastTick = commit;
    long applied = getLastAppliedLogIndex();
    boolean trails = applying.trails(applied);
    unapplied.onTick(trails, Math.max(offered, applied), nowNanos);
    behind = trails || (getLeaderId() == null && applied < unapplied.leftOnDisk());
  }

  /** Whether this follower has yet to apply what its leader had committed a second ago. */
  boolean isBehind() {
    return behind;
  }

  /**
   * Whether entries wait and none has committed for a tick. Commits that are only slow do not
   * count.
   */
  boolean isStalled() {
    return stalled;
  }

  void paceElections(long nowNanos) {
    writeLock.lock();
    try {
      PeerId leader = getLeaderId();
      if (leader != null) {
        lastLeader = leader.getIp();
      }
      boolean led = leader == null ? nowNanos - awaitWinnerUntilNanos < 0 : isInPlace(lastLeader);
      if (led || getNodeState() != State.STATE_FOLLOWER) {
        ledAtNanos = nowNanos;
        setTimeout(PATIENT_MILLIS);
      } else {
        setTimeout(
            (nowNanos - ledAtNanos < HURRY_FOR_NANOS ? HURRIED_MILLIS : UNHURRIED_MILLIS)
                + turn() * turnMillis());
      }
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Ends any hurry, because a leader has been heard or a real election must be given time. It
   * cannot wait for a tick: a hurried follower forgets its leader between two heartbeats.
   */
  void calmDown() {
    writeLock.lock();
    try {
      setTimeout(PATIENT_MILLIS);
    } finally {
      writeLock.unlock();
    }
  }

  /** The candidate has probably won, and to campaign before it is heard would depose it. */
  void onVoteGranted() {
    writeLock.lock();
    try {
      awaitWinnerUntilNanos = System.nanoTime() + AWAIT_WINNER_NANOS;
      calmDown();
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Whether this follower has lost its leader too, and would vote for a rival. JRaft would say no
   * until its own turn came. If the rival's log is too short to win, that turn comes now.
   */
  boolean yieldsTo(Position rival) {
    writeLock.lock();
    try {
      paceElections(System.nanoTime());
      if (timeoutMillis == PATIENT_MILLIS) {
        return false;
      }
      boolean canWin = Positions.reaches(rival, context.store().last());
      if (!canWin) {
        setTimeout(HURRIED_MILLIS);
      }
      return canWin;
    } finally {
      writeLock.unlock();
    }
  }

  /** A leader that has restarted, failed or been deposed is as gone as one with no link. */
  private boolean isInPlace(String leader) {
    ReplicaStatus status = context.services().reports().of(leader, context.group()).getStatus();
    return status.getState() != ReplicaStatus.State.DOWN
        && status.getState() != ReplicaStatus.State.UNCONFIRMED
        && status.getTerm() <= context.term()
        && !context.services().links().isSuspected(leader);
  }

  /** A campaign takes two round trips. */
  private int turnMillis() {
    long farthestMillis = TimeUnit.NANOSECONDS.toMillis(context.services().links().farthestNanos());
    return TURN_MILLIS + 2 * (int) farthestMillis;
  }

  private int turn() {
    Placement placement = context.placement();
    List<String> rivals =
        Groups.hosts(placement).stream()
            .filter(node -> !node.equals(lastLeader) || node.equals(context.self()))
            .toList();
    List<String> order =
        HandoverRule.forElection(
            rivals, context.group(), placement.getLeader(), context.services().reports());
    // One that is behind would be slow to serve, so it campaigns last.
    return (behind ? order.size() : 0) + Math.max(0, order.indexOf(context.self()));
  }

  private void setTimeout(int millis) {
    if (millis != timeoutMillis) {
      timeoutMillis = millis;
      resetElectionTimeoutMs(millis);
    }
  }

  private NodeOptions options(MachineDriver driver) {
    NodeOptions options = new Options();
    options.setFsm(driver);
    options.setServiceFactory(new Storage());
    options.setSnapshotUri("unused, but JRaft takes no snapshots without one");
    options.setSnapshotIntervalSecs(0);
    options.setInitialConf(PeerIds.configuration(context.placement().getVotersList()));
    options.setCatchupMargin(CATCH_UP_ENTRIES);
    options.setElectionTimeoutMs(VOTE_TIMEOUT_MILLIS);
    options.setSharedTimerPool(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    RaftOptions raft = options.getRaftOptions();
    raft.setElectionHeartbeatFactor(HEARTBEATS_A_VOTE_TIMEOUT);

    raft.setMaxBodySize(REQUEST_BYTES);
    raft.setMaxReplicatorInflightMsgs(REQUESTS_IN_FLIGHT);
    raft.setMaxAppendBufferSize(SYNC_BYTES);
    raft.setMaxLogsInMemoryBytes(UNAPPLIED_BYTES);
    raft.setDisruptorBufferSize(QUEUE_SLOTS);
    return options;
  }

  /** Leads {@link OutboundRaft}, which JRaft creates, back to its node. */
  final class Options extends NodeOptions {
    RaftNode node() {
      return RaftNode.this;
    }
  }

  private final class Storage implements JRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return log;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
      return new SnapshotAdapter(context);
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return new VoteAdapter(context);
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
      return LogEntryV2CodecFactory.getInstance();
    }
  }
}
