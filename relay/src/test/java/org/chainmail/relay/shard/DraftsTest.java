package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Discard;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.contention.ProposedRun;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.DraftSweep;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Rewriter;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.PutMark;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uncited chunks go, and whatever the order of events, a saved message keeps its own. */
@Timeout(120)
class DraftsTest implements Replica {
  private static final Tuning TUNING = new Tuning(64 << 20);
  private static final long UPLOADED_AT = 1_000_000;
  private static final long TOO_LATE = UPLOADED_AT + DraftSweep.DRAFT_LIFETIME.toMillis() + 1;
  private static final String PHOTO = "a photo of a wound ".repeat(50);

  private record Proposal(Command command, CompletableFuture<Void> applied) {}

  private final Staff staff = new Staff();
  private final BlockingQueue<Proposal> proposals = new LinkedBlockingQueue<>();
  private final BlockingQueue<RelayFrame> answers = new LinkedBlockingQueue<>();
  private final DraftSweep sweep = new DraftSweep();
  @TempDir Path folder;
  private ChainStore store;
  private Sequencer sequencer;
  private ConversationId id;
  private volatile boolean restored;

  @BeforeEach
  void foundAWard() throws IOException {
    store = new ChainStore(0, folder.resolve("store"), TUNING);
    Entry founding = staff.founding(List.of("alice", "bob"));
    id = founding.header().conversation();
    apply(op().setAppend(staff.run(Head.NONE, founding)).build());
    sequencer =
        new Sequencer(
            0,
            () -> 1,
            1,
            store,
            () -> Level.ONE,
            this,
            new ThreadScheduler(),
            Contention.Policy.OFFERS,
            _ -> Optional.empty(),
            new SimpleMeterRegistry(),
            Trace.unread(),
            _ -> {});
  }

  @AfterEach
  void close() {
    sequencer.stop();
    store.close();
  }

  @Test
  void onlyAnOldDraftThatNobodyCitedIsDiscarded() {
    apply(draft("alice", "abandoned"), draft("alice", "sent"), draft("alice", "sent by bob"));
    apply(upload("alice", "not a draft", false));
    apply(draft("bob", "not a draft"));
    apply(op().setAppend(citing("alice", "sent")).build());
    apply(op().setAppend(citing("bob", "sent by bob")).build());
    assertThat(sweep.step(store, TOO_LATE - 1)).isEmpty();

    apply(op().setDiscard(expired()).build());

    assertThat(holds("abandoned")).isFalse();
    assertThat(List.of("sent", "sent by bob", "not a draft")).allMatch(this::holds);
    assertThat(sweep.step(store, TOO_LATE)).isEmpty();
  }

  @Test
  void aDraftIsOldOnlyIfTheAuthoritysClockAgreesWithTheLeaders() throws IOException {
    SimulatedScheduler fast = new SimulatedScheduler(1);
    fast.runFor(Duration.ofMillis(TOO_LATE));
    SigningKey authority = SigningKey.generate(Ed25519.fastest());
    DirectoryState directory = new DirectoryState();
    directory.signHead(authority, UPLOADED_AT);
    apply(draft("alice", PHOTO));
    store.close();
    ShardServices services =
        new ShardServices(
            new OverloadTest.SlowLink(),
            fast,
            staff.node("n1"),
            staff.trust(),
            directory,
            TUNING,
            new DataDisk(() -> Long.MAX_VALUE, 0),
            new Budgets(Long.MAX_VALUE),
            Contention.Policy.OFFERS,
            new SimpleMeterRegistry(),
            Trace.unread(),
            Throwable::printStackTrace,
            Optional.empty());
    try (Shards shards = new Shards(services);
        ShardMachine leader = shards.open(0, folder.resolve("store"), this)) {
      leader.onLeaderStart(1);
      fast.runFor(Duration.ofSeconds(20));
      assertThat(proposals).isEmpty();

      directory.signHead(authority, TOO_LATE);
      fast.runFor(Duration.ofSeconds(20));
      assertThat(proposals.remove().command.getOperationsList()).anyMatch(Operation::hasDiscard);
    }
    store = new ChainStore(0, folder.resolve("store"), TUNING);
  }

  @Test
  void aMessageThatLandsAfterTheSweepLookedKeepsItsFile() {
    apply(draft("alice", PHOTO));
    Discard stale = expired();
    apply(op().setAppend(citing("alice", PHOTO)).build(), op().setDiscard(stale).build());
    assertThat(holds(PHOTO)).isTrue();
  }

  @Test
  void aMessageIsNotSavedWithoutItsFileUntilThatIsUploadedAgain() throws Exception {
    apply(draft("alice", PHOTO));
    sequencer.discard(expired());
    Proposal discard = proposals.take();
    assertThat(rejectionOf(citing("alice", PHOTO))).isEqualTo(Failure.Reason.BUSY);
    commit(discard);
    Failure.Reason reason;
    do { // The sequencer hears of the commit on its own thread.
      reason = rejectionOf(citing("alice", PHOTO));
    } while (reason == Failure.Reason.BUSY);
    assertThat(reason).isEqualTo(Failure.Reason.FILE_GONE);

    apply(draft("alice", PHOTO));
    sequencer.append(citing("alice", PHOTO), ProposedRun.CHECKED, 0, answers::add, _ -> {});
    commit(proposals.take());
    assertThat(store.chain(id).state().head().index()).isOne();
    assertThat(holds(PHOTO)).isTrue();
  }

  @Test
  void aDiscardThatFailedHoldsNoMessageUp() throws Exception {
    apply(draft("alice", PHOTO));
    sequencer.discard(expired());
    proposals.take().applied.completeExceptionally(new IOException("the log is busy"));

    CompletableFuture<Proposal> next =
        CompletableFuture.supplyAsync(() -> Uninterruptibles.takeUninterruptibly(proposals));
    while (!next.isDone()) {
      CompletableFuture<RelayFrame> busy = new CompletableFuture<>();
      sequencer.append(
          citing("alice", PHOTO), ProposedRun.CHECKED, 0, busy::complete, _ -> busy.complete(null));
      CompletableFuture.anyOf(busy, next).get();
    }
    assertThat(next.get().command.getOperations(0).hasAppend()).isTrue();
  }

  @Test
  void nothingIsDiscardedWhileARunIsUnderWay() throws Exception {
    apply(draft("alice", PHOTO));
    sequencer.append(citing("alice", PHOTO), ProposedRun.CHECKED, 0, answers::add, _ -> {});
    proposals.take();
    assertThat(isProposed(expired())).isFalse();
  }

  @Test
  void aRestoredShardKeepsDraftsBecauseTheEntriesThatItLostMayCiteThem() throws Exception {
    apply(draft("alice", PHOTO));
    restored = true;
    assertThat(isProposed(expired())).isFalse();
    restored = false;
    assertThat(isProposed(expired())).isTrue();
  }

  @Test
  void aMessageIsRejectedIfAnOrderThatIsYetToBeCarriedOutTakesItsFile()
      throws InterruptedException {
    apply(draft("alice", PHOTO), draft("alice", "cited again"));
    for (String chunk : List.of(PHOTO, "cited again", "cited again")) {
      apply(op().setAppend(citing("alice", chunk)).build());
    }
    ChainState state = store.chain(id).state();
    Entry order = staff.control("alice", state, new Control.Erase(3));
    apply(op().setAppend(staff.run(state.head(), order)).build());

    assertThat(holds(PHOTO)).isTrue();
    assertThat(rejectionOf(citing("bob", PHOTO))).isEqualTo(Failure.Reason.FILE_GONE);

    sequencer.append(citing("bob", "cited again"), ProposedRun.CHECKED, 0, answers::add, _ -> {});
    assertThat(proposals.take().command.getOperations(0).hasAppend()).isTrue();
  }

  @Test
  void aFrozenConversationKeepsThemToo() {
    apply(draft("alice", PHOTO), op().setFreeze(Protos.bytes(id)).build());
    apply(op().setDiscard(expired()).build());
    assertThat(holds(PHOTO)).isTrue();
  }

  @Test
  void aUserHasRoomForSoManyUncitedChunksAndTheSweepReachesThemAll() {
    UserId alice = new UserId("alice");
    apply(
        IntStream.range(0, Limits.UNCITED_CHUNKS)
            .mapToObj(i -> draft("alice", "chunk " + i))
            .toArray(Operation[]::new));
    assertThat(store.chunks().hasRoomFor(alice)).isFalse();
    assertThat(store.chunks().hasRoomFor(new UserId("alic"))).isTrue();
    apply(op().setAppend(citing("alice", "chunk 7")).build());
    assertThat(store.chunks().hasRoomFor(alice)).isTrue();

    for (List<Discard> found = sweep.step(store, TOO_LATE);
        !found.isEmpty();
        found = sweep.step(store, TOO_LATE)) {
      apply(op().setDiscard(found.getFirst()).build());
    }
    assertThat(IntStream.range(0, Limits.UNCITED_CHUNKS).filter(i -> holds("chunk " + i)))
        .containsExactly(7);
  }

  @Test
  void theDiskIsFreed() throws IOException {
    apply(draft("alice", PHOTO));
    assertThat(filesIn("before")).contains(PHOTO);
    apply(op().setDiscard(expired()).build());
    new Rewriter(0, () -> Long.MAX_VALUE, () -> 0).step(store);
    assertThat(filesIn("after")).doesNotContain(PHOTO);
  }

  private String filesIn(String newSnapshot) throws IOException {
    store.snapshot(folder.resolve(newSnapshot));
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder.resolve(newSnapshot))) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return all.toString();
  }

  /** Work is taken in order, so whatever came of the discard is proposed by the time of a mark. */
  private boolean isProposed(Discard discard) throws InterruptedException {
    sequencer.discard(discard);
    var _ = sequencer.commit(List.of(op().setMark(PutMark.getDefaultInstance()).build()));
    return proposals.take().command.getOperations(0).hasDiscard();
  }

  private Failure.Reason rejectionOf(Append run) throws InterruptedException {
    sequencer.append(run, ProposedRun.CHECKED, 0, answers::add, _ -> {});
    return answers.take().getRejected().getFailure().getReason();
  }

  private Discard expired() {
    List<Discard> found = sweep.step(store, TOO_LATE);
    assertThat(found).hasSize(1);
    return found.getFirst();
  }

  private Append citing(String user, String chunk) {
    ChainState state = store.chain(id).state();
    return staff
        .run(state.head(), staff.message(user, state, "see the file"))
        .addChunks(Protos.bytes(digest(chunk)))
        .build();
  }

  private Operation draft(String user, String chunk) {
    return upload(user, chunk, true);
  }

  private Operation upload(String user, String chunk, boolean draft) {
    PutChunk.Builder put =
        PutChunk.newBuilder()
            .setConversation(Protos.bytes(id))
            .setData(ByteString.copyFromUtf8(chunk))
            .setDraft(draft);
    return op().setUser(user).setAtMillis(UPLOADED_AT).setChunk(put).build();
  }

  private boolean holds(String chunk) {
    return store.chunks().chunk(id, digest(chunk)).isPresent();
  }

  private static Hash digest(String chunk) {
    return Hash.digest(chunk.getBytes(StandardCharsets.UTF_8));
  }

  private void commit(Proposal proposal) {
    apply(proposal.command.getOperationsList().toArray(Operation[]::new));
    proposal.applied.complete(null);
  }

  private void apply(Operation... operations) {
    Command command = Command.newBuilder().addAllOperations(List.of(operations)).build();
    Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] command) {
    try {
      Proposal proposal = new Proposal(Command.parseFrom(command), new CompletableFuture<>());
      proposals.add(proposal);
      return proposal.applied;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean mayHaveLostData() {
    return restored;
  }

  @Override
  public void reportDamage(Throwable cause) {
    throw new AssertionError(cause);
  }
}
