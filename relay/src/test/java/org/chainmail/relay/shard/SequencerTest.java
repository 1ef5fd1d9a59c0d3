package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.contention.ProposedRun;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real sequencer, plan and state machine on one thread, under a log that is slow and fails. */
class SequencerTest {
  private static final Tuning TUNING = new Tuning(64 << 20);
  private static final long MILLISECOND = 1_000_000;
  private static final List<String> RACERS =
      IntStream.range(0, 40).mapToObj(i -> "nurse" + i).toList();
  private static final Staff STAFF = new Staff();
  private static final Entry FOUNDING = STAFF.founding(RACERS);
  private static final ConversationId WARD = FOUNDING.header().conversation();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyRacerLandsOnceAndASeedGivesOneHistory(long seed, @TempDir Path folder)
      throws IOException {
    ChainState end = new Race(seed, folder.resolve("first")).run();

    assertThat(end.head().index()).isEqualTo(RACERS.size());
    assertThat(end.seqs()).hasSize(RACERS.size());
    assertThat(new Race(seed, folder.resolve("again")).run().head()).isEqualTo(end.head());
  }

  @Test
  void aPlannedRunThatFailsItsCheckLandsNowhereAndStopsNobody(@TempDir Path folder)
      throws IOException {
    Race race = new Race(1, folder);
    race.forgers = Set.of("nurse7", "nurse8", "nurse30");

    assertThat(race.run().seqs().keySet())
        .containsExactlyInAnyOrderElementsOf(
            RACERS.stream()
                .filter(racer -> !race.forgers.contains(racer))
                .map(racer -> STAFF.device(racer).certificate().id())
                .toList());
  }

  /** Two sign-ins give the same header, and so the same head, but have different ranges of seqs. */
  @Test
  void anOfferThatIsAnsweredUnderAnotherSignInIsJudgedAgain(@TempDir Path folder)
      throws IOException {
    Race race = new Race(1, folder);
    try (ChainStore _ = race.store;
        ChainStore _ = race.follower) {
      race.send(STAFF.run(Head.NONE, FOUNDING));
      ChainState founded = race.state();
      Signer earlier = STAFF.signIn("nurse1", 1);
      Signer later = STAFF.signIn("nurse1", 2);
      long seq = founded.nextSeq(later.certificate()).orElseThrow();
      Function<Signer, Entry> message =
          as ->
              Entry.unsigned(
                  founded, as.certificate(), seq, Kind.MESSAGE, Staff.EPOCH, new byte[80]);

      List<RelayFrame> offers = race.send(STAFF.run(Head.NONE, message.apply(later), later));
      List<RelayFrame> answers =
          race.send(STAFF.run(founded.head(), message.apply(earlier), earlier));

      assertThat(offers).singleElement().matches(RelayFrame::hasOffer);
      assertThat(race.state()).isEqualTo(founded);
      assertThat(race.follower.chain(WARD).state()).isEqualTo(founded);
      assertThat(answers)
          .extracting(answer -> answer.getRejected().getFailure())
          .containsExactly(Failures.breaking(Fault.SKIPPED_SEQ));
    }
  }

  @Test
  void aHurriedLoserIsAnsweredAndProposedWithoutWaitingForThePace(@TempDir Path folder)
      throws IOException {
    Race race = new Race(1, folder);
    try (ChainStore _ = race.store;
        ChainStore _ = race.follower) {
      race.send(STAFF.run(Head.NONE, FOUNDING));
      ChainState founded = race.state();
      Entry loser = STAFF.message("nurse2", founded, "stop dose");
      race.hurry(STAFF.run(founded.head(), STAFF.message("nurse1", founded, "give dose")));

      List<RelayFrame> answers = race.hurry(STAFF.run(founded.head(), loser));
      assertThat(answers).singleElement().matches(RelayFrame::hasOffer);
      var offer = answers.getFirst().getOffer();
      race.hurry(STAFF.run(Protos.headBefore(offer.getIndex(), offer.getPrevious()), loser));

      assertThat(race.proposals).isEqualTo(3);
    }
  }

  private static final class Race implements Replica {
    private final SimulatedScheduler scheduler;
    private final ChainStore store;
    private final ChainStore follower;
    private final Sequencer sequencer;
    private long logFreeAtNanos;
    Set<String> forgers = Set.of();
    int proposals;

    Race(long seed, Path folder) throws IOException {
      scheduler = new SimulatedScheduler(seed);
      store = new ChainStore(0, folder.resolve("leader"), TUNING);
      follower = new ChainStore(0, folder.resolve("follower"), TUNING);
      sequencer =
          new Sequencer(
              0,
              () -> 1,
              1,
              store,
              () -> Level.NEWEST,
              this,
              scheduler,
              Contention.Policy.OFFERS,
              _ -> Optional.empty(),
              new SimpleMeterRegistry(),
              Trace.unread(),
              Assertions::fail);
    }

    ChainState run() {
      try (store;
          follower) {
        sequencer.append(
            STAFF.run(Head.NONE, FOUNDING).build(), ProposedRun.CHECKED, 0, _ -> {}, _ -> {});
        scheduler.runFor(Duration.ofSeconds(1));
        RACERS.forEach(racer -> insist(STAFF.message(racer, state(), "give dose")));
        scheduler.runFor(Duration.ofSeconds(20));
        assertThat(follower.chain(WARD).state()).isEqualTo(state());
        return state();
      }
    }

    /** Gives the answers that come before an offer lapses. */
    List<RelayFrame> send(Append.Builder run) {
      List<RelayFrame> answers = new ArrayList<>();
      sequencer.append(run.build(), ProposedRun.CHECKED, 0, answers::add, _ -> {});
      scheduler.runFor(Duration.ofMillis(30));
      return answers;
    }

    List<RelayFrame> hurry(Append.Builder run) {
      List<RelayFrame> answers = new ArrayList<>();
      sequencer.append(run.build(), ProposedRun.CHECKED, 0, answers::add, _ -> {});
      sequencer.hurry();
      scheduler.runFor(Duration.ZERO);
      return answers;
    }

    private void insist(Entry entry) {
      if (state().lastSeq(entry.header().device()) < entry.header().seq()) {
        sign(entry, state().head());
        scheduler.after(1000 * MILLISECOND, () -> insist(entry));
      }
    }

    private void sign(Entry entry, Head previous) {
      Consumer<RelayFrame> hear =
          answer -> {
            if (answer.hasOffer()) {
              sign(
                  entry,
                  Protos.headBefore(answer.getOffer().getIndex(), answer.getOffer().getPrevious()));
            }
          };
      Predicate<ProposedRun> check = _ -> !forgers.contains(entry.sender().subject().name());
      scheduler.after(
          scheduler.random().nextLong(10 * MILLISECOND, 30 * MILLISECOND),
          () -> sequencer.append(STAFF.run(previous, entry).build(), check, 0, hear, _ -> {}));
    }

    private ChainState state() {
      return store.chain(WARD).state();
    }

    /** Loses one proposal in five, so that those behind it rest on a wrong guess. */
    @Override
    public CompletableFuture<Void> propose(long term, byte[] command) {
      CompletableFuture<Void> applied = new CompletableFuture<>();
      proposals++;
      boolean lost = store.appliedPosition() > 0 && scheduler.random().nextInt(5) == 0;
      long now = scheduler.nanoTime();
      logFreeAtNanos =
          Math.max(logFreeAtNanos, now + scheduler.random().nextLong(20 * MILLISECOND));
      scheduler.after(
          logFreeAtNanos - now,
          () -> {
            if (lost) {
              applied.completeExceptionally(new IOException("the log is busy"));
            } else {
              apply(command);
              applied.complete(null);
            }
          });
      return applied;
    }

    private void apply(byte[] command) {
      try {
        Transaction.apply(
            follower,
            follower.appliedPosition() + 1,
            List.of(ParsedCommand.unjudged(Command.parseFrom(command))),
            _ -> false);
        List<ParsedCommand> commands = List.of(sequencer.recall(ByteBuffer.wrap(command)));
        sequencer.forget(
            Transaction.apply(store, store.appliedPosition() + 1, commands, _ -> false).missed());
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
      return false;
    }

    @Override
    public void reportDamage(Throwable cause) {
      throw new AssertionError(cause);
    }
  }
}
