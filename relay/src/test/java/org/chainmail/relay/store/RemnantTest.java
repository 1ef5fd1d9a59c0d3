package org.chainmail.relay.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.chainmail.consensus.storage.SetAsideReplica;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Level;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.BucketChunk;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.Wrap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a closed shard's store gains from replicas that were set aside. */
class RemnantTest {
  private static final Tuning TUNING = new Tuning(64 << 20);
  private static final ByteString SCAN = ByteString.copyFromUtf8("a scan");

  private final Staff staff = new Staff();
  private final List<Operation> log = new ArrayList<>();
  private final List<Operation> given = new ArrayList<>();
  @TempDir Path folder;
  private ChainStore whole;
  private ChainStore live;
  private ConversationId id;

  @BeforeEach
  void foundAWard() throws IOException {
    whole = new ChainStore(0, folder.resolve("whole"), TUNING);
    live = new ChainStore(0, folder.resolve("live"), TUNING);
    Entry founding = staff.founding(List.of("alice", "bob"));
    id = founding.header().conversation();
    commit(op().setAppend(staff.run(Head.NONE, founding)));
  }

  @AfterEach
  void close() {
    whole.close();
    live.close();
  }

  @Test
  void entriesKeysAndFilesThatTheShardLacksComeBackOnce() throws IOException {
    say(3);
    log.forEach(operation -> apply(live, operation));
    say(150);
    Hash bob = staff.device("bob").certificate().id();
    Wrap key =
        Wrap.newBuilder().setDevice(Protos.bytes(bob)).setEpoch(Protos.bytes(Staff.EPOCH)).build();
    sendScan(message("see the scan").addWraps(key));
    SetAsideReplica files = setAside("n3", "");

    assertThat(giveBack(files)).isEmpty();

    assertWhole();
    assertThat(live.keys().wraps(id, bob, List.of())).containsExactly(key);
    assertThat(live.chunks().chunk(id, Hash.digest(SCAN.toByteArray()))).contains(SCAN);
    given.clear();
    giveBack(files);
    assertThat(given).isEmpty();
  }

  @Test
  void copiesThatAreDamagedInDifferentPlacesMakeOneWhole() throws IOException {
    say(40);
    SetAsideReplica first = setAside("n1", "dose 10.");
    SetAsideReplica second = setAside("n2", "dose 26.");

    assertThat(giveBack(first)).hasValue(10);
    assertThat(giveBack(second)).hasValue(26);
    assertThat(giveBack(first)).isEmpty();

    assertWhole();
  }

  @Test
  void whatWasErasedComesBackWithoutItsBodyOrFile() throws IOException {
    sendScan(message("see the scan"));
    say(5);
    Entry order = staff.control("alice", state(), new Control.Erase(4));
    commit(op().setAppend(staff.run(state().head(), order)));

    assertThat(giveBack(setAside("n1", ""))).isEmpty();

    assertWhole();
    assertThat(live.entries(id).entry(1).isErased()).isTrue();
    assertThat(given).noneMatch(Operation::hasChunk);
  }

  @Test
  void aFileThatALostCorrectionKeepsIsErasedWithThatAndNoSooner() throws IOException {
    Hash scan = Hash.digest(SCAN.toByteArray());
    commit(op().setLevel(Level.THREE.number()));
    sendScan(message("see the scan"));
    log.forEach(operation -> apply(live, operation));
    commit(op().setAppend(message("see the LEFT scan").addChunks(Protos.bytes(scan))));
    say(3);
    giveBack(setAside("n1", ""));

    eraseFromTheShard(2);
    assertThat(live.chunks().chunk(id, scan)).as("the correction's file").contains(SCAN);
    eraseFromTheShard(3);
    assertThat(live.chunks().chunk(id, scan)).isEmpty();
  }

  private void eraseFromTheShard(long before) {
    Entry order = staff.control("alice", state(), new Control.Erase(before));
    commit(op().setAppend(staff.run(state().head(), order)));
    apply(live, log.getLast());
    Eraser.eraseOrdered(live);
  }

  @Test
  void aChunkInTheBucketComesBackUnderTheNameThatItsObjectHas() throws IOException {
    Hash digest = Hash.digest(SCAN.toByteArray());
    ChunkObject object = whole.objects().of(id, digest).toBuilder().setGeneration(2).build();
    commit(op().setUser("alice").setBucketChunk(BucketChunk.newBuilder().setObject(object)));
    commit(op().setAppend(message("see the scan").addChunks(Protos.bytes(digest))));

    giveBack(setAside("n1", ""));

    assertThat(live.objects().holds(id, digest)).isTrue();
    assertThat(live.objects().of(id, digest).getGeneration()).isEqualTo(2);
  }

  @Test
  void aRivalBranchIsLeftOut() throws IOException {
    log.forEach(operation -> apply(live, operation));
    apply(live, op().setAppend(message("stop dose")).build());
    say(3);

    giveBack(setAside("n1", ""));

    assertThat(given).isEmpty();
  }

  private void assertWhole() {
    long last = state().head().index();
    assertThat(live.chain(id).state()).isEqualTo(state());
    assertThat(live.entries(id).served(state(), 0, last, Integer.MAX_VALUE))
        .isEqualTo(whole.entries(id).served(state(), 0, last, Integer.MAX_VALUE));
  }

  private OptionalLong giveBack(SetAsideReplica files) {
    int from = given.size();
    try (Remnant remnant = Remnant.open(files, TUNING, live, "n1", given::add).orElseThrow()) {
      assertThat(remnant.conversations()).containsExactly(id);
      OptionalLong stuck = remnant.giveBack(id);
      remnant.giveBackUncitedChunks();
      given.subList(from, given.size()).forEach(operation -> apply(live, operation));
      return stuck;
    }
  }

  /** A replica that has applied the log, with damage in the entry that holds some text. */
  private SetAsideReplica setAside(String node, String damaged) throws IOException {
    Path machine = folder.resolve(node).resolve("machine");
    try (ChainStore store = new ChainStore(0, machine, TUNING)) {
      log.forEach(operation -> apply(store, operation));
      store.snapshot(folder.resolve(node + "-only-to-seal-its-files"));
      apply(store, op().setFreeze(Protos.bytes(id)).build());
    }
    try (Stream<Path> files = Files.list(machine.resolve("db"))) {
      for (Path file : files.filter(it -> it.toString().contains("entries-")).toList()) {
        String bytes = Files.readString(file, ISO_8859_1);
        Files.writeString(file, bytes.replace(damaged, "x".repeat(damaged.length())), ISO_8859_1);
      }
    }
    return new SetAsideReplica(folder.resolve(node));
  }

  private void sendScan(Append.Builder run) {
    PutChunk.Builder chunk = PutChunk.newBuilder().setConversation(Protos.bytes(id)).setData(SCAN);
    commit(op().setUser("alice").setChunk(chunk));
    commit(op().setAppend(run.addChunks(Protos.bytes(Hash.digest(SCAN.toByteArray())))));
  }

  private void say(int count) {
    for (int i = 0; i < count; i++) {
      commit(op().setAppend(message("dose " + (state().head().index() + 1) + ".")));
    }
  }

  private Append.Builder message(String text) {
    return staff.run(state().head(), staff.message("alice", state(), text));
  }

  private ChainState state() {
    return whole.chain(id).state();
  }

  private void commit(Operation.Builder operation) {
    log.add(operation.build());
    apply(whole, log.getLast());
  }

  private static void apply(ChainStore store, Operation operation) {
    Command command = Command.newBuilder().addOperations(operation).build();
    Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }
}
