package org.chainmail.consensus.replica;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.Pledge;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.Probe;
import org.chainmail.consensus.peer.ProbeReply;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.peer.RivalTail;
import org.chainmail.consensus.peer.Voters;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.replica.ReturnRule.Answers;
import org.chainmail.consensus.replica.ReturnRule.Floor;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.Positions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a starting replica from unconfirmed, through catching up, to serving, by {@link
 * ReturnRule}. Any thread may read it, and the replica's lane changes it.
 */
final class Readmission {
  /** Stands for a vote that may have been cast and forgotten. No node can have this name. */
  private static final String VOTE_SPENT = "Spent";

  private static final long REPROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long a follower that has found the shard rolled back gives its leader to find so too. */
  private static final long AWAIT_LEADER_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** So that the operator's word covers no server that is started much later. */
  private static final long VOUCHED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger log = LoggerFactory.getLogger(Readmission.class);

  /** What a node that has been given up for lost would say, if it were started empty. */
  private static final ProbeReply EMPTY_DISK =
      ProbeReply.newBuilder().setOwed(Positions.UNKNOWN).build();

  /** What a replica that starts again in this process must assume. */
  record Legacy(Floor floor, List<String> shunned) {}

  /** What was so when a round of probes began. */
  private record Round(
      long run,
      Placement placement,
      Probe probe,
      Panel panel,
      Optional<Map<String, Position>> committed,
      List<Position> witnessedSoFar) {}

  private final ReplicaContext context;
  private final Closing closing;
  private final Clearance clearance;
  private final Pledges pledges;
  private final StandIn standIn;
  private final TermBound termBound;
  private final Map<String, Position> heard = new HashMap<>();
  private final Supplier<Position> lastPosition;
  private volatile Position floor = Positions.UNKNOWN;
  private volatile boolean serving;
  private volatile boolean awaitsWitnesses;
  private volatile boolean behindRecord;
  private volatile boolean disputed;
  private OptionalLong couldCloseAtNanos = OptionalLong.empty();
  private volatile Panel panel;
  private boolean probing;
  private long vouchedUntilNanos = System.nanoTime();
  private long nextProbeNanos = System.nanoTime();

  Readmission(
      ReplicaContext context,
      Closing closing,
      Clearance clearance,
      Supplier<Position> lastPosition) {
    this.context = context;
    this.closing = closing;
    this.clearance = clearance;
    this.lastPosition = lastPosition;
    this.pledges = new Pledges(context);
    this.standIn = new StandIn(context);
    this.termBound = new TermBound(context);
    this.panel = openPanel();
  }

  boolean confirmed() {
    return !floor.equals(Positions.UNKNOWN);
  }

  boolean serving() {
    return serving;
  }

  /** No true leader lacks an entry that the witnesses know to be committed. */
  boolean mayLead() {
    return serving && !behindRecord;
  }

  boolean mayCampaignFor(long term) {
    return mayLead() && termBound.allowsACampaignFor(term);
  }

  boolean isBehindRecord() {
    return behindRecord;
  }

  /** Who outside the cluster must answer before this replica takes part, or nothing. */
  String awaited() {
    return awaitsWitnesses && !serving ? context.services().outside().awaited(panel) : "";
  }

  /** See {@link Lineage#isDisputed}. */
  boolean isDisputed() {
    return disputed && !serving;
  }

  boolean mayVoteFor(Position candidate) {
    return serving || Positions.reaches(candidate, floor);
  }

  /** Given how far anybody may rely on this stopped replica's own log. Empty if unconfirmed. */
  Optional<Legacy> legacy(Position own) {
    Floor owed = new Floor(context.term(), promised(own), context.isClosed());
    return confirmed() ? Optional.of(new Legacy(owed, context.shunned())) : Optional.empty();
  }

  private Position promised(Position own) {
    return serving ? own : Positions.max(own, floor);
  }

  /** Needs no probes, because the process remembers what its disk has lost. */
  void inherit(Legacy legacy) throws IOException {
    if (legacy.floor.lost()) {
      closing.close();
    }
    pledges.onConfirmed(Map.of(), legacy.shunned);
    adopt(legacy.floor);
  }

  /** Empty if this replica's log must not count. */
  Optional<ProbeReply> answer(String prober, Probe probe) throws IOException {
    if (closing.onProbe(probe)) {
      return Optional.of(describeTo(prober));
    }
    if (confirmed()) {
      throw HistoryChanged.unconfirmed("the shard was closed without it");
    }
    return Optional.empty();
  }

  private ProbeReply describeTo(String prober) throws IOException {
    Position last = lastPosition.get();
    ReplicaState state =
        context.store().state(); // Read second, so its term is not below the log's.
    ProbeReply.Builder reply =
        closing
            .describe(pledges.describeTo(prober))
            .setTerm(state.getTerm())
            .setLast(last)
            .setPanel(openPanel())
            .setHeardTail(context.witnesses().keepers().heardTail())
            .setWelcomesAStandIn(standIn.isWelcome())
            .setServing(serving);
    boolean leads =
        context.services().reports().state(context.self(), context.group())
            == ReplicaStatus.State.LEADER;
    if (!leads || clearance.refutes(last)) {
      reply.setReceiptedThrough(clearance.lastReceipt(lastHeardOf()));
    }
    for (LogRecord configuration :
        context.store().configurationsAfter(context.placement().getVotersIndex())) {
      Voters voters = configuration.voters();
      reply.addAllRecentVoters(voters.getNodesList()).addAllRecentVoters(voters.getOldNodesList());
    }
    return (state.getRefilling() ? reply.setOwed(floor) : reply).build();
  }

  private long lastHeardOf() {
    return heard.values().stream().mapToLong(Position::getIndex).max().orElse(0);
  }

  private Panel openPanel() {
    return context.isClosed() ? Panel.getDefaultInstance() : context.witnesses().panelInLog();
  }

  /** An operator has given her word that no running server has gone back in time. */
  void onVouched(long nowNanos) {
    vouchedUntilNanos = nowNanos + VOUCHED_NANOS;
  }

  void hold(String maker, Pledge pledge, Placement placement) throws IOException {
    pledges.hold(maker, pledge, placement);
  }

  /** Probes again while below the floor, which may be an entry that will never commit. */
  void tick(long nowNanos, ReplicaContext.Task afterRound) throws IOException {
    checkCaughtUp();
    hearLeader();
    behindRecord =
        serving && isOpenShardsVoter(context.placement()) && clearance.refutes(lastPosition.get());
    couldCloseAtNanos = behindRecord ? couldCloseAtNanos : OptionalLong.empty();
    if (context.services().reports().leader(context.group()).isPresent()) {
      clearance.onReceiptsResumed();
    } else if (serving && (behindRecord || context.witnesses().areOutOfReach())) {
      clearance.onReceiptsEnded(lastHeardOf());
    }
    if (!mayLead() && !probing && (!confirmed() || nowNanos - nextProbeNanos >= 0)) {
      nextProbeNanos = nowNanos + REPROBE_NANOS;
      probe(afterRound);
    }
    if (confirmed()) {
      pledges.tick(nowNanos, () -> promised(lastPosition.get()));
      standIn.tick();
      termBound.tick();
    }
  }

  private void probe(ReplicaContext.Task afterRound) {
    Placement placement = context.placement();
    Probe probe = closing.probe();
    PeerRequest request =
        context.newRequest().setPlacementVersion(placement.getVersion()).setProbe(probe).build();
    // Read before the probes go, so that an honest log has reached it by the time that it answers.
    Round round =
        new Round(
            context.services().links().run(),
            placement,
            probe,
            panel,
            knownToBeCommitted(),
            clearance.words());
    probing = true;
    var _ =
        context
            .services()
            .links()
            .callAll(Groups.hosts(placement), request)
            .thenApply(replies -> Maps.transformValues(replies, PeerReply::getProbe))
            .thenAccept(replies -> context.inLane(() -> endRound(round, replies, afterRound)));
  }

  private void hearLeader() {
    context
        .services()
        .reports()
        .leader(context.group())
        .map(ReplicaReport::getStatus)
        .ifPresent(
            leader ->
                heard.merge(
                    leader.getNode(),
                    Positions.of(leader.getTerm(), leader.getAppliedPosition()),
                    Positions::max));
  }

  /** What each leader told the witnesses, or this replica. Empty until the witnesses answer. */
  private Optional<Map<String, Position>> knownToBeCommitted() {
    return context
        .witnesses()
        .lodged(panel)
        .map(
            lodged -> {
              Map<String, Position> all = new HashMap<>(lodged);
              heard.forEach((node, position) -> all.merge(node, position, Positions::max));
              return all;
            });
  }

  private boolean isOpenShardsVoter(Placement placement) {
    return !context.isClosed()
        && context.group() != Groups.META
        && placement.getVotersList().contains(context.self());
  }

  /**
   * Replicas that all serve and all lack a commit have been resumed from snapshots that hold their
   * memory. One that has restarted gets time to make the comparison itself, but it may be waiting
   * for a leader to catch up from, and there will be none.
   */
  private void closeIfResumedFromSnapshots(
      Round round, Floor found, Map<String, ProbeReply> replies, ReplicaContext.Task afterRound)
      throws IOException {
    if (isOpenShardsVoter(round.placement)
        && !found.lost()
        && clearance.refutes(found.position(), round.witnessedSoFar)
        && !mayRestOnAStalePledge(round.placement, replies)) {
      Map<String, ProbeReply> all = new HashMap<>(replies);
      all.put(context.self(), describeTo(context.self()));
      OptionalLong receipted = whereReceiptsEnded(round.placement, found, all);
      couldCloseAtNanos = OptionalLong.of(couldCloseAtNanos.orElse(System.nanoTime()));
      if ((receipted.isEmpty() || !areVotersServing(round.placement, replies))
          && System.nanoTime() - couldCloseAtNanos.getAsLong() < AWAIT_LEADER_NANOS) {
        return;
      }
      log.error("{} lacks what the witnesses know to have been committed", context);
      receipted.ifPresent(index -> dropAfter(index, all.keySet()));
      closing.close();
      probe(afterRound); // Tells the others.
    }
  }

  /**
   * A silent voter may have all that the others lack, unless none of them has dealt with it. Either
   * the maker or the holder of a pledge may have missed that it was taken back, so both must have
   * it.
   */
  private boolean mayRestOnAStalePledge(Placement placement, Map<String, ProbeReply> replies) {
    Set<String> counted = withAbandoned(placement, replies).keySet();
    Set<String> shunnedByAll = new HashSet<>(context.shunned());
    replies.forEach(
        (node, reply) -> {
          if (placement.getVotersList().contains(node)) {
            shunnedByAll.retainAll(reply.getPledgingList());
            if (!reply.getServing()) {
              shunnedByAll.retainAll(pledges.heldFor(node));
            }
          }
        });
    return placement.getVotersList().stream()
        .filter(voter -> !voter.equals(context.self()) && !counted.contains(voter))
        .anyMatch(silent -> !shunnedByAll.contains(silent));
  }

  private static boolean areVotersServing(Placement placement, Map<String, ProbeReply> replies) {
    return Maps.filterKeys(replies, placement.getVotersList()::contains).values().stream()
        .allMatch(ProbeReply::getServing);
  }

  /**
   * Empty if a replica that is silent, or cannot say how far receipts went, may have given more.
   */
  private OptionalLong whereReceiptsEnded(
      Placement placement, Floor found, Map<String, ProbeReply> all) throws IOException {
    long receipted =
        all.values().stream().mapToLong(ProbeReply::getReceiptedThrough).max().orElseThrow();
    Collection<String> givers =
        clearance.leadersFrom(receipted, found.position()).orElse(placement.getVotersList());
    boolean mayBeCopies = isLastTermOnlyOnSurvivors(placement, found.position(), all);
    return all.values().stream().allMatch(ProbeReply::hasReceiptedThrough)
            && givers.stream()
                .map(node -> all.getOrDefault(node, EMPTY_DISK))
                .allMatch(
                    it -> knowsItsReceipts(it, receipted) && (it.getServing() || !mayBeCopies))
        ? OptionalLong.of(receipted)
        : OptionalLong.empty();
  }

  /**
   * A term takes a majority, so those that have restarted may be copies from before it, though the
   * survivors have heard of no receipt in it. A node that a move has only invited has no vote.
   */
  static boolean isLastTermOnlyOnSurvivors(
      Placement placement, Position best, Map<String, ProbeReply> all) {
    Map<String, ProbeReply> holders = Maps.filterValues(all, it -> it.getTerm() >= best.getTerm());
    long voters = placement.getVotersList().stream().filter(holders::containsKey).count();
    return voters < Groups.majority(placement.getVotersCount())
        && holders.values().stream().anyMatch(ProbeReply::getServing);
  }

  /** A disk that lacks a receipted entry may be an old copy, whose note is of an earlier outage. */
  private static boolean knowsItsReceipts(ProbeReply giver, long receipted) {
    return giver.getReceiptedThrough() > 0
        && (giver.getServing() || giver.getLast().getIndex() >= receipted);
  }

  private void dropAfter(long index, Set<String> holders) {
    closing.onRivalTail(RivalTail.newBuilder().setAfter(index).addAllHolders(holders).build());
  }

  private void endRound(
      Round round, Map<String, ProbeReply> replies, ReplicaContext.Task afterRound)
      throws IOException {
    Placement placement = round.placement;
    Optional<Map<String, Position>> committed = round.committed;
    probing = false;
    awaitsWitnesses = false;
    replies.values().forEach(reply -> closing.onRivalTail(reply.getRivalTail()));
    context.witnesses().keepers().onProbed(replies.values());
    ProbeReply own = describeTo(context.self());
    Answers answers = new Answers(context.self(), placement, own, replies);
    panel = answers.panel();
    if (!panel.equals(round.panel)) {
      nextProbeNanos = System.nanoTime(); // The witnesses were read for another log than these.
      return;
    }
    Optional<Floor> vouched =
        System.nanoTime() - vouchedUntilNanos < 0 && !serving
            ? ReturnRule.floorIfNoneWentBack(answers).filter(it -> !isRefuted(it, round))
            : Optional.empty();
    if (vouched.isPresent()) {
      committed = Optional.of(committed.orElse(Map.of()));
    }
    Optional<Floor> unaided = ReturnRule.floor(answers).or(() -> vouched);
    Map<String, ProbeReply> counted =
        unaided.isPresent() ? replies : withAbandoned(placement, replies);
    Floor found =
        unaided
            .or(() -> ReturnRule.floor(new Answers(context.self(), placement, own, counted)))
            .orElse(null);
    if (found == null && !serving) {
      found = floorByStandIn(answers, round).orElse(null);
    }
    if (found != null && serving) {
      closeIfResumedFromSnapshots(round, found, replies, afterRound);
    }
    if (found == null || serving) {
      disputed = false;
      return;
    }
    // Terms of two lineages cannot be compared, so no floor may be taken from them meanwhile.
    disputed = !context.mayHaveRivals() && Lineage.isDisputed(answers.all());
    if (disputed) {
      return;
    }
    if (isBeingCreated(found, replies)) {
      // Two draws would leave one log with the terms of two lineages.
      if (!isFirstVoterAmong(placement, replies)) {
        return;
      }
      // Stored at once, so that the others can go on if this replica alone awaits a witness.
      long first = Lineage.firstTerm();
      context.store().update(state -> state.setTerm(first));
      found = new Floor(first, found.position(), false);
    }
    // Only the witnesses know how much of this log the shard had committed before it closed.
    boolean mayCut = found.lost() && own.getLast().getIndex() > 0;
    boolean unvouched = !found.lost() && !confirmed() && !isAnyWitnessed(placement, replies);
    awaitsWitnesses = (mayCut || unvouched) && isOpenShardsVoter(placement) && committed.isEmpty();
    if (awaitsWitnesses || !closing.mayJoin(replies.values())) {
      return;
    }
    boolean lost = found.lost();
    // If a majority have restarted from old copies, no replica need hold what was last committed,
    // so only a record outside can expose them. That holds for a lower floor as for the first.
    if (!context.isClosed()
        && context.group() != Groups.META
        && !Positions.reaches(found.position(), floor)
        && hasMajorityRestarted(placement, counted)) {
      awaitsWitnesses = committed.isEmpty();
      if (awaitsWitnesses) {
        return;
      }
      if (vouched.isEmpty()) {
        context.witnesses().keepers().noteTailBeyond(found.position());
      }
      if (!lost && isExposed(found.position(), round)) {
        if (mayRestOnAStalePledge(placement, replies)) {
          return;
        }
        lost = true;
        Map<String, ProbeReply> all = new HashMap<>(counted);
        all.put(context.self(), own);
        whereReceiptsEnded(placement, found, all)
            .ifPresent(index -> dropAfter(index, all.keySet()));
      }
    }
    if (lost && !round.probe.getMayHaveLostData()) {
      // The next round tells the others, before this replica helps any of them lead.
      closing.close();
      return;
    }
    if (!confirmed()) {
      if (!context.services().links().relyOn(round.run)) {
        return;
      }
      if (placement.getVotersList().contains(context.self())
          && !closing.isCoveredBy(found, replies.values())) {
        return;
      }
      pledges.onConfirmed(replies, List.of());
    }
    closing.onJoined(replies.values());
    boolean mayBeRival = context.mayHaveRivals() && hasMajorityRestarted(placement, counted);
    adopt(mayBeRival ? Closing.inTermsOfItsOwn(found, lastTermOf(committed)) : found);
    afterRound.run();
  }

  private Optional<Floor> floorByStandIn(Answers answers, Round round) throws IOException {
    Optional<Floor> best = standIn.candidate(answers).filter(it -> !isRefuted(it, round));
    awaitsWitnesses = best.isPresent() && round.committed.isEmpty();
    if (best.isEmpty() || awaitsWitnesses || Lineage.isDisputed(answers.all())) {
      return Optional.empty();
    }
    if (!confirmed()) {
      return standIn.floor(answers, round.committed.orElseThrow().values());
    }
    if (!Positions.reaches(best.get().position(), floor) && standIn.isDue()) {
      // Its Raft has started, and so could not take the new term.
      throw HistoryChanged.unconfirmed("the replica that it was catching up with is silent");
    }
    return Optional.empty();
  }

  private static boolean isRefuted(Floor vouched, Round round) {
    return round.witnessedSoFar.stream()
        .anyMatch(word -> WitnessRule.lacks(vouched.position(), word));
  }

  /** Replicas that reach too few witnesses may have been resumed, and not know it yet. */
  private boolean isAnyWitnessed(Placement placement, Map<String, ProbeReply> replies) {
    NodeReports reports = context.services().reports();
    return placement.getVotersList().stream()
        .filter(voter -> replies.getOrDefault(voter, EMPTY_DISK).getServing())
        .anyMatch(
            voter -> reports.isUp(voter) && !reports.of(voter, context.group()).getUnwitnessed());
  }

  /** A replica of an earlier release may already serve in term 0. */
  private boolean isBeingCreated(Floor found, Map<String, ProbeReply> replies) {
    return !confirmed()
        && !context.mayHaveRivals()
        && !found.lost()
        && found.term() == 0
        && replies.values().stream().noneMatch(ProbeReply::getServing);
  }

  private boolean isFirstVoterAmong(Placement placement, Map<String, ProbeReply> replies) {
    return placement.getVotersList().stream()
        .filter(voter -> voter.equals(context.self()) || replies.containsKey(voter))
        .limit(1)
        .anyMatch(context.self()::equals);
  }

  private static long lastTermOf(Optional<Map<String, Position>> committed) {
    return committed.orElse(Map.of()).values().stream()
        .mapToLong(Position::getTerm)
        .max()
        .orElse(0);
  }

  private boolean hasMajorityRestarted(Placement placement, Map<String, ProbeReply> replies) {
    List<String> voters = placement.getVotersList();
    // A voter that is silent has been vouched for, by replicas that hold all that it was told.
    long restarted =
        1
            + voters.stream()
                .map(replies::get)
                .filter(reply -> reply != null && !reply.getServing())
                .count();
    return voters.contains(context.self()) && restarted >= Groups.majority(voters.size());
  }

  private boolean isExposed(Position best, Round round) {
    if (best.equals(Positions.START) && context.witnesses().knewItInAnEarlierCluster()) {
      log.error("{} is empty, and the witnesses knew it in a cluster that came before", context);
      return true;
    }
    Map<String, Position> committed = round.committed.orElse(Map.of());
    boolean behind = isBehind(best, committed);
    if (behind) {
      log.error(
          "{} is behind what had been committed, by the word of {}",
          context,
          Maps.filterValues(committed, word -> WitnessRule.lacks(best, word)).keySet());
    }
    return behind;
  }

  /** Any node's word counts, as the shard may have moved to hosts that this disk never knew. */
  private boolean isBehind(Position best, Map<String, Position> lodged) {
    return lodged.values().stream().anyMatch(word -> WitnessRule.lacks(best, word));
  }

  private Map<String, ProbeReply> withAbandoned(
      Placement placement, Map<String, ProbeReply> replies) {
    Map<String, ProbeReply> all = new HashMap<>(replies);
    Groups.hosts(placement).stream()
        .filter(context.services().reports()::isAbandoned)
        .forEach(node -> all.putIfAbsent(node, EMPTY_DISK));
    return all;
  }

  private void adopt(Floor found) throws IOException {
    if (!confirmed()) {
      context
          .store()
          .update(state -> state.setTerm(found.term()).setVotedFor(VOTE_SPENT).clearFromBackup());
    }
    floor = Positions.min(floor, found.position());
    checkCaughtUp();
    context.services().onRoleChange().run();
  }

  private void checkCaughtUp() throws IOException {
    if (!serving && Positions.reaches(context.store().last(), floor)) {
      context.store().update(state -> state.setRefilling(false));
      serving = true;
      log.info("{} serves, from term {} and index {}", context, floor.getTerm(), floor.getIndex());
      context.services().onRoleChange().run();
    }
  }
}
