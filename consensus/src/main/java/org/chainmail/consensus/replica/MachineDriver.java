package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.link.Links;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.OpeningEntry;
import org.chainmail.consensus.storage.PanelEntry;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.Snapshot;
import org.chainmail.consensus.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link ShardMachine} from JRaft's apply thread. A leader's machine applies each commit
 * while the witnesses are asked, and its output waits at the {@link OutputGate}. A leader that gets
 * no answer is <em>muted</em>: it goes on replicating, and its machine follows.
 */
final class MachineDriver extends StateMachineAdapter {
  private static final Status STOPPED =
      new Status(RaftError.ESTATEMACHINE, "the replica has stopped");
  private static final Status UNWITNESSED = new Status(RaftError.EPERM, "no witness has it");
  private static final int MOST_LODGED_TOGETHER = 256;

  /** Far more than a leader commits while it waits for the witnesses. */
  private static final int MOST_UNSHOWN_ENTRIES = 4096;

  private static final Logger log = LoggerFactory.getLogger(MachineDriver.class);

  private record Committed(long position, ByteBuffer command, @Nullable Closure done) {}

  private class Unmuting implements Closure {
    @Override
    public void run(Status outcome) {
      unmuting = false;
    }
  }

  private final class Opened extends Unmuting {
    @Override
    public void run(Status outcome) {
      opening = false;
    }
  }

  private final ReplicaContext context;
  private final ShardMachine machine;
  private final Clearance clearance;
  private final OutputGate gate;
  private final Lodging lodging;

  /** The machine may be ahead of the log, after a restart or a snapshot taken while it ran. */
  private long skipThrough;

  private final CompletableFuture<RaftNode> started = new CompletableFuture<>();
  private long lastCommand;
  private volatile long lastOffered;
  private ByteBuffer lastOfferedCommand = ByteBuffer.allocate(0);
  private volatile long leaderTerm;
  private volatile long mutedTerm;
  private volatile boolean unmuting;

  /** An opening has been proposed, and a second would adopt the same commands again. */
  private volatile boolean opening;

  private volatile CompletableFuture<Boolean> lastClearing =
      CompletableFuture.completedFuture(false);

  private CompletableFuture<Boolean> changesLodged = CompletableFuture.completedFuture(true);
  private volatile long shownThrough;

  /** How often the machine has been told that it leads. */
  private long spells;

  private boolean hasWarned;

  MachineDriver(
      ReplicaContext context, ShardMachine machine, Clearance clearance, OutputGate gate) {
    this.gate = gate;
    this.clearance = clearance;
    this.lodging = clearance.lodging();
    this.context = context;
    this.machine = machine;
    this.skipThrough = machine.appliedPosition();
  }

  /** The term in which the machine has been told that it leads, or 0. */
  long leaderTerm() {
    return leaderTerm;
  }

  boolean isMuted() {
    return mutedTerm != 0;
  }

  /** Tries to lead again, once all that was proposed before has been applied. For one thread. */
  void unmute(Node node) {
    long term = mutedTerm;
    if (term != 0 && !unmuting && !opening) {
      unmuting = true;
      node.apply(new Task(ByteBuffer.allocate(0), new Unmuting(), term));
    }
  }

  /** Gives whether the witnesses have all that this leader has applied so far. */
  CompletableFuture<Boolean> witnessed() {
    return lastClearing;
  }

  /** Some leader has shown so much, and so has lodged its lasting changes. */
  void onShownThrough(long index) {
    shownThrough = index;
  }

  /** The last entry that the machine may have acted on. */
  long lastOffered() {
    return lastOffered;
  }

  /** The machine may now be told that it leads, because its proposals can be taken. */
  void onStarted(RaftNode node) {
    started.complete(node);
  }

  /** A term that began below level 4 is opened once the level has risen. */
  void tick() {

    long term = leaderTerm;
    lodging.tick(term != 0);
    if (term != 0 && lodging.mustOpen(term)) {
      pauseIfStillIn(term);
    }
  }

  private synchronized void pauseIfStillIn(long term) {
    if (term == leaderTerm) {
      pause(term);
    }
  }

  @Override
  public synchronized void onApply(Iterator entries) {
    while (entries.hasNext()) {
      List<Committed> batch = take(entries, leaderTerm == 0 ? 1 : MOST_LODGED_TOGETHER);
      lastOffered = batch.getLast().position;
      lastOfferedCommand = batch.getLast().command.duplicate();
      batch.forEach(this::adoptIfPanel);
      batch.forEach(
          entry ->
              context.attempt(() -> lodging.marks().onCommitted(entry.position, entry.command)));
      if (leaderTerm != 0) {
        holdOutput();
      }
      boolean holdsOutput = leaderTerm != 0;
      List<ByteString> changes = new ArrayList<>(0);
      for (int i = 0; i < batch.size(); i++) {
        Committed entry = batch.get(i);
        if (context.stopped()
            || !context.attempt(() -> apply(entry.position, entry.command))
            || (holdsOutput && !context.attempt(() -> addLastingChanges(entry.command, changes)))) {
          // JRaft counts the entry that it is at.
          entries.setErrorAndRollback(batch.size() - i + (entries.hasNext() ? 1 : 0), STOPPED);
          return;
        }
        if (entry.done instanceof Unmuting && isMuted()) {
          lead(mutedTerm);
        }
        if (entry.done != null) {
          entry.done.run(isMuted() ? UNWITNESSED.copy() : Status.OK());
        }
      }
      if (holdsOutput) {
        releaseOutputOnceLodged(changes);
      }
    }
  }

  private static List<Committed> take(Iterator entries, int most) {
    List<Committed> batch = new ArrayList<>();
    for (; entries.hasNext() && batch.size() < most; entries.next()) {
      batch.add(new Committed(entries.getIndex(), entries.getData().slice(), entries.done()));
    }
    return batch;
  }

  private void adoptIfPanel(Committed entry) {
    if (PanelEntry.is(entry.command)) {
      context.attempt(() -> adopt(PanelEntry.decode(entry.position, entry.command)));
    }
  }

  private void adopt(Panel panel) throws IOException {
    if (panel.getIndex() > context.store().state().getPanel().getIndex()) {
      context.store().update(state -> state.setPanel(panel));
    }
  }

  private void holdOutput() {
    gate.onOffered(lastOffered);
    lastClearing = clearance.clear(word(leaderTerm));
    if (!lastClearing.getNow(true)) {
      mute(leaderTerm);
    }
  }

  /** Later output may show an earlier change, so it waits for that too. */
  private void releaseOutputOnceLodged(List<ByteString> changes) {
    long index = lastOffered;
    long spell = spells;
    if (!changes.isEmpty()) {
      Position word = word(leaderTerm);
      changesLodged =
          lastClearing
              .thenCompose(cleared -> lodge(changes, word, cleared))
              .thenCombine(changesLodged, Boolean::logicalAnd);
    }
    var _ =
        lastClearing
            .thenCombine(changesLodged, Boolean::logicalAnd)
            .whenComplete(
                (yes, failure) -> {
                  if (failure == null && yes) {
                    context.attempt(() -> Links.writeAfter(() -> gate.onCleared(index)));
                  } else {
                    context.inLane(() -> muteIfStillIn(spell));
                  }
                });
  }

  private synchronized void muteIfStillIn(long spell) {
    if (spell == spells && leaderTerm != 0) {
      mute(leaderTerm);
    }
  }

  /** Each holds a receipt, so none may leave until its commit has been cleared. */
  private CompletableFuture<Boolean> lodge(
      List<ByteString> changes, Position word, boolean cleared) {
    return cleared && !changes.isEmpty()
        ? context.witnesses().lodge(word, changes)
        : CompletableFuture.completedFuture(cleared);
  }

  private void addLastingChanges(ByteBuffer command, List<ByteString> changes) throws IOException {
    ByteBuffer forMachine = OpeningEntry.commandIn(command);
    if (forMachine.hasRemaining()) {
      changes.addAll(machine.lastingChangesOf(forMachine));
    }
  }

  /** The last leader may have died before it lodged them. */
  private void addUnshownChanges(List<ByteString> changes) throws IOException {
    long last = Math.max(lastOffered, context.applied());
    for (long index = Math.max(shownThrough, last - MOST_UNSHOWN_ENTRIES) + 1;
        index <= last;
        index++) {
      LogRecord entry = context.store().log().read(index);
      if (entry != null && !entry.isVoters()) {
        addLastingChanges(entry.payload(), changes);
      }
    }
    // An opening may not be on this disk yet, and an old leader may have shown a rival of it.
    if (OpeningEntry.is(lastOfferedCommand)) {
      addLastingChanges(lastOfferedCommand, changes);
    }
  }

  /** Lodged before any receipt leaves, so that no copy of the disks lacks one unnoticed. */
  private Position word(long term) {
    long index = Math.max(lastOffered, context.applied());
    Position.Builder word = Positions.of(term, index).toBuilder();
    if (index == lastOffered && index > 0) {
      word.setChecksum(Clearance.checksum(lastOfferedCommand));
    }
    return word.build();
  }

  private void apply(long position, ByteBuffer command) throws IOException {
    ByteBuffer forMachine = OpeningEntry.commandIn(command);
    if (!forMachine.hasRemaining()) {
      return;
    }
    if (position > skipThrough) {
      machine.apply(position, forMachine);
    }
    lastCommand = position;
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    Manifest.Builder draft =
        ((SnapshotAdapter.Writer) writer).manifest().setLastCommand(lastCommand);
    lodging.marks().trail().ifPresent(draft::setTrail);
    ReplicaState state = context.store().state();
    Manifest manifest = (state.hasPanel() ? draft.setPanel(state.getPanel()) : draft).build();
    context
        .services()
        .workers()
        .execute(
            () -> {
              boolean saved = !context.stopped() && context.attempt(() -> save(manifest));
              done.run(saved ? Status.OK() : STOPPED.copy());
            });
  }

  private void save(Manifest manifest) throws IOException {
    Stopwatch took = Stopwatch.createStarted();
    SnapshotStore snapshots = context.store().snapshots();
    snapshots.save(manifest, machine::saveSnapshot, machine::checkSnapshot);
    log.info(
        "{} saved a snapshot of {} files in {}",
        context,
        snapshots.manifest().getFilesCount(),
        took);
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try (var held = (SnapshotAdapter.Reader) reader) {
      Snapshot snapshot = held.snapshot();
      lastCommand = snapshot.manifest().getLastCommand();
      lodging.marks().restartAt(snapshot.manifest());
      return context.attempt(() -> catchUpWith(snapshot));
    }
  }

  private void catchUpWith(Snapshot snapshot) throws IOException {
    if (machine.appliedPosition() < lastCommand) {
      load(snapshot);
    }
    adopt(snapshot.manifest().getPanel());
  }

  private void load(Snapshot snapshot) throws IOException {
    snapshot.verify(machine::checkSnapshot);
    machine.loadSnapshot(snapshot.files());
    skipThrough = machine.appliedPosition();
  }

  @Override
  public void onLeaderStart(long term) {
    started.join(); // A lone voter is elected before JRaft has finished starting.
    context.services().meters().counter("chainmail.elections.won").increment();
    clearance.onLeader(term, context.self());
    lead(term);
  }

  private synchronized void lead(long term) {
    if (lodging.mustOpen(term)) {
      open(term);
      return;
    }
    lodging.onLeading(term);
    Position word = word(term);
    List<ByteString> changes = new ArrayList<>();
    boolean cleared =
        clearance.clear(word).join() && context.attempt(() -> addUnshownChanges(changes));
    if (!lodge(changes, word, cleared).join() || !context.attempt(clearance::onReceiptsResumed)) {
      mute(term);
      lodging.catchUpWithKeepers(term, started.join());
      return;
    }
    spells++;
    hasWarned = false;
    changesLodged = CompletableFuture.completedFuture(true);
    gate.open();
    if (!context.stopped() && context.attempt(() -> machine.onLeaderStart(term))) {
      log.info("{} leads in term {}", context, term);
      leaderTerm = term;
      mutedTerm = 0;
      context.services().onRoleChange().run();
    }
  }

  /** The machine is told that it leads once the opening has been applied. */
  private void open(long term) {
    if (opening) {
      pause(term);
      return;
    }
    RaftNode node = started.join();
    Optional<ByteBuffer> entry =
        clearance.isBeyondDoubt(word(term)) ? lodging.open(term) : Optional.empty();
    if (entry.isEmpty()) {
      mute(term);
      lodging.catchUpWithKeepers(term, node);
      return;
    }
    opening = true;
    pause(term);
    node.apply(new Task(entry.get(), new Opened(), term));
  }

  private void mute(long term) {
    if (!hasWarned) {
      log.warn("{} gives no receipts until a witness stands behind its log", context);
    }
    hasWarned = true;
    pause(term);
  }

  private void pause(long term) {
    mutedTerm = term;
    stopLeading();
  }

  private void stopLeading() {
    if (leaderTerm != 0) {
      leaderTerm = 0;
      gate.shut();
      context.attempt(machine::onLeaderStop);
      context.services().onRoleChange().run();
    }
  }

  @Override
  public synchronized void onLeaderStop(Status reason) {
    long term = Math.max(leaderTerm, mutedTerm);
    if (term != 0) {
      log.info("{} no longer leads: {}", context, reason.getErrorMsg());
      mutedTerm = 0;
      stopLeading();
      noteEndOf(term);
    }
  }

  /**
   * A majority elsewhere may commit rivals of whatever follows, which {@link Closing} must know.
   */
  private void noteEndOf(long term) {
    Position committed = Positions.of(term, lastOffered);
    context.attempt(() -> context.store().update(state -> state.setInDoubtAfter(committed)));
  }

  @Override
  public void onError(RaftException error) {
    context.fail(error);
  }

  @Override
  public void onShutdown() {}

  @Override
  public void onConfigurationCommitted(Configuration voters) {}

  @Override
  public void onStartFollowing(LeaderChangeContext leader) {
    clearance.onLeader(leader.getTerm(), leader.getLeaderId().getIp());
  }

  @Override
  public void onStopFollowing(LeaderChangeContext leader) {
    // Among three, what a follower holds has been on a majority of the disks.
    if (Groups.majority(context.placement().getVotersCount()) > 2) {
      noteEndOf(leader.getTerm());
    }
  }
}
