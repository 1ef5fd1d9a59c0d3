package org.chainmail.relay.store;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.wire.relay.Append;
import org.jspecify.annotations.Nullable;

/**
 * What a large store costs to open, to keep in memory and to read. {@code FOLDER CONVERSATIONS
 * MESSAGES} fills an empty folder, and {@code FOLDER} alone measures it. Opening a folder that an
 * earlier release filled times its conversion.
 */
public final class SizeBenchmark {
  private static final int USERS = 60_000;
  private static final int RUNS_A_COMMAND = 64;
  private static final int READS = 2000;

  private final Random random = new Random(1);
  private final Staff staff = new Staff();
  private final ChainStore store;

  private SizeBenchmark(ChainStore store) {
    this.store = store;
  }

  public static void main(String[] arguments) throws IOException {
    Tuning tuning = new Tuning(1L << 30);
    long startNanos = System.nanoTime();
    try (ChainStore store = new ChainStore(0, Path.of(arguments[0]), tuning);
        ScheduledExecutorService syncs = Executors.newSingleThreadScheduledExecutor()) {
      Eraser.eraseOrdered(store);
      if (arguments.length > 1) {
        var _ = syncs.scheduleWithFixedDelay(store::sync, 0, 50, TimeUnit.MILLISECONDS);
        new SizeBenchmark(store).fill(Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
      } else {
        System.out.printf("opened in %.2f s; ", (System.nanoTime() - startNanos) / 1e9);
        new SizeBenchmark(store).measure();
      }
    }
  }

  private void fill(int conversations, long messages) {
    for (int first = 0; first < conversations; first += RUNS_A_COMMAND) {
      commit(
          IntStream.range(first, Math.min(conversations, first + RUNS_A_COMMAND))
              .mapToObj(number -> run(ChainState.empty(id(number)), founding(number), 1))
              .toList());
    }
    int runEntries = conversations < RUNS_A_COMMAND ? Limits.RUN_ENTRIES : 1;
    int runs = Math.min(conversations, RUNS_A_COMMAND);
    for (long sent = 0; sent < messages; sent += (long) runs * runEntries) {
      commit(
          random
              .ints(0, conversations)
              .distinct()
              .limit(runs)
              .mapToObj(number -> run(store.chain(id(number)).state(), null, runEntries))
              .toList());
    }
  }

  /** A fifth are care teams, and the rest are pairs. */
  private static Control.Found founding(int number) {
    List<Control.Seat> seats =
        new Random(number)
            .ints(0, USERS)
            .distinct()
            .limit(number % 5 == 0 ? 5 : 2)
            .mapToObj(user -> new Control.Seat(new UserId("user" + user), true))
            .toList();
    return new Control.Found(seats, Staff.EPOCH, ChainStore.number(number), Optional.empty());
  }

  private static ConversationId id(int number) {
    return ConversationId.foundedBy(0, founding(number).encode());
  }

  private Operation run(ChainState state, Control.@Nullable Found found, int entries) {
    Append.Builder run =
        Append.newBuilder()
            .setConversation(Protos.bytes(state.conversation()))
            .setIndex(state.head().index() + 1)
            .setPrevious(Protos.bytes(state.head().hash()));
    if (found != null) {
      String founder = found.members().getFirst().user().name();
      run.addEntries(Protos.bytes(staff.control(founder, state, found).encode()));
    } else {
      List<UserId> members = List.copyOf(state.access().members().keySet());
      Certificate sender =
          staff.device(members.get(random.nextInt(members.size())).name()).certificate();
      for (int i = 1; i <= entries; i++) {
        long seq = state.lastSeq(sender.id()) + i;
        Entry entry = Entry.unsigned(state, sender, seq, Kind.MESSAGE, Staff.EPOCH, new byte[200]);
        run.addEntries(Protos.bytes(entry.encode()));
      }
    }
    return Operation.newBuilder().setQuietAppend(run).build();
  }

  private void commit(List<Operation> runs) {
    var command = ParsedCommand.unjudged(Command.newBuilder().addAllOperations(runs).build());
    var outcome =
        Transaction.apply(store, store.appliedPosition() + 1, List.of(command), _ -> false);
    if (!outcome.missed().isEmpty()) {
      throw new AssertionError("a run did not land");
    }
  }

  private void measure() {
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    System.out.printf("heap %d MB", heapBytes / 1_000_000);
    ChainState state = store.chain(id(0)).state();
    long length = state.head().index() + 1;
    if (length > READS) {
      time("one entry", at -> store.entries(id(0)).served(state, at), length);
      time("100", at -> store.entries(id(0)).served(state, at, at + 99, 1 << 20), length - 99);
      time("a proof", at -> Merkle.path(store.entries(id(0)), at, length), length);
    }
    System.out.println();
  }

  private void time(String what, LongConsumer read, long before) {
    random.longs(READS, 0, before).forEach(read);
    long startNanos = System.nanoTime();
    random.longs(READS, 0, before).forEach(read);
    System.out.printf("; %s %d us", what, (System.nanoTime() - startNanos) / READS / 1000);
  }
}
