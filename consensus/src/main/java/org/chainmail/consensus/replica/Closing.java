package org.chainmail.consensus.replica;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.Probe;
import org.chainmail.consensus.peer.ProbeReply;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.peer.RivalTail;
import org.chainmail.consensus.peer.Voters;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.ReplicaStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in closing a shard that has lost a majority of its disks, where Raft no longer
 * says which log is right. The shard serves the longest history that is known to have been
 * committed. Only the replica's lane may use it.
 */
final class Closing {
  /** More elections than a shard can have held since the witnesses last heard from it. */
  private static final long TERMS_APART = 1_000;

  /** So that a false word cannot use the terms up. */
  private static final long LAST_BELIEVED_TERM = 1L << 52;

  private static final Logger log = LoggerFactory.getLogger(Closing.class);

  private final ReplicaContext context;
  private final ReplicaStore store;
  private final ShardMachine machine;
  private Position offer = Positions.START;
  private boolean offersBackup;
  private RivalTail rivalTail = RivalTail.getDefaultInstance();
  private final Set<Position> witnessedByOthers = new HashSet<>();
  private final Set<Position> standInsByOthers = new HashSet<>();

  /** Before the log is in use. */
  Closing(ReplicaContext context, ShardMachine machine) throws IOException {
    this.context = context;
    this.store = context.store();
    this.machine = machine;
    long applied = machine.appliedPosition();
    if (store.state().hasCutAfter()) {
      store.cutAfter(Math.max(applied, store.state().getCutAfter()));
      store.update(state -> state.clearCutAfter().setClosedAt(store.last()));
    }
    if (applied == 0 || applied < store.snapshots().manifest().getLastCommand()) {
      // A backup, or a machine that is being rebuilt, cannot say what was committed.
      store.update(state -> state.setTrustedThrough(store.last().getIndex()));
    }
    if (crashedAsLeader()) {
      store.update(state -> state.setInDoubtAfter(Positions.of(state.getTerm(), applied)));
    }
  }

  /** Before the machine opens. It has applied the tail, so it is rebuilt from the cut log. */
  static void dropMachineWithRivalTail(ReplicaStore store) throws IOException {
    if (store.state().hasCutAfter() && store.state().hasRivalTail()) {
      Disk.delete(store.machineFolder());
    }
  }

  /** Then the end of its log may have reached no other disk. */
  private boolean crashedAsLeader() {
    ReplicaState state = store.state();
    return state.getVotedFor().equals(context.self())
        && state.getTerm() == store.last().getTerm()
        && state.getInDoubtAfter().getTerm() != state.getTerm()
        && context.placement().getVotersCount() > 1;
  }

  /**
   * A closed shard can be restored again, and a replica that was away may then hold a rival of its
   * history. So each start of a majority moves to terms that no earlier one has used. Raft then
   * tells the two apart, and prefers the later. The clock stands in for an emptied witness.
   */
  static ReturnRule.Floor inTermsOfItsOwn(ReturnRule.Floor floor, long witnessedTerm) {
    long unused =
        Math.max(
            System.currentTimeMillis(), Math.min(witnessedTerm, LAST_BELIEVED_TERM) + TERMS_APART);
    return new ReturnRule.Floor(Math.max(floor.term(), unused), floor.position(), floor.lost());
  }

  /** Whether a snapshot from that term might replace entries that only this replica was given. */
  static boolean mayHoldARival(ReplicaContext context, long snapshotTerm) {
    ReplicaStore store = context.store();
    return context.isClosed()
        && context.group() != Groups.META
        && context.applied() > store.state().getClosedAt().getIndex()
        && snapshotTerm - store.last().getTerm() >= TERMS_APART;
  }

  Probe probe() {
    Probe.Builder probe =
        Probe.newBuilder()
            .setMayHaveLostData(context.isClosed())
            .addAllWitnessed(context.isClosed() ? witnessed() : Set.of())
            .addAllStandIns(context.isClosed() ? standIns() : Set.of())
            .setOffer(offer)
            .setRivalTail(rivalTailToTell())
            .setFromBackup(offersBackup);
    return (hasGoneOn() ? probe.setGoneOnFrom(store.state().getClosedAt()) : probe).build();
  }

  ProbeReply.Builder describe(ProbeReply.Builder reply) {
    Position closedAt = store.state().getClosedAt();
    reply.setMayHaveLostData(context.isClosed()).setClosedAt(closedAt).setSettled(isSettled());
    reply.setRivalTail(rivalTailToTell());
    return hasGoneOn() ? reply.setGoneOnFrom(closedAt) : reply;
  }

  /** A node that asks later may have been given a disk with the true history. */
  private RivalTail rivalTailToTell() {
    return hasGoneOn() ? RivalTail.getDefaultInstance() : store.state().getRivalTail();
  }

  /** Has {@link #close} drop that tail, if this replica is one that holds it. */
  void onRivalTail(RivalTail tail) {
    if (tail.getHoldersList().contains(context.self()) && !store.state().getFromBackup()) {
      rivalTail = tail;
    }
  }

  /** Gives false if this replica must not answer, since its log is not of the prober's history. */
  boolean onProbe(Probe probe) throws IOException {
    onRivalTail(probe.getRivalTail());
    if (hasGoneOn()
        && !isSettled()
        && !Positions.reaches(store.state().getClosedAt(), probe.getOffer())) {
      throw setAside("another replica has come with more than the shard closed with");
    }
    if (probe.getFromBackup()
        && !store.state().getRefilling()
        && !(hasGoneOn() && isSettled())
        && !holdsBackup(store.last(), store.state().getClosedAt(), probe.getOffer())) {
      throw setAside("a backup holds entries that the shard lacks");
    }
    if (probe.getMayHaveLostData() && !context.isClosed()) {
      if (probe.hasGoneOnFrom() && !Positions.reaches(probe.getGoneOnFrom(), store.last())) {
        return false;
      }
      witnessedByOthers.addAll(probe.getWitnessedList());
      standInsByOthers.addAll(probe.getStandInsList());
      if (awaitsWitnesses()) {
        return false;
      }
      close();
    }
    return true;
  }

  /**
   * Whether this replica may join those that replied. If it holds more than they closed with, its
   * next probe has them start again from its log. Once devices may have handed entries back to
   * them, it is this one that gives way.
   */
  boolean mayJoin(Collection<ProbeReply> replies) throws IOException {
    offersBackup = isBackupThatTheShardLacks(replies);
    offer = offersBackup ? store.last() : Positions.START;
    if (offersBackup) {
      return false;
    }
    if (replies.stream().anyMatch(this::wouldOverwriteBackup)) {
      throw setAside("its backup is of another creation of the shard");
    }
    if (isDiskOfAnotherLineage(replies)) {
      noteWhatMayBeGivenBack();
      throw new OtherLineage();
    }
    if (context.isClosed()) {
      return mayJoinThoughClosed(replies);
    }
    if (replies.stream().noneMatch(ProbeReply::hasGoneOnFrom)
        || Positions.reaches(bestClosedAt(replies), store.last())) {
      return true;
    }
    if (replies.stream().anyMatch(reply -> reply.hasGoneOnFrom() && reply.getSettled())) {
      throw setAside("the shard was closed and resumed without what it holds");
    }
    offer = store.last();
    return false;
  }

  /**
   * A backup holds only what was committed. If those that think their disks whole all lack it, they
   * began again from nothing. They must give way, or their terms could overwrite it.
   */
  private boolean isBackupThatTheShardLacks(Collection<ProbeReply> replies) {
    List<ProbeReply> whole = replies.stream().filter(reply -> !reply.hasOwed()).toList();
    return store.state().getFromBackup()
        && context.placement().getVotersList().contains(context.self())
        && !whole.isEmpty()
        && whole.stream().noneMatch(reply -> reply.hasGoneOnFrom() && reply.getSettled())
        && whole.stream()
            .noneMatch(reply -> holdsBackup(reply.getLast(), reply.getClosedAt(), store.last()));
  }

  private static boolean holdsBackup(Position last, Position closedAt, Position backup) {
    return Positions.holds(last, backup) && !isOfAnotherLineage(last, closedAt, backup);
  }

  private static boolean isOfAnotherLineage(Position last, Position closedAt, Position backup) {
    return Lineage.differs(last, backup) || Lineage.differs(closedAt, backup);
  }

  /** Its terms say nothing about which log is the later, so it must take no part in Raft. */
  private boolean isDiskOfAnotherLineage(Collection<ProbeReply> replies) {
    List<ProbeReply> others =
        replies.stream().filter(reply -> Lineage.differs(reply.getLast(), store.last())).toList();
    return !store.state().getFromBackup()
        && !context.mayHaveRivals()
        && (others.stream().anyMatch(ProbeReply::getServing)
            || others.size() >= Groups.majority(context.placement().getVotersCount()));
  }

  private boolean wouldOverwriteBackup(ProbeReply reply) {
    return store.state().getFromBackup()
        && Positions.reaches(reply.getLast(), store.last())
        && isOfAnotherLineage(reply.getLast(), reply.getClosedAt(), store.last());
  }

  /**
   * A backup from after an earlier restore is closed already, but an empty shard is not its own.
   */
  private boolean mayJoinThoughClosed(Collection<ProbeReply> replies) {
    if (store.state().getClosedAt().equals(Positions.START)
        || !bestClosedAt(replies).equals(Positions.START)
        || replies.stream().noneMatch(ProbeReply::hasGoneOnFrom)
        || replies.stream().anyMatch(reply -> reply.hasGoneOnFrom() && reply.getSettled())) {
      return true;
    }
    offer = store.last();
    return false;
  }

  void onJoined(Collection<ProbeReply> replies) throws IOException {
    if (store.state().hasClosedAt()) {
      store.update(
          state -> state.setClosedAt(Positions.max(state.getClosedAt(), bestClosedAt(replies))));
    }
  }

  /**
   * Whether the best log holds all that this replica has applied. If not, the machine has what may
   * be the last copy, and a snapshot of it becomes the best log. Not while Raft runs.
   */
  boolean isCoveredBy(ReturnRule.Floor floor, Collection<ProbeReply> replies) throws IOException {
    long applied = context.applied();
    // No leader's entries would show it, if the machine is ahead of either log.
    if (applied > Math.min(floor.position().getIndex(), store.last().getIndex())
        && Overruled.mayBe(context, applied, floor.position().getTerm())) {
      throw Overruled.noted(context);
    }
    if (applied <= floor.position().getIndex()) {
      return true;
    }
    if (machine.appliedPosition() <= store.last().getIndex()
        || replies.stream().anyMatch(ProbeReply::hasGoneOnFrom)) {
      throw setAside("the shard's log ends before what it has applied");
    }
    close();
    Manifest manifest =
        Manifest.newBuilder()
            .setPosition(Positions.of(floor.term(), applied))
            .setVoters(Voters.newBuilder().addAllNodes(context.placement().getVotersList()))
            .setLastCommand(applied)
            .build();
    store.snapshots().save(manifest, machine::saveSnapshot, machine::checkSnapshot);
    store.update(state -> state.setClosedAt(store.last()));
    return false;
  }

  /**
   * Stores that the shard may lack entries. The end of this log may be a rival of what the lost
   * replicas committed. If there is reason to think so, it is cut off and the replica restarts.
   */
  void close() throws IOException {
    if (context.isClosed()) {
      return;
    }
    log.error(
        "{} may lack saved entries, because a majority of its replicas lost their data", context);
    Position last = store.last();
    overruledAfter()
        .filter(index -> rivalTail.getAfter() == 0 || index < rivalTail.getAfter())
        .ifPresent(index -> rivalTail = Overruled.tail(context, index));
    boolean hasRivalTail = rivalTail.getAfter() > 0;
    long kept =
        hasRivalTail ? Math.min(rivalTail.getAfter(), lastBeyondDoubt()) : lastBeyondDoubt();
    store.update(
        state -> {
          if (hasRivalTail) {
            state.setRivalTail(rivalTail);
          }
          state.setMayHaveLostData(true).setClosedAt(last);
          return kept < last.getIndex() ? state.setCutAfter(kept) : state;
        });
    context.services().onRoleChange().run();
    if (kept < last.getIndex()) {
      throw HistoryChanged.unconfirmed(
          "entries %d to %d were never seen to be committed".formatted(kept + 1, last.getIndex()));
    }
  }

  /** Others may have had receipts in the place of what this replica applied beyond. */
  private Optional<Long> overruledAfter() throws IOException {
    long latest = witnessed().stream().mapToLong(Position::getTerm).max().orElse(0);
    return context.isClosed() || latest <= store.last().getTerm()
        ? Optional.empty()
        : Overruled.lastShared(context, standIns(), latest).filter(it -> it < lastBeyondDoubt());
  }

  private Set<Position> standIns() {
    return Sets.union(standInsByOthers, Set.copyOf(context.witnesses().standIns()));
  }

  /** Whether it would cut entries off that the witnesses may yet vouch for. */
  boolean awaitsWitnesses() {
    return !context.isClosed()
        && context.witnesses().lodgedWhileOpen().isEmpty()
        && lastBeyondDoubt() < store.last().getIndex();
  }

  private HistoryChanged setAside(String reason) throws IOException {
    noteWhatMayBeGivenBack();
    return HistoryChanged.diverged(reason);
  }

  /** Before the replica is set aside. What a closed shard logs may always be given back. */
  void noteWhatMayBeGivenBack() throws IOException {
    long trusted = context.isClosed() ? store.last().getIndex() : lastBeyondDoubt();
    Optional<Long> overruled = overruledAfter();
    store.update(state -> state.setTrustedThrough(trusted));
    if (overruled.isPresent()) {
      Overruled.noteRivalsAfter(context, overruled.get());
    }
  }

  private Set<Position> witnessed() {
    Set<Position> all = new HashSet<>(witnessedByOthers);
    context
        .witnesses()
        .lodgedWhileOpen()
        .ifPresent(
            commits -> {
              all.addAll(commits.values());
              // It may have had receipts, and no rival has, or a later term would be known.
              context.witnesses().keepers().endOfTail().ifPresent(all::add);
            });
    return all;
  }

  private long lastBeyondDoubt() {
    Position last = store.last();
    Set<Position> witnessed = witnessed();
    boolean laterTerm = witnessed.stream().anyMatch(word -> word.getTerm() > last.getTerm());
    ReplicaState state = store.state();
    boolean sawTermEnd = state.getInDoubtAfter().getTerm() == last.getTerm();
    if (context.group() == Groups.META || !(sawTermEnd || laterTerm)) {
      return last.getIndex();
    }
    long kept =
        Math.max(
            context.applied(),
            Math.max(state.getTrustedThrough(), state.getInDoubtAfter().getIndex()));
    for (Position word : witnessed) {
      kept = word.getTerm() == last.getTerm() ? Math.max(kept, word.getIndex()) : kept;
    }
    for (LogRecord configuration : store.configurationsAfter(kept)) {
      kept += configuration.index() == kept + 1 ? 1 : 0; // No machine sees these.
    }
    return kept;
  }

  private boolean hasGoneOn() {
    return context.isClosed() && !Positions.reaches(store.state().getClosedAt(), store.last());
  }

  /**
   * An earlier release did not note where it closed a shard, so nothing can be compared. A shard
   * that closed empty always gives way, since its notice may be an earlier restore's, and devices
   * still hold all that it does.
   */
  private boolean isSettled() {
    return context.group() == Groups.META
        || !store.state().hasClosedAt()
        || (!store.state().getClosedAt().equals(Positions.START)
            && context.services().outside().successorOf(context.group()).isPresent());
  }

  private static Position bestClosedAt(Collection<ProbeReply> replies) {
    return replies.stream().map(ProbeReply::getClosedAt).reduce(Positions.START, Positions::max);
  }
}
