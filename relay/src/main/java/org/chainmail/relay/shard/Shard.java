package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.SetAsideReplica;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.peer.DiskSpace;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Salvaged;
import org.chainmail.relay.space.Payer;
import org.chainmail.relay.space.SpaceRefusals;
import org.chainmail.relay.space.SpareSpace;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.DraftSweep;
import org.chainmail.relay.store.Eraser;
import org.chainmail.relay.store.Landed;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Rewriter;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.WrapPurge;
import org.chainmail.relay.trace.Step;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.witness.LastHeads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a shard: applies its log, and serves devices while it leads. */
final class Shard implements ShardMachine {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

  private final int number;
  private final Path folder;
  private final Replica replica;
  private final ShardServices services;
  private final Scheduler scheduler;
  private final Whereabouts whereabouts;
  private final Consumer<Shard> onClose;
  private final Outlet outlet;
  private final Recent recent;
  private final Publisher feed;
  private final Resumer resumer;
  private final Echoes echoes;
  private final DigestLearner learner;
  private final Rewriter rewriter;
  private final Salvage salvage;
  private final Optional<ObjectKeeper> objects;
  private final SpareSpace spare = new SpareSpace();
  private final DraftSweep sweep = new DraftSweep();
  private final Counter entries;
  private final SpaceRefusals refusals;
  private final LongAdder runsCopied = new LongAdder();
  private final AtomicBoolean syncingEarly = new AtomicBoolean();
  private volatile ChainStore store;
  private volatile @Nullable Leadership leadership;

  Shard(
      int number,
      Path folder,
      Replica replica,
      ShardServices services,
      Whereabouts whereabouts,
      LongSupplier recentBytes,
      Scheduler.Worker catcher,
      Consumer<Shard> onClose)
      throws IOException {
    this.number = number;
    this.folder = folder;
    this.replica = replica;
    this.services = services;
    this.whereabouts = whereabouts;
    scheduler = services.scheduler();
    this.onClose = onClose;
    outlet = new Outlet(services.cluster(), replica);
    recent = new Recent(services, whereabouts, recentBytes);
    feed = new Publisher(number, services, outlet, whereabouts, recent, catcher, this::withStore);
    resumer = new Resumer(number, recent, outlet, services);
    echoes = new Echoes(number, outlet, scheduler);
    learner = new DigestLearner(whereabouts, recent.trails());
    rewriter = new Rewriter(number, services.disk()::spareBytes, scheduler::nanoTime);
    salvage = new Salvage(number, services);
    objects = services.files().map(bucket -> new ObjectKeeper(number, bucket, services));
    onDiskSpace(services.cluster().self(), services.disk().measure());
    entries = services.meters().counter("chainmail.entries.saved");
    refusals = new SpaceRefusals(number, services.meters());
    store = new ChainStore(number, folder, services.tuning());
    feed.restartAt(store.appliedPosition());
  }

  /** Gives false unless this replica leads. */
  boolean serve(Caller caller, DeviceFrame frame) {
    Leadership current = leadership;
    if (current != null) {
      current.serve(caller, frame);
    }
    return current != null;
  }

  /** Gives false unless this replica leads. */
  synchronized boolean follow(String gateway, Follow request) {
    if (leadership == null) {
      return false;
    }
    feed.follow(gateway, request);
    return true;
  }

  /** Does nothing unless this replica leads. */
  void onProbe(String gateway, Probe probe) {
    Leadership current = leadership;
    if (current != null) {
      echoes.onProbe(gateway, probe, current);
    }
  }

  /** Completes once all that waits for this leader now has been applied. */
  CompletableFuture<Void> served() {
    return Objects.requireNonNull(leadership).sequencer().commit(List.of());
  }

  /** Gives false unless this replica leads. */
  boolean resume(String gateway, Resume request) {
    Leadership current = leadership;
    if (current != null) {
      var _ =
          current
              .readFresh(it -> resumer.answer(gateway, request, it))
              .whenComplete(
                  (answer, failure) -> {
                    if (failure == null) {
                      outlet.send(gateway, answer);
                    } else {
                      outlet.sendAtOnce(gateway, resumer.putOff(request));
                      if (failure.getCause() instanceof StorageException damage) {
                        onFailure(damage);
                      }
                    }
                  });
    }
    return current != null;
  }

  void learnDigests() {
    withStore(it -> learner.step(headsIn(it), scheduler.nanoTime()));
  }

  List<ConversationHead> storedHeads(UserId user) {
    return headsIn(store).stored(user);
  }

  private HeadList headsIn(ChainStore current) {
    return new HeadList(number, current, recent, services.meters());
  }

  boolean leads() {
    return leadership != null;
  }

  long runsCopied() {
    return runsCopied.sum();
  }

  void unfollow(String gateway) {
    feed.unfollow(gateway);
  }

  /** Slow, and called every few seconds. */
  void tidy() {
    withStore(
        current -> {
          WrapPurge.due(current, services.directory()).run();
          if (Eraser.eraseOrdered(current)) {
            LOG.info("Shard {} erased what its conversations' admins ordered", number);
          }
          discardOldDrafts(current);
        });
  }

  /** Adds the heads of the conversations in which a device has written. */
  void addHeadsFor(Revocation revocation, List<LastHeads.Item> heads) {
    withStore(
        current -> {
          for (ChainStore.Membership each :
              current.conversationsOf(revocation.subject(), Hash.ZERO, Integer.MAX_VALUE)) {
            ChainState chain = current.chain(each.conversation()).state();
            if (chain.lastSeq(revocation.certificate()) > 0) {
              heads.add(
                  LastHeads.Item.newBuilder()
                      .setConversation(Protos.bytes(chain.conversation()))
                      .setDevice(Protos.bytes(revocation.certificate()))
                      .setHead(Protos.bytes(chain.head().write(new Encoder()).toBytes()))
                      .build());
            }
          }
        });
  }

  void tendObjects() {
    Leadership leading = leadership;
    if (leading != null) {
      withStore(current -> objects.ifPresent(keeper -> keeper.step(current, leading.sequencer())));
    } else {
      objects.ifPresent(ObjectKeeper::rest);
    }
  }

  void sync() {
    withStore(ChainStore::sync);
  }

  /** In a bulk load, syncing is as much work as applying, and all replicas share its thread. */
  private void syncEarlyIfDue() {
    if (store.isFillingUp() && syncingEarly.compareAndSet(false, true)) {
      scheduler.spawn(
          () -> {
            sync();
            syncingEarly.set(false);
          });
    }
  }

  /** May take hours, and is called every few seconds. */
  void rewriteFiles() {
    withStore(rewriter::step);
    try {
      List<SetAsideReplica> setAside = replica.setAside();
      withStore(current -> salvage.step(setAside, current));
    } catch (IOException _) {
      // The operator is deleting them.
    }
  }

  Outlet outlet() {
    return outlet;
  }

  Salvage salvage() {
    return salvage;
  }

  /** Does nothing unless this replica leads a closed shard. The sender then tries again. */
  void takeBack(String node, Salvaged salvaged) {
    Leadership current = leadership;
    if (current == null || !replica.mayHaveLostData()) {
      return;
    }
    PeerMessage taken =
        PeerMessage.newBuilder().setShard(number).setSalvageTaken(salvaged.getNumber()).build();
    try {
      var _ =
          current
              .sequencer()
              .commit(salvaged.getOperationsList())
              .thenRun(() -> outlet.send(node, taken));
    } catch (RequestRefused _) {
      // The shard is overloaded.
    }
  }

  void reportDiskSpace() {
    String leader = services.cluster().leaderOf(number);
    DiskSpace disk = services.disk().measure();
    onDiskSpace(services.cluster().self(), disk);
    if (leader != null && leadership == null) {
      PeerMessage.Builder report = PeerMessage.newBuilder().setShard(number).setDiskSpace(disk);
      services.cluster().send(leader, report.build().toByteArray());
    }
  }

  void onDiskSpace(String node, DiskSpace disk) {
    spare.onReport(node, disk, scheduler.nanoTime());
  }

  private Optional<Failure> refusalOf(Payer account) {
    Optional<Failure> refusal = services.budgets().refusal(account, spare, scheduler.nanoTime());
    refusal.ifPresent(refusals::record);
    return refusal;
  }

  private void discardOldDrafts(ChainStore current) {
    Leadership leading = leadership;
    if (leading == null) {
      return;
    }
    try {
      sweep.step(current, services.earliestMillis()).forEach(leading.sequencer()::discard);
    } catch (RequestRefused _) {
      // The shard is overloaded, and the next pass finds the same drafts.
    }
  }

  private void withStore(Consumer<ChainStore> use) {
    try {
      use.accept(store);
    } catch (RuntimeException e) {
      onFailure(e);
    }
  }

  @Override
  public long appliedPosition() {
    return store.appliedPosition();
  }

  @Override
  public void apply(long position, ByteBuffer command) throws IOException {
    ParsedCommand parsed = parse(command);
    onDisk(() -> apply(position, parsed));
  }

  private ParsedCommand parse(ByteBuffer command) throws IOException {
    Leadership current = leadership;
    ParsedCommand own = current == null ? null : current.sequencer().recall(command);
    return own == null ? ParsedCommand.parse(command) : own;
  }

  @Override
  public List<ByteString> lastingChangesOf(ByteBuffer command) throws IOException {
    List<ByteString> changes = new ArrayList<>(0);
    Reads reads = new Reads(store, services.signer());
    for (Operation operation : parse(command).command().getOperationsList()) {
      if (operation.hasAppend()) {
        onDisk(() -> changes.addAll(reads.lastingChangesOf(operation.getAppend())));
      }
    }
    return changes;
  }

  private void apply(long position, ParsedCommand command) {
    long beganNanos = scheduler.nanoTime();
    recent.trails().onApplying(position);
    Transaction.Outcome outcome =
        Transaction.apply(store, position, List.of(command), services.directory()::losesItsWraps);
    long now = scheduler.nanoTime();
    for (Transaction.Written each : outcome.written()) {
      services.budgets().charge(each.account(), each.bytes(), now, scheduler.random());
    }
    if (leads()) {
      services.trace().stampAt(beganNanos, Step.COMMITTED, Landed.traceKeys(outcome.landed()));
    }
    recent.changes().onApplied(outcome.landed());
    feed.publish(position, outcome, store);
    syncEarlyIfDue();
    runsCopied.add(outcome.copied().size());
    Leadership current = leadership;
    if (current != null) {
      outcome.landed().forEach(landed -> entries.increment(landed.entries().size()));
      if (!outcome.missed().isEmpty()) {
        current.sequencer().forget(outcome.missed());
      }
    }
  }

  @Override
  public void saveSnapshot(Path newFolder) throws IOException {
    onDisk(() -> store.snapshot(newFolder));
  }

  private void onDisk(Runnable work) throws IOException {
    try {
      work.run();
    } catch (StorageException e) {
      onFailure(e);
      throw new IOException(e);
    }
  }

  @Override
  public void checkSnapshot(Path snapshot, long position, Set<String> files) throws IOException {
    try {
      ChainStore.check(snapshot, position, files, services.tuning());
    } catch (StorageException e) {
      throw e.kind() == StorageException.Cause.DAMAGE ? new DamageException(e) : new IOException(e);
    }
  }

  @Override
  public void loadSnapshot(Path snapshot) throws IOException {
    store.close();
    ChainStore.restore(snapshot, folder, services.tuning());
    try {
      store = new ChainStore(number, folder, services.tuning());
    } catch (IOException e) {
      throw new DamageException(e);
    }
    feed.restartAt(store.appliedPosition());
  }

  @Override
  public synchronized void onLeaderStart(long term) {
    onLeaderStop();
    long now = scheduler.nanoTime();
    whereabouts.waking.onTookOver(taker -> withStore(it -> recent.readLegacy(it, now, taker)));

    Sequencer sequencer =
        new Sequencer(
            number,
            services.cluster()::shardCount,
            term,
            store,
            services.directory()::level,
            replica,
            scheduler,
            services.policy(),
            this::refusalOf,
            services.meters(),
            services.trace(),
            this::onFailure);

    leadership =
        new Leadership(
            number,
            store,
            sequencer,
            feed,
            recent,
            services,
            whereabouts,
            this::refusalOf,
            this::onFailure);
  }

  @Override
  public synchronized void onLeaderStop() {
    Leadership ending = leadership;
    if (ending != null) {
      ending.sequencer().stop();
      leadership = null;
      feed.dismissFollowers();
    }
  }

  private void onFailure(Throwable failure) {
    switch (failure instanceof StorageException e ? e.kind() : StorageException.Cause.DISK) {
      case DAMAGE -> replica.reportDamage(failure);
      case DISK -> services.onFatal().accept(failure);
      case CLOSED -> {}
    }
  }

  @Override
  public void close() {
    onLeaderStop();
    onClose.accept(this);
    store.close();
  }
}
