package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.LateHold;
import org.chainmail.protocol.LateSeat;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.command.Reader;
import org.chainmail.relay.contention.ProposedRun;
import org.chainmail.relay.credit.Lanes;
import org.chainmail.relay.peer.FileAnswer;
import org.chainmail.relay.peer.Traffic;
import org.chainmail.relay.space.Payer;
import org.chainmail.relay.space.SpaceCheck;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.LateOrders;
import org.chainmail.relay.store.LateReaders;
import org.chainmail.relay.timing.Timings;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.ChangeAges;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.KeysGranted;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Retry;
import org.chainmail.wire.relay.ShowReceipt;
import org.chainmail.wire.relay.Sync;
import org.chainmail.wire.relay.WantKeys;
import org.chainmail.wire.relay.Wrap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves devices' requests for one shard, during one term in which this node leads it. */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final RelayFrame DONE = RelayFrame.newBuilder().setDone(Done.newBuilder()).build();

  /** How many members, besides the user's own devices, are asked to grant keys at a time. */
  private static final int GRANTERS_ASKED = 2;

  private final int shard;
  private final ChainStore store;
  private final Sequencer sequencer;
  private final Publisher feed;
  private final Recent recent;
  private final ShardServices services;
  private final Whereabouts whereabouts;
  private final SpaceCheck space;
  private final Consumer<Throwable> onFailure;
  private final Reads reads;
  private final HeadList heads;
  private final Counter repeats;
  private final Counter entryReads;
  private final Executor readers;
  private final Executor syncers;
  private final FairShare fairShare = new FairShare();

  Leadership(
      int shard,
      ChainStore store,
      Sequencer sequencer,
      Publisher feed,
      Recent recent,
      ShardServices services,
      Whereabouts whereabouts,
      SpaceCheck space,
      Consumer<Throwable> onFailure) {
    this.shard = shard;
    this.store = store;
    this.sequencer = sequencer;
    this.feed = feed;
    this.recent = recent;
    this.services = services;
    this.whereabouts = whereabouts;
    this.space = space;
    this.onFailure = onFailure;
    reads = new Reads(store, services.signer());
    heads = new HeadList(shard, store, recent, services.meters());
    repeats = services.meters().counter("chainmail.repeats");
    entryReads = services.meters().counter("chainmail.reads");
    readers = timed("readers", services.scheduler()::read, services);
    syncers = timed("syncs", services.scheduler()::catchUp, services);
  }

  private static Executor timed(String queue, Executor threads, ShardServices services) {
    Timer waits = Timings.queueWait(services.meters(), queue);
    return task -> {
      long queuedNanos = services.scheduler().nanoTime();
      threads.execute(
          () -> {
            waits.record(services.scheduler().nanoTime() - queuedNanos, TimeUnit.NANOSECONDS);
            task.run();
          });
    };
  }

  Sequencer sequencer() {
    return sequencer;
  }

  /** Never blocks. */
  void serve(Caller caller, DeviceFrame frame) {
    try {
      if (services.directory().isRevoked(caller.device().id())) {
        // Its gateway has yet to hear, and alone can tell the device so.
        throw new RequestRefused(
            Failures.forNow(Failure.Reason.UNAVAILABLE, "this device has been revoked"));
      }
      if (frame.hasAppend()) {
        sequencer.append(
            frame.getAppend(),
            caller.unchecked()
                ? run -> ProposedRun.isAuthentic(run.previous(), run.entries(), services.trust())
                : ProposedRun.CHECKED,
            caller.connection(),
            caller::answer,
            first -> repeat(caller, first));
      } else if (frame.hasPutChunk() || frame.hasGetChunk()) {
        var _ =
            fairShare
                .admit(caller.device().id(), () -> moveChunk(caller, frame))
                .thenAccept(caller::answerAboutFile)
                .exceptionally(e -> fail(caller, frame, e));
      } else {
        var _ =
            fairShare
                .admit(caller.device().id(), () -> answer(caller, frame))
                .thenAccept(caller::answer)
                .exceptionally(e -> fail(caller, frame, e));
      }
      boolean awaitedRead = frame.hasRead() && !frame.getRead().getBackground();
      if (frame.getHurried() || awaitedRead || frame.hasPutChunk()) {
        sequencer.hurry(); // Reads and chunks come in chains, each waiting for the last.
      }
    } catch (RequestRefused | RejectedExecutionException e) {
      fail(caller, frame, e);
    }
  }

  /** Runs on a reader, once the store holds all that was saved before the call. */
  <T> CompletableFuture<T> readFresh(Function<ChainStore, T> read) {
    try {
      return fresh(() -> read.apply(store), Traffic.OTHER_REQUESTS);
    } catch (RequestRefused e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Runs behind the requests of one kind that wait now. */
  void afterServing(Traffic traffic, Runnable then) {
    try {
      CompletableFuture<?> served =
          traffic == Traffic.APPENDS ? sequencer.commit(List.of()) : fresh(() -> DONE, traffic);
      // A gateway forgets the sends that an echo covers, so a failed commit must bring none.
      var _ =
          traffic == Traffic.APPENDS
              ? served.thenRun(then)
              : served.whenComplete((_, _) -> then.run());
    } catch (RequestRefused e) {
      // Late, because an echo at once would pass for speed.
      sequencer.after(TimeUnit.SECONDS.toNanos(1), then);
    }
  }

  private CompletableFuture<RelayFrame> answer(Caller caller, DeviceFrame frame) {
    UserId user = caller.user();
    return switch (frame.getKindCase()) {
      case READ -> fresh(caller.ifRoom(() -> read(user, frame.getRead())), Lanes.of(frame));
      case SYNC -> fresh(caller.ifRoom(() -> sync(caller, frame.getSync())), Lanes.of(frame));
      case FETCH_KEYS ->
          stored(caller.ifRoom(() -> reads.keys(caller.device(), frame.getFetchKeys())));
      case FETCH_CHECKPOINT ->
          stored(caller.ifRoom(() -> reads.checkpoint(user, frame.getFetchCheckpoint())));
      case PROVE -> stored(caller.ifRoom(() -> reads.prove(user, frame.getProve())));
      case FETCH_LINEAGE ->
          stored(caller.ifRoom(() -> reads.lineage(user, frame.getFetchLineage())));
      case FETCH_ROSTER -> stored(caller.ifRoom(() -> reads.roster(user, frame.getFetchRoster())));
      case GET_MARKS -> stored(caller.ifRoom(() -> reads.marks(user, frame.getGetMarks())));
      case PUT_MARK ->
          save(
              caller,
              frame.getPutMark().getConversation(),
              op().setUser(user.name()).setMark(frame.getPutMark()));
      case GRANT -> grant(caller, frame.getGrant());
      case WANT_KEYS -> wish(caller, frame.getWantKeys());
      case SHOW_RECEIPT -> examine(user, frame.getShowReceipt());
      case IMPORT_RUNS -> load(frame.getImportRuns().getRunsList());
      case APPEND,
          PUT_CHUNK,
          GET_CHUNK,
          LOOKUP,
          SEARCH,
          PING,
          CLUSTER_COMMAND,
          TRACE_QUERY,
          WATCHING,
          KIND_NOT_SET ->
          throw new RequestRefused(Failure.Reason.MALFORMED, "a shard does not serve this request");
    };
  }

  private RelayFrame read(UserId user, Read request) {
    entryReads.increment();
    RelayFrame reply = reads.read(user, request);
    if (!request.getChangeAges()) {
      return reply;
    }
    Delivery read = reply.getDelivery();
    ChangeAges ages =
        recent.changes().agesIn(Protos.conversation(read.getConversation()), read.getHead());
    return reply.toBuilder().setDelivery(read.toBuilder().setChangeAges(ages)).build();
  }

  private RelayFrame sync(Caller caller, Sync request) {
    HeadList.Answer answer = heads.answer(caller.user(), request);
    caller.replay(answer.missed());
    return RelayFrame.newBuilder().setHeads(answer.heads()).build();
  }

  /** A landed entry lies after its base, so the sender finds it there, however late it asks. */
  private void repeat(Caller caller, Header first) {
    repeats.increment();
    long base = first.kind() == Kind.FOUND ? -1 : first.base().index();
    Optional<ByteString> pushed =
        recent
            .trails()
            .allAfter(caller.user(), first.conversation(), base)
            .map(change -> change.frame);
    if (pushed.isPresent()) {
      caller.replay(List.of(pushed.get()));
      return;
    }
    Read.Builder read =
        Read.newBuilder()
            .setConversation(Protos.bytes(first.conversation()))
            .setIndex(base + 1)
            .setLimit(Limits.BASE_REACH);
    serve(caller, DeviceFrame.newBuilder().setRead(read).build());
  }

  private CompletableFuture<FileAnswer> moveChunk(Caller caller, DeviceFrame frame) {
    ChunkDesk desk = new ChunkDesk(shard, store, reads, sequencer, services, this::stored);
    if (frame.hasGetChunk()) {
      return desk.get(caller, frame.getGetChunk());
    }
    requireRoom(Payer.ordinary(caller.user()));
    return desk.put(caller, frame.getPutChunk());
  }

  /** Then a former member may hold the last copy of a key. */
  private boolean isClosed() {
    return services.cluster().mayHaveLostData(shard);
  }

  private void requireRoom(Payer account) {
    Optional<Failure> noRoom = space.refusalOf(account);
    if (noRoom.isPresent()) {
      throw new RequestRefused(noRoom.get());
    }
  }

  private CompletableFuture<RelayFrame> grant(Caller caller, Grant grant) {
    requireRoom(Payer.ofGrant(caller.user()));
    ByteString conversation = grant.getConversation();
    if (grant.getPushWraps()) {
      push(caller, conversation, grant.getWrapsList());
    }
    RelayFrame granted =
        RelayFrame.newBuilder()
            .setKeysGranted(KeysGranted.newBuilder().setConversation(conversation))
            .build();
    Operation operation =
        op().setDevice(id(caller)).setUser(caller.user().name()).setGrant(grant).build();
    return stored(
            () -> {
              var _ =
                  isClosed()
                      ? reads.asReader(caller.user(), conversation)
                      : reads.asGranter(caller.user(), grant, services.directory());
              return wishingUsers(grant);
            })
        .thenCompose(
            users ->
                sequencer
                    .commit(List.of(operation))
                    .thenApply(_ -> announce(granted, users, DONE)));
  }

  /** Whatever stops this also stops the request that brought them, which is then answered. */
  private void push(Caller caller, ByteString conversation, List<Wrap> wraps) {
    var _ =
        stored(
            () -> {
              Access access = reads.asMember(caller.user(), conversation).access();
              feed.pushWraps(wraps, access.members().keySet());
              return DONE;
            });
  }

  private Set<UserId> wishingUsers(Grant grant) {
    Set<Hash> devices = new HashSet<>();
    grant.getWrapsList().forEach(wrap -> devices.add(Protos.hash(wrap.getDevice())));
    Set<UserId> users = new HashSet<>();
    for (KeysWanted wish : store.keys().wishes(Protos.conversation(grant.getConversation()))) {
      Certificate device = Certificate.decode(wish.getCertificate().toByteArray());
      if (devices.contains(device.id())) {
        users.add(device.subject());
      }
    }
    return users;
  }

  private CompletableFuture<RelayFrame> wish(Caller caller, WantKeys request) {
    KeysWanted wish =
        KeysWanted.newBuilder()
            .setConversation(request.getConversation())
            .setCertificate(Protos.bytes(caller.device().encode()))
            .addAllEpochs(request.getEpochsList())
            .build();
    RelayFrame wanted = RelayFrame.newBuilder().setKeysWanted(wish).build();
    return save(caller, request.getConversation(), op().setDevice(id(caller)).setWish(wish))
        .thenCompose(done -> stored(() -> announce(wanted, granters(caller, request), done)));
  }

  private List<UserId> granters(Caller caller, WantKeys request) {
    Access access = reads.asMember(caller.user(), request.getConversation()).access();
    List<UserId> online = new ArrayList<>(access.members().keySet());
    online.removeIf(user -> user.equals(caller.user()) || !whereabouts.isOnline(user));
    Collections.shuffle(online, services.scheduler().random());
    online.addFirst(caller.user());
    return online.subList(0, Math.min(online.size(), 1 + GRANTERS_ASKED));
  }

  private RelayFrame announce(RelayFrame push, Collection<UserId> users, RelayFrame answer) {
    feed.notify(push, users);
    return answer;
  }

  private CompletableFuture<RelayFrame> keep(UserId user, LateHold hold) {
    boolean isKeeper =
        services
            .directory()
            .decrees()
            .policy()
            .flatMap(RecordsPolicy::keeper)
            .equals(Optional.of(user));
    if (!isKeeper || !isClosed()) {
      throw new RequestRefused(
          Failure.Reason.FORBIDDEN, "only the records keeper may hold a restored part");
    }
    return sequencer
        .commit(List.of(op().setLateHold(Protos.bytes(hold.encode())).build()))
        .thenApply(_ -> DONE);
  }

  private CompletableFuture<RelayFrame> obey(LateErasure order) {
    if (!order.provesRestore() && !isClosed()) {
      throw new RequestRefused(Failure.Reason.MALFORMED, "no restore has been announced");
    }
    Operation erase = op().setLateErasure(Protos.bytes(order.encode())).build();
    return stored(
            () ->
                order.flaw(
                    store.chain(order.part()).state(),
                    LateOrders.holdAgainst(store, order),
                    services.trust()))
        .thenCompose(
            flaw -> {
              if (flaw.isPresent()) {
                throw new RequestRefused(Failure.Reason.MALFORMED, flaw.get());
              }
              return sequencer.commit(List.of(erase)).thenApply(_ -> DONE);
            });
  }

  private CompletableFuture<RelayFrame> admit(UserId user, LateSeat seat) {
    Reader.Builder reader =
        Reader.newBuilder()
            .setConversation(Protos.bytes(seat.part()))
            .addAllSponsors(Lists.transform(seat.sponsors(), UserId::name));
    return stored(
            () -> {
              long reach = LateReaders.reachOf(seat.sponsors(), store, seat.part());
              if (reach < 0
                  || services.directory().isRevoked(seat.receipt().node().id())
                  || !seat.admits(user, services.trust())) {
                throw RequestRefused.noSuchConversation();
              }
              return reach > LateReaders.reachOf(List.of(user), store, seat.part())
                  ? List.of(op().setUser(user.name()).setReader(reader).build())
                  : List.<Operation>of();
            })
        .thenCompose(sequencer::commit)
        .thenApply(_ -> DONE);
  }

  private CompletableFuture<RelayFrame> examine(UserId user, ShowReceipt shown) {
    if (!shown.getLateSeat().isEmpty()) {
      return admit(user, LateSeat.decode(shown.getLateSeat().toByteArray()));
    }
    if (!shown.getLateHold().isEmpty()) {
      return keep(user, LateHold.decode(shown.getLateHold().toByteArray()));
    }
    if (!shown.getLateErasure().isEmpty()) {
      return obey(LateErasure.decode(shown.getLateErasure().toByteArray()));
    }
    Receipt receipt = Receipt.decode(shown.getReceipt().toByteArray());
    // A closed shard has nothing left to freeze, and its lost hosts' keys are often revoked.
    if (services.directory().isRevoked(receipt.node().id()) && !isClosed()) {
      throw new RequestRefused(
          Failure.Reason.MALFORMED, "the key that signed the receipt has been revoked");
    }
    CompletableFuture<RelayFrame> examined = freezeIfLacking(receipt);
    return shown.hasLost() ? examined.thenCompose(_ -> takeBack(shown.getLost())) : examined;
  }

  /** The gateway has checked that a receipt covers the entries, so they were saved once. */
  private CompletableFuture<RelayFrame> takeBack(Append lost) {
    ConversationId conversation = Protos.conversation(lost.getConversation());
    long end = lost.getIndex() + lost.getEntriesCount();
    return stored(() -> store.chain(conversation))
        .thenCompose(
            chain ->
                chain.frozen() && chain.state().head().index() + 1 < end
                    ? sequencer.commit(List.of(op().setReturned(lost).build()))
                    : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(_ -> stored(() -> requireLanded(List.of(lost))));
  }

  /** Going on without a receipted entry would reuse its index, so the conversation stops. */
  private CompletableFuture<RelayFrame> freezeIfLacking(Receipt receipt) {
    ConversationId conversation = receipt.conversation();
    return fresh(
            () -> reads.holds(conversation, receipt.head()) || store.chain(conversation).frozen(),
            Traffic.OTHER_REQUESTS)
        .thenCompose(
            settled -> {
              if (settled) {
                return CompletableFuture.completedFuture(DONE);
              }
              // After a restore that is expected of every conversation that members hand back.
              if (!isClosed()) {
                LOG.error(
                    "Freezing {}: this shard lacks entry {}, for which {} gave a receipt",
                    conversation,
                    receipt.head().index(),
                    receipt.node().subject());
                services.meters().counter("chainmail.conversations.frozen").increment();
              }
              Operation freeze = op().setFreeze(Protos.bytes(conversation)).build();
              return sequencer.commit(List.of(freeze)).thenApply(_ -> DONE);
            });
  }

  private CompletableFuture<RelayFrame> load(List<Append> runs) {
    services.cluster().onBulkLoad();
    return sequencer
        .commit(runs.stream().map(run -> op().setQuietAppend(run).build()).toList())
        .thenCompose(_ -> stored(() -> requireLanded(runs)));
  }

  private RelayFrame requireLanded(List<Append> runs) {
    for (Append frame : runs) {
      ProposedRun run = ProposedRun.of(frame, ProposedRun.CHECKED, 0, _ -> {});
      Head head = run.previous();
      for (Entry entry : run.entries()) {
        head = entry.headAfter(head);
      }
      ConversationId conversation = run.firstHeader().conversation();
      if (!reads.holds(conversation, head)) {
        throw new RequestRefused(
            Failure.Reason.BREAKS_RULES,
            "the run at " + frame.getIndex() + " does not extend " + conversation);
      }
    }
    return DONE;
  }

  private CompletableFuture<RelayFrame> save(
      Caller caller, ByteString conversation, Operation.Builder operation) {
    return stored(() -> reads.asMember(caller.user(), conversation))
        .thenCompose(_ -> sequencer.commit(List.of(operation.build())))
        .thenApply(_ -> DONE);
  }

  /** For answers that name a head: a leader that was deposed unawares must not give an old one. */
  private <T> CompletableFuture<T> fresh(Supplier<T> read, Traffic traffic) {
    Executor threads = traffic == Traffic.SYNCS ? syncers : readers;
    return sequencer.commit(List.of()).thenCompose(_ -> stored(read, threads));
  }

  private <T> CompletableFuture<T> stored(Supplier<T> read) {
    return stored(read, readers);
  }

  private <T> CompletableFuture<T> stored(Supplier<T> read, Executor threads) {
    return CompletableFuture.supplyAsync(
        () -> {
          requireLeading();
          T answer = read.get();
          requireLeading();
          return answer;
        },
        threads);
  }

  /** A former leader's store may lack a commit, or hold one that no witness has heard of. */
  private void requireLeading() {
    if (sequencer.isStopped()) {
      throw new CancellationException("the term has ended");
    }
  }

  @SuppressWarnings("NullAway") // The value of a CompletableFuture<Void>.
  private Void fail(Caller caller, DeviceFrame frame, Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    Failure failure =
        switch (cause) {
          case RequestRefused refusal -> refusal.failure();
          case MalformedException e -> Failures.of(Failure.Reason.MALFORMED, e.getMessage());
          case RejectedExecutionException _ ->
              Failures.forNow(Failure.Reason.BUSY, "the node is overloaded");
          case null, default -> {
            if (cause instanceof StorageException) {
              onFailure.accept(cause);
            }
            LOG.debug("Shard {} could not serve a {}", shard, frame.getKindCase(), cause);
            yield Failures.forNow(Failure.Reason.UNAVAILABLE, "the shard is changing leader");
          }
        };
    // A failure names no shard, and a sync waits for one answer from each.
    caller.answer(frame.hasSync() ? retry() : Failures.answer(frame, failure));
    return null;
  }

  private RelayFrame retry() {
    return RelayFrame.newBuilder().setRetry(Retry.newBuilder().setShard(shard)).build();
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }

  private static ByteString id(Caller caller) {
    return Protos.bytes(caller.device().id());
  }
}
