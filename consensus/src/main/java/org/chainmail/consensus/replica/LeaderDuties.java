package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.Arrival;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.Voters;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.PanelEntry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a leader does besides replicating: it moves replicas, and gives way to a better leader. */
final class LeaderDuties {

  private static final Logger log = LoggerFactory.getLogger(LeaderDuties.class);

  private final ReplicaContext context;
  private final RaftNode node;
  private final MachineDriver driver;
  private final Clearance clearance;
  private final NodeReports reports;
  private final Restlessness restlessness = new Restlessness();
  private final long startedNanos = System.nanoTime();
  private @Nullable HandoverRule handover;
  private volatile boolean changingVoters;
  private volatile boolean changingPanel;
  private volatile Arrival arrival = Arrival.getDefaultInstance();

  LeaderDuties(ReplicaContext context, RaftNode node, MachineDriver driver, Clearance clearance) {
    this.clearance = clearance;
    this.driver = driver;
    this.context = context;
    this.node = node;
    this.reports = context.services().reports();
  }

  boolean isChangingVoters() {
    return changingVoters;
  }

  Arrival arrival() {
    return arrival;
  }

  void tick(boolean leads, boolean muted, long nowNanos) {
    restlessness.onTick(context.term(), nowNanos);
    if (!leads) {
      arrival = Arrival.getDefaultInstance();
      handover = null;
      yieldIfBehind();
      return;
    }
    Placement placement = context.placement();
    Optional<String> successor =
        handover(nowNanos)
            .review(
                placement,
                context.store().last().getIndex(),
                context.load().recentBytesASecond(),
                nowNanos);
    if (changingVoters) {
      return;
    }
    boolean handsOver = successor.isPresent() && handOverTo(successor.get());
    if (!handsOver && !muted && !changingPanel) {
      long term = driver.leaderTerm();
      nextPanel()
          .ifPresentOrElse(panel -> propose(panel, term), () -> moveTowards(placement, term));
    }
  }

  /**
   * The longest log wins an election, however much of it is still to be applied. JRaft hands over
   * only after that, so the winner steps down once a quicker replica has its log.
   */
  private void yieldIfBehind() {
    long due = node.unapplied().leftOnDisk();
    if (node.getLastAppliedLogIndex() >= due || !node.isLeader(false)) {
      return;
    }
    for (String other : context.placement().getVotersList()) {
      ReplicaStatus status = reports.of(other, context.group()).getStatus();
      if (status.getState() == ReplicaStatus.State.FOLLOWER
          && status.getTerm() == context.term()
          && status.getAppliedPosition() >= due
          && status.getLastPosition() >= node.getLastLogIndex()) {
        log.info("{} has much to apply, so it leaves the lead to {}", context, other);
        node.takeTerm(context.term() + 1);
        return;
      }
    }
  }

  /** As with voters, a change takes two entries, and between them both panels must agree. */
  private Optional<Panel> nextPanel() {
    Panel panel = context.witnesses().panel();
    List<String> members = panel.getMembersList();
    if (panel.getFormerCount() > 0) {
      return Optional.of(Panel.newBuilder().addAllMembers(members).build())
          .filter(_ -> clearance.receiptedThrough() >= panel.getIndex());
    }
    List<String> wanted = context.witnesses().wantedMembers();
    return wanted.equals(members) || context.isClosed()
        ? Optional.empty()
        : Optional.of(Panel.newBuilder().addAllMembers(wanted).addAllFormer(members).build());
  }

  private void propose(Panel panel, long term) {
    if (panel.getFormerCount() == 0) {
      log.info("{} lodges its commits with {}", context, panel.getMembersList());
    }
    changingPanel = true;
    node.apply(new Task(PanelEntry.encode(panel), _ -> changingPanel = false, term));
  }

  /** Starts a handover before this node stops, and says whether anybody could take over. */
  boolean handOver() {
    return handover(System.nanoTime())
        .heir(context.placement())
        .filter(this::handOverTo)
        .isPresent();
  }

  private boolean handOverTo(String successor) {
    return node.transferLeadershipTo(PeerIds.of(successor)).isOk();
  }

  private HandoverRule handover(long nowNanos) {
    if (handover == null) {
      handover =
          new HandoverRule(
              context.self(),
              context.group(),
              reports,
              () -> Groups.gateways(context.services().map().get()),
              restlessness,
              startedNanos,
              nowNanos);
    }
    return handover;
  }

  private void moveTowards(Placement placement, long term) {
    List<LogRecord> configurations = context.store().configurationsAfter(0);
    if (configurations.isEmpty() || context.store().last().getTerm() != context.term()) {
      return;
    }
    LogRecord latest = configurations.getLast();
    Voters voters = latest.voters();
    List<String> wanted = Groups.wanted(placement);
    if (voters.getOldNodesCount() > 0
        || latest.index() > node.getLastAppliedLogIndex()
        || !PeerIds.configuration(voters.getNodesList())
            .getPeerSet()
            .equals(node.getCurrentConf().getPeerSet())) {
      return; // A change is under way, or has not reached this disk.
    }
    Arrival.Builder arrived =
        Arrival.newBuilder().setPlacementVersion(placement.getVersion()).setIndex(latest.index());
    if (Set.copyOf(voters.getNodesList()).equals(Set.copyOf(wanted))) {
      if (newcomersHold(latest.index(), placement) || hasLostLeaver(placement, voters)) {
        arrival = arrived.build();
      }
    } else if (isCalledOff(placement)
        && hasLostLeaver(placement, voters)
        && !node.isOutdated(latest)) {
      arrival = arrived.addAllVoters(voters.getNodesList()).build();
    } else if ((Groups.isMoving(placement) || node.isOutdated(latest))
        && mayAdmit(wanted, voters)) {
      log.info("{} is changing its voters from {} to {}", context, voters.getNodesList(), wanted);
      changingVoters = true;
      // Release 0.5.0 counts only the word of a host that its disk knows, so one lodges this.
      node.apply(
          new Task(
              ByteBuffer.allocate(0),
              applied -> changeVotersOnceLodged(applied, placement, term),
              term));
    }
  }

  private void changeVotersOnceLodged(Status applied, Placement placement, long term) {
    var _ =
        driver
            .witnessed()
            .thenAccept(
                kept ->
                    context.inLane(() -> changeVoters(kept && applied.isOk(), placement, term)));
  }

  private void changeVoters(boolean lodged, Placement placement, long term) {
    if (!lodged
        || term != context.term()
        || placement.getVersion() != context.placement().getVersion()) {
      changingVoters = false;
      return;
    }
    node.changePeers(
        PeerIds.configuration(Groups.wanted(placement)),
        outcome -> {
          log.info("{} ended its change of voters: {}", context, outcome);
          changingVoters = false;
        });
  }

  private static boolean isCalledOff(Placement placement) {
    return placement.getTargetList().equals(placement.getVotersList());
  }

  /** A voter that the log has dropped is down, so the move can only go forward. */
  private boolean hasLostLeaver(Placement placement, Voters voters) {
    return placement.getVotersList().stream()
        .anyMatch(other -> !voters.getNodesList().contains(other) && !reports.isUp(other));
  }

  /** The old replica is deleted on arrival, and the others can commit a change by themselves. */
  private boolean newcomersHold(long index, Placement placement) {
    return Groups.wanted(placement).stream()
        .filter(other -> !placement.getVotersList().contains(other))
        .allMatch(
            other ->
                reports.serves(other, context.group())
                    && reports.of(other, context.group()).getStatus().getAppliedPosition()
                        >= index);
  }

  /**
   * Each newcomer must be ready for entries. A leader that is to go first hands over, if it can.
   */
  private boolean mayAdmit(List<String> wanted, Voters voters) {
    return (wanted.contains(context.self())
            || voters.getNodesList().stream().noneMatch(wanted::contains))
        && wanted.stream()
            .filter(other -> !voters.getNodesList().contains(other))
            .allMatch(
                other ->
                    reports.serves(other, context.group())
                        || reports.state(other, context.group())
                            == ReplicaStatus.State.CATCHING_UP);
  }
}
