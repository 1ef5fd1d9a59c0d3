package org.chainmail.relay.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Discard;
import org.chainmail.relay.command.Operation;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.Wrap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an erasure and a revocation write, in stores of two sizes, new or from below level 4. */
class RewritingCostTest {
  private static final int FILE_BYTES = 256 << 10;
  private static final Tuning AS_RELEASED = new Tuning(64 << 20);
  private static final Tuning TUNING = new Tuning(AS_RELEASED.databases, FILE_BYTES);

  /** RocksDB's own small files, and its table of what changed. */
  private static final int BOOKKEEPING_BYTES = 64 << 10;

  private final Staff staff = new Staff();
  private final Certificate lostPhone = staff.device("bob").certificate();
  private final DirectoryState directory = new DirectoryState();
  private final List<ByteString> scans = new ArrayList<>();
  private final List<Wrap> keptWraps = new ArrayList<>();

  @TempDir Path folder;
  @TempDir Path snapshots;
  private ChainStore store;
  private ConversationId archive;
  private ConversationId patient;
  private long freeBytes = Long.MAX_VALUE;
  private long nowNanos;

  @BeforeEach
  void open() throws IOException {
    store = new ChainStore(0, folder, AS_RELEASED);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource({"4, 10", "4, 100", "3, 10", "3, 100"})
  void anErasureAndARevocationWriteFewFilesAndNeedRoomForOne(int level, int size)
      throws IOException {
    fill(level, size);
    apply(op().setLevel(4));
    for (int i = 0; i < 10; i++) {
      tidy();
    }
    assertThat(onDisk()).contains("wound photo", "wound note", "key for bob");
    freeBytes = 2 * FILE_BYTES;

    assertThat(bytesWrittenBy(this::erasePatient)).isLessThan(2.2 * FILE_BYTES + BOOKKEEPING_BYTES);
    assertThat(bytesWrittenBy(this::revoke)).isLessThan(2 * FILE_BYTES + BOOKKEEPING_BYTES);

    assertHoldsAllElse();
  }

  @Test
  void whatIsErasedBeforeItHasMovedLeavesNoTrace() throws IOException {
    fill(3, 3);
    store.snapshot(snapshots.resolve("flushed"));
    apply(op().setLevel(4));
    erasePatient();
    revoke();
    Eraser.eraseOrdered(store);
    WrapPurge.due(store, directory).run();
    tidy();
    tidy();
    assertHoldsAllElse();
    assertThat(onDisk().split("scan 1 begins", -1)).as("one copy").hasSize(2);
  }

  @Test
  void withoutRoomNothingMovesAndAllIsServed() throws IOException {
    fill(3, 3);
    store.snapshot(snapshots.resolve("flushed"));
    apply(op().setLevel(4));
    freeBytes = 1000;
    tidy();
    assertThat(store.files().chunks().end()).isZero();
    assertThat(store.chunks().chunk(archive, digest(scans.getFirst()))).contains(scans.getFirst());
  }

  @Test
  void belowLevelFourNothingIsWrittenThatTheLastReleaseCannotRead() throws IOException {
    fill(3, 3);
    erasePatient();
    revoke();
    tidy();
    assertHoldsAllElse();
    assertThat(folder.resolve("db").toFile().list())
        .noneMatch(it -> it.matches("(chunks|wraps).*"));
    assertThat(store.facts().get(Table.META, Table.META.key().toBytes())[0]).isEqualTo((byte) 5);
  }

  @Test
  void aChunkThatWasSentTwiceOrDiscardedBeforeLeavesNoTraceEither() throws IOException {
    apply(op().setLevel(4));
    patient = found();
    ByteString photo = upload(patient, "wound photo");
    Discard.Draft.Builder draft =
        Discard.Draft.newBuilder().setUser("alice").setDigest(Protos.bytes(digest(photo)));
    apply(
        op().setDiscard(
                Discard.newBuilder().setConversation(Protos.bytes(patient)).addDrafts(draft)));
    assertThat(store.chunks().chunk(patient, digest(photo))).isEmpty();
    upload(patient, "wound photo");
    post(patient, "wound note", upload(patient, "wound photo"));
    tidy();
    assertThat(store.chunks().chunk(patient, digest(photo))).contains(photo);
    erasePatient();
    tidy();
    assertThat(onDisk()).doesNotContain("wound photo");
  }

  private void fill(int level, int size) throws IOException {
    if (level == 4) {
      reopen();
    }
    apply(op().setLevel(level));
    archive = found();
    patient = found();
    for (int round = 0; round < size; round++) {
      scans.add(upload(archive, "scan " + round + " begins"));
      post(archive, "x".repeat(40_000), scans.getLast());
      Hash epoch = Hash.digest(("epoch " + round).getBytes(ISO_8859_1));
      List<Wrap> wraps =
          IntStream.range(0, 200)
              .mapToObj(i -> wrap(Hash.digest(new byte[] {(byte) i}), epoch, "key " + i))
              .toList();
      keptWraps.add(wraps.get(round));
      Grant.Builder grant = Grant.newBuilder().setConversation(Protos.bytes(archive));
      grant.addAllWraps(wraps).addWraps(wrap(lostPhone.id(), epoch, "key for bob"));
      apply(op().setDevice(Protos.bytes(Hash.ZERO)).setGrant(grant));
      if (round == size / 2) {
        post(patient, "wound note", upload(patient, "wound photo"));
      }
    }
    reopen();
  }

  private void erasePatient() {
    Entry order = staff.control("alice", state(patient), new Control.Erase(2));
    apply(op().setAppend(staff.run(state(patient).head(), order)));
  }

  private void revoke() {
    staff.revoke(lostPhone, directory);
  }

  private void assertHoldsAllElse() throws IOException {
    assertThat(onDisk()).doesNotContain("wound photo", "wound note", "key for bob");
    assertThat(store.keys().wraps(archive, lostPhone.id(), List.of())).isEmpty();
    for (ByteString scan : scans) {
      assertThat(store.chunks().chunk(archive, digest(scan))).contains(scan);
    }
    for (Wrap wrap : keptWraps) {
      List<Hash> epoch = List.of(Protos.hash(wrap.getEpoch()));
      assertThat(store.keys().wraps(archive, Protos.hash(wrap.getDevice()), epoch))
          .containsExactly(wrap);
    }
    assertThat(store.entries(archive).served(state(archive), 1, scans.size(), Integer.MAX_VALUE))
        .allMatch(entry -> entry.size() > 40_000);
    Path last = snapshots.resolve("last");
    store.snapshot(last);
    ChainStore.check(last, store.appliedPosition(), Set.of(last.toFile().list()), TUNING);
  }

  /** Those of the files that two snapshots do not share, which a backup must send too. */
  private double bytesWrittenBy(Runnable act) throws IOException {
    Path before = Files.createTempDirectory(snapshots, "").resolve("before");
    Path after = before.resolveSibling("after");
    store.snapshot(before);
    act.run();
    tidy();
    store.snapshot(after);
    long bytes = 0;
    for (String name : after.toFile().list()) {
      Path earlier = before.resolve(name);
      if (!Files.exists(earlier) || !Files.isSameFile(earlier, after.resolve(name))) {
        bytes += name.startsWith("OPTIONS") ? 0 : Files.size(after.resolve(name));
      }
    }
    return bytes;
  }

  private void tidy() {
    WrapPurge.due(store, directory).run();
    Eraser.eraseOrdered(store);
    Rewriter rewriter = new Rewriter(0, () -> freeBytes, () -> nowNanos);
    nowNanos += TimeUnit.MINUTES.toNanos(1);
    rewriter.step(store);
  }

  private ConversationId found() {
    Entry founding = staff.founding(List.of("alice", "bob"));
    ConversationId id = founding.header().conversation();
    apply(op().setAppend(staff.run(state(id).head(), founding)));
    return id;
  }

  private ByteString upload(ConversationId id, String text) {
    ByteString data = ByteString.copyFromUtf8(text + ".".repeat(40_000));
    PutChunk.Builder chunk = PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(data);
    apply(op().setUser("alice").setChunk(chunk));
    return data;
  }

  private void post(ConversationId id, String text, ByteString file) {
    var run = staff.run(state(id).head(), staff.message("alice", state(id), text));
    apply(op().setAppend(run.addChunks(Protos.bytes(digest(file)))));
  }

  private static Wrap wrap(Hash device, Hash epoch, String sealed) {
    return Wrap.newBuilder()
        .setDevice(Protos.bytes(device))
        .setEpoch(Protos.bytes(epoch))
        .setSealed(ByteString.copyFromUtf8("%-80s".formatted(sealed)))
        .build();
  }

  private static Hash digest(ByteString data) {
    return Hash.digest(data.toByteArray());
  }

  /** Closes the store meanwhile, because an open one deletes files in the background. */
  private String onDisk() throws IOException {
    store.close();
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder.resolve("db"))) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    store = new ChainStore(0, folder, TUNING);
    return all.toString();
  }

  private void reopen() throws IOException {
    store.close();
    store = new ChainStore(0, folder, TUNING);
  }

  private ChainState state(ConversationId id) {
    return store.chain(id).state();
  }

  private void apply(Operation.Builder operation) {
    Command command = Command.newBuilder().addOperations(operation).build();
    Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }
}
