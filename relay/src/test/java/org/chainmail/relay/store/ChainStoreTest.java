package org.chainmail.relay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.Wrap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainStoreTest {
  private static final Tuning TUNING = new Tuning(64 << 20);
  private static final UserId BOB = new UserId("bob");

  private final Staff staff = new Staff();
  @TempDir Path folder;
  private ChainStore store;
  private ConversationId id;
  private long freeBytes = Long.MAX_VALUE;
  private long nowNanos;

  /** Each look at the clock finds it a second later. */
  private final Rewriter rewriter =
      new Rewriter(0, () -> freeBytes, () -> nowNanos += 1_000_000_000L);

  private final DirectoryState directory = new DirectoryState();

  @BeforeEach
  void open() throws IOException {
    store = new ChainStore(0, folder, TUNING);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void ofTwoRunsForOnePositionOnlyTheFirstLands() {
    found(List.of("alice", "bob"));
    ChainState base = state();
    var stop = staff.run(base.head(), staff.message("alice", base, "stop"));
    var give = staff.run(base.head(), staff.message("bob", base, "give"));
    var outcome = apply(op().setAppend(stop), op().setAppend(give));
    assertThat(outcome.missed()).containsExactly(id);
    assertThat(outcome.landed().getFirst().entries()).isEqualTo(stop.getEntriesList());
    assertThat(state().head().index()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void aFollowerThatCopiesHoldsWhatJudgingWouldHaveStored(int members, @TempDir Path other)
      throws IOException {
    List<String> users = IntStream.range(0, members).mapToObj(i -> "nurse" + i).toList();
    Entry entry = staff.founding(users);
    id = entry.header().conversation();
    List<Operation> log = new ArrayList<>();
    ChainState expected = ChainState.empty(id);
    for (int i = 0; i < 1100; i++) {
      Append run = staff.run(state().head(), entry).build();
      expected = judged(run).fits().state();
      log.add(logged(run));
      log.add(log.getLast()); // A leader's wrong guess, which must land nowhere.
      apply(op().setAppend(run));
      String user = users.get(i % members);
      entry =
          i % 7 == 0
              ? staff.control(user, state(), new Control.Voided())
              : staff.message(user, state(), "round " + i);
    }
    assertThat(log).anyMatch(Operation::hasPackedRuns);

    try (ChainStore follower = new ChainStore(0, other, TUNING)) {
      for (List<Operation> some : Lists.partition(log, 9)) {
        byte[] command = Command.newBuilder().addAllOperations(some).build().toByteArray();
        var parsed = List.of(ParsedCommand.parse(ByteBuffer.wrap(command)));
        Transaction.apply(follower, follower.appliedPosition() + 1, parsed, _ -> false);
      }
      assertThat(follower.chain(id).state()).isEqualTo(expected).isEqualTo(state());
      assertThat(follower.entries(id).served(state(), 0, 1099, Integer.MAX_VALUE))
          .isEqualTo(store.entries(id).served(state(), 0, 1099, Integer.MAX_VALUE));
      assertThat(follower.statement(state(), 1050)).isEqualTo(store.statement(state(), 1050));
    }
  }

  @Test
  void aCertificateIsCarriedUntilARunWithItHasLanded() {
    found(List.of("alice", "bob"));
    ByteString certificate = Protos.bytes(staff.device("bob").certificate().encode());
    List<Boolean> carried = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Operation run =
          logged(staff.run(state().head(), staff.message("bob", state(), "give")).build());
      carried.add(Bytes.indexOf(run.toByteArray(), certificate.toByteArray()) >= 0);
      if (i > 0) {
        apply(run.toBuilder());
      }
    }
    assertThat(carried).containsExactly(true, true, false);
    assertThat(store.entries(id).entry(2).sender()).isEqualTo(staff.device("bob").certificate());
  }

  @Test
  void aPackedRunDoesNotLandInAFrozenConversation() {
    found(List.of("alice"));
    Append run = staff.run(state().head(), staff.message("alice", state(), "give")).build();
    Operation.Builder packed = logged(run).toBuilder();
    assertThat(apply(op().setFreeze(Protos.bytes(id)), packed).missed()).containsExactly(id);
    assertThat(state().head().index()).isZero();
  }

  /** The kill comes during a sync: the logs are written, and the record of their ends is not. */
  @ParameterizedTest
  @ValueSource(strings = {"stop dose", "stop dosd", "stop"})
  void aKilledStoreIsBackAtItsLastSyncWhateverBecameOfLaterWrites(
      String onDisk, @TempDir Path killed) throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "give dose"));
    store.sync();
    ChainState synced = state();
    Path copy = Files.createDirectory(killed.resolve("db"));
    for (Path file : storeFiles()) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    Entry later = staff.message("alice", state(), "stop dose");
    append(later);
    store.sync();
    for (Path file : storeFiles()) {
      if (file.toString().endsWith(".segment")) {
        String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(
            copy.resolve(file.getFileName()),
            bytes.replace("stop dose", onDisk),
            StandardCharsets.ISO_8859_1);
      }
    }
    ChainState whole = state();
    store.close();

    store = new ChainStore(0, killed, TUNING);
    assertThat(store.appliedPosition()).isEqualTo(2);
    assertThat(replayed()).isEqualTo(state()).isEqualTo(synced);
    append(later);
    store.sync();
    assertThat(replayed()).isEqualTo(state()).isEqualTo(whole);
  }

  private List<Path> storeFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("db"))) {
      return files.toList();
    }
  }

  @Test
  void theLevelOnlyRisesAndOutlastsARestart() throws IOException {
    assertThat(store.level()).isEqualTo(Level.ONE);
    apply(op().setLevel(2), op().setLevel(1));
    reopen();
    assertThat(store.level()).isEqualTo(Level.TWO);
    assertThatThrownBy(() -> apply(op().setLevel(Level.NEWEST.number() + 1)))
        .hasMessageContaining("a later release");
  }

  @Test
  void anUnknownFieldIsNeverSkipped() throws IOException {
    found(List.of("alice"));
    store.sync();
    UnknownFieldSet unknown = UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build();
    var run = staff.run(state().head(), staff.message("alice", state(), "give"));
    assertThatThrownBy(() -> apply(op().setAppend(run).setUnknownFields(unknown)))
        .hasMessageContaining("[999] of Operation");
    reopen();
    assertThatThrownBy(() -> apply(op().setLevel(2), op().setAppend(run.setUnknownFields(unknown))))
        .hasMessageContaining("[999] of Append");
    reopen();
    assertThat(state().head().index()).isZero();
  }

  @Test
  void halfOfACommandIsNeverSaved() throws IOException {
    found(List.of("alice"));
    store.sync();
    var run = op().setAppend(staff.run(state().head(), staff.message("alice", state(), "give")));
    assertThatThrownBy(() -> apply(run, op())).hasMessageContaining("a later release");
    assertThatThrownBy(store::sync).hasMessageContaining("a later release");
    reopen();
    assertThat(store.appliedPosition()).isOne();
    assertThat(state().head().index()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "entries"})
  void aStoreWhoseSyncedFileIsCutShortOrMissingDoesNotOpen(String log) throws IOException {
    found(List.of("alice"));
    store.close();
    Path file = folder.resolve("db").resolve(log + "-000000000000000.segment");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    assertThatThrownBy(this::open).isInstanceOf(IOException.class);
    Files.delete(file);
    assertThatThrownBy(this::open).isInstanceOf(IOException.class);
  }

  @Test
  void theTablesLogStaysNearTheTablesSize(@TempDir Path snapshots) throws IOException {
    found(List.of("alice", "bob"));
    for (int i = 0; i < 40; i++) {
      append(staff.message("alice", state(), "round " + i));
      store.snapshot(snapshots.resolve("after-" + i));
    }
    ChainState before = state();
    reopen();
    assertThat(state()).isEqualTo(before);
    assertThat(folder.resolve("db").toFile().list((_, name) -> name.startsWith("table")))
        .hasSizeLessThan(8);
  }

  private Operation logged(Append run) {
    CommandWriter command = new CommandWriter();
    command.add(judged(run), store);
    return command.finish().command().getOperations(0);
  }

  private JudgedRun judged(Append run) {
    List<Entry> entries = Protos.entries(id, run.getEntriesList());
    Extension verdict = Extension.of(state(), entries, index -> store.hashAt(id, index));
    return new JudgedRun(run, entries, (Extension.Fits) verdict);
  }

  @Test
  void anEntrysAgeCountsThoseStoredSince() throws IOException {
    found(List.of("alice"));
    for (int index = 1; index <= 16; index++) {
      append(staff.message("alice", state(), "note"));
      assertThat(store.age(id, index)).isZero();
    }
    store.close();
    open();
    assertThat(store.age(id, 3)).isEqualTo(13);
  }

  @Test
  void aRelinkOfALandedEntryDoesNotLandAgain() {
    found(List.of("alice"));
    Entry entry = staff.message("alice", state(), "give");
    append(entry);
    assertThat(append(entry).missed()).containsExactly(id);
    assertThat(state().head().index()).isOne();
  }

  @Test
  void aRemovedMemberIsOwedTheRemovalAndNothingAfterIt() {
    found(List.of("alice", "bob", "carol"));
    Entry removal = staff.removal("alice", state(), "bob");
    Head removed = removal.headAfter(state().head());
    Entry next = staff.control("carol", state(), new Control.Voided());
    var outcome =
        apply(
            op().setAppend(staff.run(state().head(), removal)),
            op().setAppend(staff.run(removed, next)));
    assertThat(outcome.landed())
        .extracting(Landed::removed)
        .containsExactly(List.of(BOB), List.of());
    assertThat(store.readableThrough(state(), BOB)).isOne();
    assertThat(store.readableThrough(state(), new UserId("mallory"))).isEqualTo(-1);
    assertThat(store.conversationsOf(BOB, Hash.ZERO, 9))
        .containsExactly(new ChainStore.Membership(id, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20, 400})
  void aReopenedStoreGivesTheSameStateReceiptsAndCheckpoints(int members) throws IOException {
    List<String> users = IntStream.range(0, members).mapToObj(i -> "nurse" + i).toList();
    found(users);
    List<Statement> statements = new ArrayList<>(List.of(state().statement()));
    for (int i = 0; i < 1100; i++) {
      append(staff.message(users.get(i % members), state(), "round " + i));
      statements.add(state().statement());
    }
    ChainState before = state();
    reopen();
    assertThat(state().encode()).isEqualTo(before.encode());
    for (int index : List.of(0, 1, 1022, 1023, 1024, 1099, 1100)) {
      assertThat(store.statement(state(), index)).isEqualTo(statements.get(index));
    }
    assertThat(ChainState.fromSnapshot(store.checkpoint(id, 1100).orElseThrow()).statement())
        .isEqualTo(statements.get(1023));
  }

  @Test
  void everyEntryIsServedAsItWasSentAndIsProved() throws IOException {
    List<String> users = List.of("alice", "bob", "carol");
    found(users);
    List<ChainState> states = new ArrayList<>(List.of(state()));
    List<ByteString> sent = new ArrayList<>();
    for (int i = 0; i < 1100; i++) {
      ChainState base = states.get(Math.max(0, i - i % 3));
      String user = users.get(i % 3);
      Entry entry =
          i % 300 == 0
              ? staff.control(
                  user, base, new Control.Members(List.of(), List.of(new Control.Seat(BOB, true))))
              : staff.message(user, base, "x".repeat(i));
      Append run = staff.run(state().head(), entry).build();
      assertThat(apply(op().setAppend(run)).missed()).isEmpty();
      sent.add(run.getEntries(0));
      states.add(state());
    }
    reopen();

    assertThat(store.entries(id).served(state(), 1, 1100, Integer.MAX_VALUE)).isEqualTo(sent);
    for (ChainState earlier : states) {
      List<Hash> path = Merkle.path(store.entries(id), earlier.head().index(), states.size());
      assertThat(state().statement().includes(earlier.head(), path)).isTrue();
    }
  }

  @Test
  void aMessageKeepsItsEpochOnceThatIsClosedAndItsBodyErased() {
    found(List.of("alice", "bob", "carol"));
    List<Entry> sent = new ArrayList<>();
    for (String leaver : List.of("bob", "carol")) {
      for (int i = 0; i < 150; i++) {
        sent.add(staff.message("alice", state(), "dose " + i));
        append(sent.getLast());
      }
      sent.add(staff.removal("alice", state(), leaver));
      append(sent.getLast());
      Hash next = Hash.digest(leaver.getBytes(StandardCharsets.UTF_8));
      var opening = new Control.Epoch(next, state().access().closings(), new byte[0]);
      sent.add(staff.control("alice", state(), opening));
      append(sent.getLast());
    }
    append(staff.control("alice", state(), new Control.Erase(290)));
    Eraser.eraseOrdered(store);
    rewriter.step(store);

    assertThat(store.entries(id).entry(289).isErased()).isTrue();
    for (int i = 0; i < sent.size(); i++) {
      Entry served = Entry.decode(id, store.entries(id).served(state(), i + 1).toByteArray());
      assertThat(served.header()).isEqualTo(sent.get(i).header());
    }
  }

  @Test
  void aStoreOfTheFirstReleaseIsReadExtendedAndErased(@TempDir Path snapshot) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/fixtures/format-1.zip"));
        Stream<Path> files = Files.list(zip.getPath("/"))) {
      for (Path file : files.toList()) {
        Files.copy(file, snapshot.resolve(file.getFileName().toString()));
      }
    }
    store.close();
    ChainStore.restore(snapshot, folder, TUNING);
    open();
    var memberships = store.conversationsOf(new UserId("nurse1"), Hash.ZERO, 9);
    assertThat(memberships).hasSize(2);
    assertThat(store.appliedPosition()).isEqualTo(74);

    for (ChainStore.Membership membership : memberships) {
      id = membership.conversation();
      assertThat(state().head().index()).isEqualTo(36);
      for (int i = 0; i < 30; i++) {
        append(staff.message("nurse1", state(), i < 20 ? "old result" : "new result"));
        assertThat(replayed().statement()).isEqualTo(state().statement());
      }
      append(staff.control("nurse1", state(), new Control.Erase(57)));
    }
    assertThat(onDisk()).contains("old result");
    Eraser.eraseOrdered(store);
    rewriter.step(store);

    assertThat(onDisk()).contains("new result").doesNotContain("old result");
    assertThat(replayed().statement()).isEqualTo(state().statement());
  }

  /** The state that a device reaches from the served entries, each checked against its proof. */
  private ChainState replayed() {
    StoredEntries entries = store.entries(id);
    History history =
        new History() {
          @Override
          public Hash hashAt(long index) {
            return entries.hashAt(index);
          }

          @Override
          public long erasedBefore() {
            return state().access().erasedBefore();
          }
        };
    ChainState state = ChainState.empty(id);
    for (long index = 0; index <= state().head().index(); index++) {
      state =
          ((Verdict.Extends) ChainRules.extendUnsigned(state, entries.entry(index), history))
              .state();
      assertThat(Merkle.root(entries, index + 1)).isEqualTo(state.frontier().root());
    }
    return state;
  }

  @Test
  void aSnapshotRestoresExactlyWhatItHeld(@TempDir Path elsewhere) throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "kept"));
    Head head = state().head();
    store.snapshot(elsewhere.resolve("snapshot"));
    append(staff.message("alice", state(), "after"));
    store.close();
    ChainStore.restore(elsewhere.resolve("snapshot"), folder, TUNING);
    open();
    assertThat(state().head()).isEqualTo(head);
    assertThat(store.appliedPosition()).isEqualTo(2);
  }

  @Test
  void copiesThatACrashLeftDuringARestoreAreDeleted() throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "to be erased"));
    store.snapshot(folder.resolve("incoming"));
    store.snapshot(folder.resolve("outgoing"));
    store.close();
    open();
    assertThat(folder.toFile().list()).containsExactly("db");
  }

  @Test
  void aStoredWrapIsNeverOverwrittenAndAGrantClearsTheWish() {
    found(List.of("alice", "bob"));
    Hash bob = staff.device("bob").certificate().id();
    var wish = KeysWanted.newBuilder().setConversation(Protos.bytes(id));
    apply(op().setDevice(Protos.bytes(bob)).setWish(wish));
    assertThat(store.summary(id).keysWanted()).isTrue();
    grant(bob, "good");
    grant(bob, "spoiled");
    assertThat(store.summary(id).keysWanted()).isFalse();
    assertThat(store.keys().wraps(id, bob, List.of(Staff.EPOCH)))
        .extracting(wrap -> wrap.getSealed().toStringUtf8())
        .containsExactly("good");
  }

  @Test
  void aFrozenConversationTakesNoAppendsEvenAfterARestart() throws IOException {
    found(List.of("alice"));
    apply(op().setFreeze(Protos.bytes(id)));
    reopen();
    assertThat(append(staff.message("alice", state(), "give")).missed()).containsExactly(id);
  }

  @Test
  void orderedErasureLeavesNoTraceOnDiskAndTheChainStillVerifies(@TempDir Path elsewhere)
      throws IOException {
    found(List.of("alice"));
    ByteString photo = ByteString.copyFromUtf8("old photo ".repeat(50));
    Hash digest = Hash.digest(photo.toByteArray());
    apply(op().setChunk(PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(photo)));
    var old = staff.run(state().head(), staff.message("alice", state(), "old result"));
    apply(op().setAppend(old.addChunks(Protos.bytes(digest))));
    append(staff.message("alice", state(), "new result"));
    store.snapshot(elsewhere.resolve("flushed"));
    assertThat(onDisk()).contains("old result", "old photo");

    append(staff.control("alice", state(), new Control.Erase(2)));
    assertThat(Eraser.eraseOrdered(store)).isTrue();
    assertThat(Eraser.eraseOrdered(store)).isFalse();
    reopen();
    rewriter.step(store);
    assertThat(onDisk()).contains("new result").doesNotContain("old result", "old photo");
    assertThat(store.chunks().chunk(id, digest)).isEmpty();
    Entry erased = store.entries(id).entry(1);
    assertThat(erased.isErased()).isTrue();
    Head produced = erased.headAfter(new Head(0, store.entries(id).hashBefore(1)));
    assertThat(erased.isAuthentic(produced, staff.trust())).isTrue();
  }

  @Test
  void whatIsHandedBackAfterASuccessorsOrderToEraseLeavesNoTraceOnDisk() throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "old result"));
    apply(op().setFreeze(Protos.bytes(id)));
    apply(op().setLateErasure(Protos.bytes(lateOrderToEraseBefore(4).encode())));
    Eraser.eraseOrdered(store);

    for (String text : List.of("lost result", "lost dose", "kept note")) {
      apply(op().setReturned(staff.run(state().head(), staff.message("alice", state(), text))));
    }
    reopen();
    Eraser.eraseOrdered(store);
    rewriter.step(store);

    assertThat(onDisk())
        .contains("kept note")
        .doesNotContain("old result", "lost result", "lost dose");
  }

  @Test
  void aFileThatWasHandedBackGoesOnlyWithTheLastMessageOfItsPart() throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "old result"));
    apply(op().setFreeze(Protos.bytes(id)));
    apply(op().setReturned(staff.run(state().head(), staff.message("alice", state(), "a photo"))));
    ByteString photo = ByteString.copyFromUtf8("lost photo");
    PutChunk.Builder chunk = PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(photo);
    apply(op().setUser("alice").setChunk(chunk));

    apply(op().setLateErasure(Protos.bytes(lateOrderToEraseBefore(2).encode())));
    Eraser.eraseOrdered(store);
    assertThat(store.chunks().chunk(id, Hash.digest(photo.toByteArray()))).contains(photo);
    assertThat(LateOrders.coverAllOf(store, id)).isFalse();

    apply(op().setLateErasure(Protos.bytes(lateOrderToEraseBefore(3).encode())));
    Eraser.eraseOrdered(store);
    reopen();
    rewriter.step(store);
    assertThat(onDisk()).doesNotContain("lost photo");
    assertThat(LateOrders.coverAllOf(store, id)).isTrue();
  }

  /** Its proof is the leader's to judge, so this one has none. */
  private LateErasure lateOrderToEraseBefore(long index) {
    Entry order = staff.control("alice", state(), new Control.EraseEarlier(id, index));
    return new LateErasure(
        List.of(store.entries(id).entry(0)),
        List.of(),
        Receipt.sign(state().statement(), staff.node("n1")),
        new LateErasure.Placed(state().head(), order, List.of()),
        Optional.empty());
  }

  @Test
  void erasureGivesTheSpaceBackAndLeavesASnapshotAsItWas(@TempDir Path elsewhere)
      throws IOException {
    found(List.of("alice"));
    for (int i = 0; i < 30; i++) {
      append(staff.message("alice", state(), "old result".repeat(20_000)));
    }
    store.snapshot(elsewhere.resolve("snapshot"));
    append(staff.control("alice", state(), new Control.Erase(31)));
    Eraser.eraseOrdered(store);
    rewriter.step(store);
    assertThat(onDisk()).hasSizeLessThan(500_000);
    assertThat(replayed()).isEqualTo(state());

    store.close();
    ChainStore.restore(elsewhere.resolve("snapshot"), folder, TUNING);
    open();
    assertThat(store.entries(id).entry(30).isErased()).isFalse();
    assertThat(replayed()).isEqualTo(state());
  }

  @Test
  void erasingOftenOrOnAFullDiskDoesNotCopyTheShardEachTime(@TempDir Path elsewhere) {
    found(List.of("alice"));
    store.snapshot(elsewhere.resolve("flushed"));
    freeBytes = 100;
    assertThat(eraseOneLeavesGarbage()).isTrue();
    freeBytes = Long.MAX_VALUE;
    nowNanos += Duration.ofHours(1).toNanos();
    assertThat(eraseOneLeavesGarbage()).isFalse();
    assertThat(eraseOneLeavesGarbage()).isTrue();
    nowNanos += Duration.ofHours(1).toNanos();
    rewriter.step(store);
    assertThat(Erased.BODIES.isIn(store.files())).isFalse();
  }

  @Test
  void anErasedBodyIsNeverServedThoughNoUpkeepHasRun() {
    found(List.of("alice"));
    append(staff.message("alice", state(), "old result"));
    append(staff.message("alice", state(), "new result"));
    append(staff.control("alice", state(), new Control.Erase(2)));

    assertThat(Protos.entries(id, store.entries(id).served(state(), 0, 3, 1 << 20)))
        .extracting(Entry::isErased)
        .containsExactly(false, true, false, false);
  }

  @Test
  void aRevokedDevicesWrapsLeaveTheFilesAndNoLaterOneIsKept(@TempDir Path elsewhere)
      throws IOException {
    found(List.of("alice", "bob", "carol"));
    Certificate bob = staff.device("bob").certificate();
    grant(bob.id(), "key for bob");
    grant(staff.device("carol").certificate().id(), "key for carol");
    append(staff.removal("alice", state(), "bob"));
    store.snapshot(elsewhere.resolve("flushed"));

    staff.revoke(bob, directory);
    WrapPurge.due(store, directory).run();
    grant(bob.id(), "late key for bob");
    rewriter.step(store);

    assertThat(store.keys().wraps(id, bob.id(), List.of())).isEmpty();
    assertThat(onDisk()).contains("key for carol").doesNotContain("key for bob");
  }

  @Test
  void aFrozenConversationTakesBackOnlyLostEntriesThatExtendIt() {
    found(List.of("alice", "bob"));
    ChainState founded = state();
    Entry kept = staff.message("alice", founded, "kept");
    Entry rival = staff.message("bob", founded, "on another branch");
    append(kept);
    Entry lost = staff.message("alice", state(), "lost");
    ByteString signed = staff.run(state().head(), lost).getEntries(0);
    apply(op().setFreeze(Protos.bytes(id)));

    apply(op().setReturned(staff.run(founded.head(), rival).addEntries(signed)));
    assertThat(state().head().index()).isOne();
    apply(op().setReturned(staff.run(founded.head(), kept).addEntries(signed)));
    assertThat(store.entries(id).served(state(), 2)).isEqualTo(signed);
    assertThat(append(staff.message("alice", state(), "new")).missed()).containsExactly(id);
  }

  private boolean eraseOneLeavesGarbage() {
    append(staff.message("alice", state(), "result"));
    long index = state().head().index();
    append(staff.control("alice", state(), new Control.Erase(index + 1)));
    ByteString served = store.entries(id).served(state(), index);
    assertThat(Entry.decode(id, served.toByteArray()).isErased()).isTrue();
    Eraser.eraseOrdered(store);
    rewriter.step(store);
    boolean left = Erased.BODIES.isIn(store.files());
    assertThat(store.entries(id).entry(index).isErased()).isEqualTo(!left);
    return left;
  }

  @Test
  void theFilesOfManyFlushesAreMerged(@TempDir Path snapshots) throws IOException {
    found(List.of("alice"));
    int flushes = Rewriter.BLOB_FILES_ALLOWED + 2;
    for (int i = 0; i < flushes; i++) {
      append(staff.message("alice", state(), "round " + i));
      ByteString photo = ByteString.copyFromUtf8(("photo " + i).repeat(50));
      apply(op().setChunk(PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(photo)));
      store.snapshot(snapshots.resolve("after-" + i));
    }
    assertThat(filesHolding("round ")).isEqualTo(flushes);
    assertThat(filesHolding("photo ")).isEqualTo(flushes);

    nowNanos += TimeUnit.MINUTES.toNanos(1);
    rewriter.step(store);

    assertThat(filesHolding("round ")).isLessThan(FileSizes.MERGED_AT_A_TIME);
    assertThat(filesHolding("photo ")).isOne();
    assertThat(replayed().statement()).isEqualTo(state().statement());
  }

  private long filesHolding(String text) throws IOException {
    store.close();
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> holds(file, text)).count();
    } finally {
      open();
    }
  }

  @Test
  void aFlippedBitInAMessageThatNobodyReadsIsFound(@TempDir Path snapshots) throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "stop dose"));
    flushAndClose();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path blob : files.filter(ChainStoreTest::holdsTheMessage).toList()) {
        String bytes = Files.readString(blob, StandardCharsets.ISO_8859_1);
        Files.writeString(
            blob, bytes.replace("stop dose", "stop dosd"), StandardCharsets.ISO_8859_1);
      }
    }
    open();
    assertThatThrownBy(() -> checkNewSnapshot(snapshots))
        .isInstanceOfSatisfying(
            StorageException.class,
            e -> assertThat(e.kind()).isEqualTo(StorageException.Cause.DAMAGE));
  }

  @Test
  void aMissingFileOfAttachmentsIsDamageAndNotAFailingDisk(@TempDir Path snapshots)
      throws IOException {
    found(List.of("alice"));
    ByteString photo = ByteString.copyFromUtf8("stop dose ".repeat(50));
    apply(op().setChunk(PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(photo)));
    flushAndClose();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path blob : files.filter(ChainStoreTest::holdsTheMessage).toList()) {
        Files.delete(blob);
      }
    }
    open();
    assertThatThrownBy(() -> checkNewSnapshot(snapshots))
        .isInstanceOfSatisfying(
            StorageException.class,
            e -> assertThat(e.kind()).isEqualTo(StorageException.Cause.DAMAGE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"entries-.*", "table-.*", ".*blob", ".*sst", "MANIFEST-.*"})
  void aSnapshotOfAFileWithAFlippedBitFailsItsCheck(String names, @TempDir Path snapshots)
      throws IOException {
    found(List.of("alice"));
    append(staff.message("alice", state(), "stop dose"));
    upload("scan");
    Path snapshot = snapshots.resolve("snapshot");
    store.snapshot(snapshot);
    Set<String> all = Set.of(snapshot.toFile().list());
    ChainStore.check(snapshot, 3, all, TUNING);
    assertThat(snapshot.toFile().list()).containsExactlyInAnyOrderElementsOf(all);

    Path file =
        snapshot.resolve(all.stream().filter(n -> n.matches(names)).findAny().orElseThrow());
    byte[] whole = Files.readAllBytes(file);
    for (int at : List.of(0, 9, 40, whole.length / 2, whole.length - 1)) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      Files.write(file, flipped);
      assertThatThrownBy(() -> ChainStore.check(snapshot, 3, all, TUNING), "at byte %d", at)
          .isInstanceOfSatisfying(
              StorageException.class,
              e -> assertThat(e.kind()).isEqualTo(StorageException.Cause.DAMAGE));
    }
  }

  @Test
  void aSnapshotThatLacksAFileOrACommandFailsItsCheck(@TempDir Path snapshots) throws IOException {
    found(List.of("alice"));
    for (String text : List.of("a", "b", "c")) {
      append(staff.message("alice", state(), text));
      store.snapshot(snapshots.resolve(text));
    }
    Path last = snapshots.resolve("c");
    ChainStore.check(last, 4, Set.of(), TUNING);
    assertThatThrownBy(() -> ChainStore.check(last, 5, Set.of(), TUNING))
        .hasMessageContaining("lost its last writes");
    Files.delete(
        last.resolve(
            Stream.of(last.toFile().list())
                .filter(n -> n.startsWith("entries-"))
                .sorted()
                .toList()
                .get(1)));
    assertThatThrownBy(() -> ChainStore.check(last, 4, Set.of(), TUNING))
        .isInstanceOf(StorageException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStoreWhoseManifestLostItsTailDoesNotOpen(int flushesKept, @TempDir Path snapshots)
      throws IOException {
    Path manifest =
        storeFiles().stream()
            .filter(f -> f.toString().contains("MANIFEST"))
            .findAny()
            .orElseThrow();
    found(List.of("alice"));
    List<Long> sizes = new ArrayList<>();
    for (String scan : List.of("a", "b", "c")) {
      sizes.add(Files.size(manifest));
      upload(scan);
      store.snapshot(snapshots.resolve(scan));
    }
    append(staff.message("alice", state(), "one more"));
    store.close();
    Files.write(
        manifest,
        Arrays.copyOf(Files.readAllBytes(manifest), sizes.get(flushesKept).intValue() + 5));
    assertThatThrownBy(this::open).isInstanceOf(IOException.class);
  }

  private void checkNewSnapshot(Path snapshots) throws IOException {
    Path snapshot = snapshots.resolve("new");
    store.snapshot(snapshot);
    ChainStore.check(snapshot, store.appliedPosition(), Set.of(snapshot.toFile().list()), TUNING);
  }

  private void upload(String text) {
    ByteString photo = ByteString.copyFromUtf8(text.repeat(500));
    apply(op().setChunk(PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(photo)));
  }

  private static boolean holdsTheMessage(Path file) {
    return holds(file, "stop dose");
  }

  private static boolean holds(Path file, String text) {
    try {
      return Files.isRegularFile(file)
          && Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes the store meanwhile, because an open one deletes files in the background. */
  private String onDisk() throws IOException {
    store.close();
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        all.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    open();
    return all.toString();
  }

  private void grant(Hash device, String sealed) {
    var wrap =
        Wrap.newBuilder()
            .setDevice(Protos.bytes(device))
            .setEpoch(Protos.bytes(Staff.EPOCH))
            .setSealed(ByteString.copyFromUtf8(sealed));
    apply(
        op().setDevice(Protos.bytes(staff.device("alice").certificate().id()))
            .setGrant(Grant.newBuilder().setConversation(Protos.bytes(id)).addWraps(wrap)));
  }

  private void flushAndClose() {
    store.sync();
    store.files().database().rewriteFamily(Table.META);
    store.close();
  }

  private void reopen() throws IOException {
    store.close();
    open();
  }

  private void found(List<String> members) {
    Entry founding = staff.founding(members);
    id = founding.header().conversation();
    append(founding);
  }

  private ChainState state() {
    return store.chain(id).state();
  }

  private Transaction.Outcome append(Entry entry) {
    return apply(op().setAppend(staff.run(state().head(), entry)));
  }

  private Transaction.Outcome apply(Operation.Builder... operations) {
    Command.Builder command = Command.newBuilder();
    Stream.of(operations).forEach(command::addOperations);
    return Transaction.apply(
        store,
        store.appliedPosition() + 1,
        List.of(ParsedCommand.unjudged(command.build())),
        directory::isRevoked);
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }
}
