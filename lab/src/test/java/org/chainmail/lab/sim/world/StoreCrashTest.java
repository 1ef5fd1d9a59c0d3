package org.chainmail.lab.sim.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.CommandWriter;
import org.chainmail.relay.store.Eraser;
import org.chainmail.relay.store.Extension;
import org.chainmail.relay.store.JudgedRun;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Rewriter;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.store.WrapPurge;
import org.chainmail.storage.Folder;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.Wrap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One replica's store, crashed in the midst of syncs, erasures, merges and moves, and held to a
 * model.
 */
class StoreCrashTest {
  private static final Path FOLDER = Path.of("machine");
  private static final SigningKey KEY = new SigningKey(Ed25519.fastest(), new byte[32]);
  private static final List<Certificate> DEVICES =
      IntStream.range(0, 6).mapToObj(StoreCrashTest::device).toList();

  private static final Pattern MARKER = Pattern.compile("<(file|wrap) \\d+>");

  /** A committed command, and the state after its one entry, which has a file and a wrap. */
  private record Step(byte[] command, Entry entry, ChainState state, ByteString file, Wrap wrap) {}

  private final List<Step> log = new ArrayList<>();
  private final List<ConversationId> conversations = new ArrayList<>();
  private final DirectoryState directory = new DirectoryState();
  private int level = 3;
  private Dice dice;
  private MemoryDisk disk;
  private Tuning tuning;
  private ChainStore store;
  private long snapshotPosition;
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void afterEveryCrashTheStoreIsWholeAtSomePositionAndCatchesUp(long seed) throws IOException {
    dice = new Dice(seed);
    disk = new MemoryDisk(dice);
    tuning = new Tuning(disk.databases(false));
    store = new ChainStore(0, FOLDER, tuning);
    for (int round = 0; round < 150; round++) {
      if (round == 40) {
        level = 4;
        tuning = new Tuning(disk.databases(false), 64 << 10); // So the older files must be split.
      } else if (round % 50 == 30) {
        revoke(DEVICES.get(round / 50));
      }
      for (int actions = dice.between(1, 20); actions > 0; actions--) {
        act();
      }
      disk.onCrash(dice.nextBoolean());
      while (dice.oneIn(3)) {
        new ChainStore(0, FOLDER, tuning); // It crashes again as it starts.
        disk.onCrash(dice.nextBoolean());
      }
      if (snapshotPosition > 0 && dice.oneIn(20)) {
        ChainStore.restore(Path.of("snapshot"), FOLDER, tuning);
      }
      store = new ChainStore(0, FOLDER, tuning);
      assertThat(store.appliedPosition()).isBetween(snapshotPosition, (long) log.size());
      assertHoldsItsPosition();
      while (store.appliedPosition() < log.size()) {
        apply(ParsedCommand.parse(ByteBuffer.wrap(log.get((int) store.appliedPosition()).command)));
      }
    }

    tidy();
    assertHoldsItsPosition();
    for (Step step : log) {
      if (step.entry.header().kind() == Kind.MESSAGE) {
        ConversationId id = step.state.conversation();
        long index = step.state.head().index();
        boolean erased = index < store.chain(id).state().access().erasedBefore();
        assertThat(store.entries(id).entry(index).isErased()).isEqualTo(erased);
      }
      assertThat(fileOf(step).isPresent()).isEqualTo(!isErased(step));
      assertThat(wrapsOf(step).isEmpty()).isEqualTo(isRevoked(step));
    }
    assertNothingErasedIsInTheLogs();
  }

  private void assertNothingErasedIsInTheLogs() {
    store.sync();
    Folder files = disk.databases(false).files(FOLDER.resolve("db"));
    assertThat(files.names()).anyMatch(name -> name.startsWith("wraps_shelved"));
    StringBuilder all = new StringBuilder();
    for (String name : files.names()) {
      try (Folder.File file = files.open(name)) {
        all.append(ISO_8859_1.decode(file.read(0, Integer.MAX_VALUE)));
      }
    }
    Multiset<String> copies = HashMultiset.create();
    MARKER.matcher(all).results().forEach(found -> copies.add(found.group()));
    for (int i = 0; i < log.size(); i++) {
      assertThat(copies.count("<file " + i + ">")).isEqualTo(isErased(log.get(i)) ? 0 : 1);
      assertThat(copies.count("<wrap " + i + ">")).isEqualTo(isRevoked(log.get(i)) ? 0 : 1);
    }
  }

  private Optional<ByteString> fileOf(Step step) {
    return store.chunks().chunk(step.state.conversation(), Hash.digest(step.file.toByteArray()));
  }

  private List<Wrap> wrapsOf(Step step) {
    List<Hash> epoch = List.of(Protos.hash(step.wrap.getEpoch()));
    return store.keys().wraps(step.state.conversation(), Protos.hash(step.wrap.getDevice()), epoch);
  }

  private boolean isErased(Step step) {
    ChainState now = store.chain(step.state.conversation()).state();
    return step.state.head().index() < now.access().erasedBefore();
  }

  private boolean isRevoked(Step step) {
    return directory.isRevoked(Protos.hash(step.wrap.getDevice()));
  }

  private void revoke(Certificate device) {
    Revocation revocation = Revocation.issue(device.id(), device.subject(), KEY);
    directory.apply(
        DirectoryChange.newBuilder().addRevocations(Protos.bytes(revocation.encode())).build());
    directory.signHead(KEY, 0);
  }

  private void act() throws IOException {
    int choice = dice.nextInt(100);
    if (choice < 65) {
      commit();
    } else if (choice < 88) {
      store.sync();
    } else if (choice < 98) {
      tidy();
    } else {
      store.snapshot(Path.of("snapshot"));
      snapshotPosition = store.appliedPosition();
    }
  }

  private void tidy() {
    WrapPurge.due(store, directory).run();
    Eraser.eraseOrdered(store);
    new Rewriter(0, () -> Long.MAX_VALUE, () -> nowNanos += TimeUnit.MINUTES.toNanos(1))
        .step(store);
  }

  private void commit() throws IOException {
    Certificate sender = dice.pick(DEVICES);
    Control control = null;
    ChainState state;
    if (conversations.isEmpty() || dice.oneIn(40)) {
      var seats = DEVICES.stream().map(it -> new Control.Seat(it.subject(), true)).toList();
      control =
          new Control.Found(seats, Hash.digest(dice.bytes(1)), dice.bytes(16), Optional.empty());
      conversations.add(ConversationId.foundedBy(0, control.encode()));
      state = ChainState.empty(conversations.getLast());
    } else {
      state = store.chain(dice.pick(conversations)).state();
      control = dice.oneIn(15) ? new Control.Erase(dice.nextLong(state.head().index() + 2)) : null;
    }
    long seq = state.lastSeq(sender.id()) + 1;
    Entry entry =
        control == null
            ? Entry.unsigned(
                state,
                sender,
                seq,
                Kind.MESSAGE,
                state.access().openEpochs().firstKey(),
                dice.bytes(dice.between(0, 1500)))
            : Entry.unsigned(state, sender, seq, control.kind(), Hash.ZERO, control.encode());
    ByteString id = Protos.bytes(state.conversation());
    ByteString file = ByteString.copyFromUtf8("<file " + log.size() + ">" + ".".repeat(300));
    Wrap wrap =
        Wrap.newBuilder()
            .setDevice(Protos.bytes(dice.pick(DEVICES).id()))
            .setEpoch(Protos.bytes(Hash.digest(file.toByteArray())))
            .setSealed(ByteString.copyFromUtf8("<wrap " + log.size() + ">" + ".".repeat(300)))
            .build();
    Append frame =
        Append.newBuilder()
            .setConversation(Protos.bytes(state.conversation()))
            .setIndex(state.head().index() + 1)
            .setPrevious(Protos.bytes(state.head().hash()))
            .addEntries(Protos.bytes(entry.encode()))
            .addChunks(Protos.bytes(Hash.digest(file.toByteArray())))
            .addWraps(wrap)
            .build();
    var fits = (Extension.Fits) Extension.of(state, List.of(entry), _ -> Hash.ZERO);
    CommandWriter writer = new CommandWriter();
    writer.add(new JudgedRun(frame, List.of(entry), fits), store);
    Command command =
        Command.newBuilder()
            .addOperations(Operation.newBuilder().setLevel(level))
            .addOperations(
                Operation.newBuilder()
                    .setChunk(PutChunk.newBuilder().setConversation(id).setData(file)))
            .mergeFrom(writer.finish().command())
            .build();
    log.add(new Step(command.toByteArray(), entry, fits.state(), file, wrap));
    apply(ParsedCommand.parse(ByteBuffer.wrap(command.toByteArray())));
  }

  private void apply(ParsedCommand command) {
    var outcome =
        Transaction.apply(
            store, store.appliedPosition() + 1, List.of(command), directory::isRevoked);
    assertThat(outcome.missed()).isEmpty();
  }

  private void assertHoldsItsPosition() {
    List<Step> held = log.subList(0, (int) store.appliedPosition());
    Map<ConversationId, ChainState> states = new HashMap<>();
    held.forEach(step -> states.put(step.state.conversation(), step.state));
    for (ConversationId id : conversations) {
      assertThat(store.chain(id).state()).isEqualTo(states.getOrDefault(id, ChainState.empty(id)));
    }
    assertThat(store.conversationsOf(DEVICES.getFirst().subject(), Hash.ZERO, Integer.MAX_VALUE))
        .extracting(ChainStore.Membership::conversation)
        .containsExactlyInAnyOrderElementsOf(states.keySet());
    for (int left = held.size(); left > 0; left -= 1 + (held.size() - left) / 8) {
      Step step = held.get(left - 1);
      ChainState now = states.get(step.state.conversation());
      long index = step.state.head().index();
      boolean erased =
          index < now.access().erasedBefore() && step.entry.header().kind() == Kind.MESSAGE;
      assertThat(store.entries(now.conversation()).served(now, index))
          .isEqualTo(Protos.bytes((erased ? step.entry.withBodyErased() : step.entry).encode()));
      if (!isErased(step)) {
        assertThat(fileOf(step)).contains(step.file);
      }
      if (!isRevoked(step)) {
        assertThat(wrapsOf(step)).containsExactly(step.wrap);
      }
    }
  }

  private static Certificate device(int number) {
    UserId user = new UserId("nurse" + number);
    return Certificate.issue(
        new Certificate.Claims(Role.DEVICE, user, "Nurse", KEY.publicKey(), new byte[32]), KEY);
  }
}
