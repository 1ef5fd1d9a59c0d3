package org.chainmail.relay.shard;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.Discard;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.contention.ProposedRun;
import org.chainmail.relay.space.Payer;
import org.chainmail.relay.space.SpaceCheck;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.CommittedChain;
import org.chainmail.relay.store.JudgedRun;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.SoleClaims;
import org.chainmail.relay.store.SuccessorClaims;
import org.chainmail.relay.timing.Timings;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Orders a shard's appends for one term of leadership, on a worker of its own. All that it holds is
 * a guess about what will commit: the state machine repeats the compare-and-swap as it applies.
 */
final class Sequencer {
  private static final long TICK_NANOS = 5_000_000;

  private static final long BATCH_BYTES = 1 << 20;
  private static final int BATCHES_IN_FLIGHT = 32;

  /** Commits may take 300 ms at a shard's usual peak before this holds anything up. */
  private static final long BYTES_IN_FLIGHT = 3 << 20;

  private static final long QUEUED_BYTES = 16 << 20;

  /** What queued work is taken to weigh besides its frame, which bounds the queue's length. */
  private static final long OVERHEAD_BYTES = 2048;

  private static final int MOST_PREFETCHED = 256;

  private record Work(long bytes, long queuedNanos, @Nullable Append frame, Runnable run) {}

  private final IntSupplier shards;
  private final ChainStore store;
  private final Supplier<Level> activeLevel;
  private final Replica replica;
  private final long term;
  private final SpaceCheck space;
  private final Consumer<Throwable> onFailure;
  private final LoadingCache<ConversationId, Contention> contentions;
  private final Scheduler scheduler;
  private final Scheduler.Worker worker;
  private final Queue<Work> queue = new ConcurrentLinkedQueue<>();
  private final Queue<Batch.Proposal> underWay = new ConcurrentLinkedQueue<>();
  private final Pace pace;
  private final Timer waits;
  private final Trace trace;

  private final AtomicBoolean woken = new AtomicBoolean();
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicLong bytesInFlight = new AtomicLong();

  /** Bookkeeping that can wait for the next turn, and so wakes nobody. */
  private final Queue<Runnable> chores = new ConcurrentLinkedQueue<>();

  private final Map<ConversationId, PendingChain> pending = new HashMap<>();
  private final Set<PendingChain> contended = new LinkedHashSet<>();
  private final Set<ConversationId> discarding = new HashSet<>();
  private long tickedNanos;
  private Batch batch = new Batch();
  private CompletableFuture<Void> lastProposal = CompletableFuture.completedFuture(null);
  private OptionalLong timerNanos = OptionalLong.empty();

  /** Whether no turn is under way or planned, so that new work must wake it. */
  private volatile boolean asleep = true;

  private volatile boolean stopped;

  Sequencer(
      int shard,
      IntSupplier shards,
      long term,
      ChainStore store,
      Supplier<Level> activeLevel,
      Replica replica,
      Scheduler scheduler,
      Contention.Policy policy,
      SpaceCheck space,
      MeterRegistry meters,
      Trace trace,
      Consumer<Throwable> onFailure) {
    waits = Timings.queueWait(meters, "sequencer");
    this.trace = trace;
    this.store = store;
    this.activeLevel = activeLevel;
    tickedNanos = scheduler.nanoTime();
    pace = new Pace(shards.getAsInt(), tickedNanos);
    this.shards = shards;
    this.scheduler = scheduler;
    this.replica = replica;
    this.term = term;
    this.space = space;
    this.onFailure = onFailure;
    // Outlives a chain, because it knows how quickly each racer answers.
    contentions =
        Caffeine.newBuilder()
            .maximumSize(10_000)
            .expireAfterAccess(Duration.ofMinutes(5))
            .ticker(scheduler::nanoTime)
            .executor(Runnable::run)
            .build(_ -> policy.create());
    worker = scheduler.newWorker("sequencer-" + shard);
  }

  /** Queued work is dropped. Gateways tell their devices to repeat it to the next leader. */
  void stop() {
    stopped = true;
    worker.close();
  }

  boolean isStopped() {
    return stopped;
  }

  /**
   * Takes a run.
   *
   * @param check is asked about the run's signatures just before it would land
   * @param onRepeat is given its first header if that seq has already landed
   */
  void append(
      Append frame,
      Predicate<ProposedRun> check,
      long connection,
      Consumer<RelayFrame> answer,
      Consumer<Header> onRepeat) {
    enqueue(
        frame.getSerializedSize(),
        frame,
        () -> route(ProposedRun.of(frame, check, connection, answer), onRepeat));
  }

  /**
   * Completes once the operations are applied. With none, once the store holds everything that was
   * committed or accepted before the call.
   */
  CompletableFuture<Void> commit(List<Operation> operations) {
    CompletableFuture<CompletableFuture<Void>> batched = new CompletableFuture<>();
    enqueue(
        operations.stream().mapToLong(Operation::getSerializedSize).sum(),
        null,
        () -> {
          operations.forEach(batch::add);
          batched.complete(batch.await());
        });
    return batched.thenCompose(Function.identity());
  }

  /**
   * Proposes this unless runs of its conversation are under way, which may cite one of the drafts.
   * A shard that lost entries keeps all, because the entries that members hold may cite them.
   */
  void discard(Discard drafts) {
    ConversationId conversation = Protos.conversation(drafts.getConversation());
    enqueue(
        drafts.getSerializedSize(),
        null,
        () -> {
          if (!pending.containsKey(conversation)
              && !replica.mayHaveLostData()
              && discarding.add(conversation)) {
            batch.add(Operation.newBuilder().setDiscard(drafts).build());
            // A proposal that failed either never commits, or has ended the term.
            Runnable done = () -> discarding.remove(conversation);
            var _ = batch.await().whenComplete((_, _) -> chores.add(done));
          }
        });
  }

  /** Runs a short task once all that is queued now has been judged, unless the queue is full. */
  void afterTaking(Runnable task) {
    if (!isOverloaded()) {
      add(0, null, task);
    }
  }

  /** Judges what has been queued at once, and proposes it unless too many have asked for that. */
  void hurry() {
    hurried.set(true);
    wake();
  }

  void onPushesHeld(long nanos) {
    chores.add(() -> pace.onPushesHeld(nanos));
  }

  /** Runs a short task later, unless the term has ended by then. */
  void after(long delayNanos, Runnable task) {
    worker.schedule(task, delayNanos);
  }

  /** The parsed form of a committed command, if it is one that this sequencer proposed. */
  @Nullable ParsedCommand recall(ByteBuffer command) {
    for (Batch.Proposal proposal : underWay) {
      if (proposal.encoded().equals(command)) {
        return proposal.parsed();
      }
    }
    return null;
  }

  /** Drops guesses that the state machine proved wrong. */
  void forget(Set<ConversationId> conversations) {
    chores.add(() -> conversations.forEach(this::closeChain));
  }

  private void enqueue(long bytes, @Nullable Append frame, Runnable run) {
    if (isOverloaded()) {
      throw new RequestRefused(Failures.forNow(Failure.Reason.BUSY, "the shard is overloaded"));
    }
    add(bytes, frame, run);
  }

  private boolean isOverloaded() {
    return queuedBytes.get() > QUEUED_BYTES;
  }

  private void add(long bytes, @Nullable Append frame, Runnable run) {
    long weight = bytes + OVERHEAD_BYTES;
    queuedBytes.addAndGet(weight);
    queue.add(new Work(weight, scheduler.nanoTime(), frame, run));
    if (asleep) {
      wake();
    }
  }

  private void wake() {
    if (!woken.get() && woken.compareAndSet(false, true)) {
      worker.schedule(
          () -> {
            woken.set(false);
            work();
          },
          0);
    }
  }

  private void work() {
    try {
      if (!stopped) {
        asleep = false;
        takeTurn();
        planNextTurn();
      }
    } catch (RuntimeException e) {
      onFailure.accept(e);
    }
  }

  private void takeTurn() {
    boolean inAHurry = hurried.getAndSet(false);
    for (Runnable chore = chores.poll(); chore != null; chore = chores.poll()) {
      chore.run();
    }
    Work oldest = queue.peek();
    if (oldest != null) {
      waits.record(scheduler.nanoTime() - oldest.queuedNanos, TimeUnit.NANOSECONDS);
      prefetchQueued();
    }
    while (batch.bytes() < BATCH_BYTES && !queue.isEmpty()) {
      Work work = queue.remove();
      queuedBytes.addAndGet(-work.bytes);
      work.run.run();
    }
    long now = scheduler.nanoTime();
    // Every racer's arrival is a turn, and must not cost a visit to every other race.
    if (now - tickedNanos >= TICK_NANOS / 2) {
      tickedNanos = now;
      for (PendingChain chain : List.copyOf(contended)) {
        chain.onTick(now);
        review(chain);
      }
    }
    if (!batch.isEmpty() && (waitToPropose(now) == 0 || (inAHurry && mayHurry(now)))) {
      pace.onProposed(batch.runs(), batch.members(), now);
      submit();
    }
  }

  private void prefetchQueued() {
    List<ConversationId> conversations = new ArrayList<>();
    for (Work work : Iterables.limit(queue, MOST_PREFETCHED)) {
      if (work.frame != null) {
        conversations.add(Protos.conversation(work.frame.getConversation()));
      }
    }
    store.prefetch(conversations);
  }

  private boolean mayHurry(long nowNanos) {
    return !isFull() && pace.tryHurry(nowNanos);
  }

  /** Then its queue soon stands still, and gateways get no credit back. */
  private boolean isFull() {
    return inFlight.get() >= BATCHES_IN_FLIGHT || bytesInFlight.get() >= BYTES_IN_FLIGHT;
  }

  private long waitToPropose(long nowNanos) {
    if (isFull()) {
      return TICK_NANOS;
    }
    return batch.bytes() >= BATCH_BYTES ? 0 : pace.waitNanos(nowNanos);
  }

  /** With nothing to wait for, it sets no timer, and the next work wakes it. */
  private void planNextTurn() {
    long now = scheduler.nanoTime();
    long wait = waitToPropose(now);
    if (!contended.isEmpty()) {
      wait = wait == 0 && batch.isEmpty() ? TICK_NANOS : Math.min(wait, TICK_NANOS);
    } else if (wait == 0 && batch.isEmpty()) {
      asleep = true;
      if (!queue.isEmpty()) {
        wake();
      }
      return;
    }
    long dueNanos = now + wait;
    if (timerNanos.isEmpty() || dueNanos - timerNanos.getAsLong() < 0) {
      timerNanos = OptionalLong.of(dueNanos);
      worker.schedule(() -> onTimer(dueNanos), wait);
    }
  }

  private void onTimer(long dueNanos) {
    if (timerNanos.equals(
        OptionalLong.of(dueNanos))) { // Otherwise an earlier timer took its place.
      timerNanos = OptionalLong.empty();
      work();
    }
  }

  private void route(ProposedRun run, Consumer<Header> onRepeat) {
    Header first = run.firstHeader();
    CommittedChain committed = store.chain(first.conversation());
    PendingChain chain = pending.get(first.conversation());
    ChainState state = chain == null ? committed.state() : chain.state();
    Optional<byte[]> rival = SoleClaims.rivalOf(store, run.frame(), run.entries().getFirst());
    if (first.seq() <= state.lastSeq(first.device())) {
      onRepeat.accept(first);
    } else if (committed.frozen() || replica.mayHaveLostData()) {
      run.reject(
          Failures.of(
              Failure.Reason.FROZEN,
              "the relay may have lost saved entries here; it can go on in a successor"));
    } else if (SuccessorClaims.comesTooLate(store, run.entries().getFirst())) {
      run.reject(Failures.of(Failure.Reason.FROZEN, "that conversation has a successor already"));
    } else if (omitsSeniority(run.entries().getFirst())) {
      run.reject(
          Failures.of(Failure.Reason.FROZEN, "a successor must list its members by seniority"));
    } else if (rival.isPresent()) {
      Failure late = Failures.of(Failure.Reason.FOUNDED_ALREADY, "they have a conversation");
      run.reject(late.toBuilder().setFirst(Protos.bytes(rival.get())).build());
    } else if (SoleClaims.isOutgrown(run.frame(), shards.getAsInt())) {
      run.reject(Failures.of(Failure.Reason.OUTGROWN, "its rivals now meet in another shard"));
    } else if (first.kind() != Kind.FOUND && !state.access().isMember(sender(run))) {
      run.reject(RequestRefused.noSuchConversation().failure());
    } else if (isAboveLevel(run)) {
      run.reject(Failures.of(Failure.Reason.MALFORMED, "it needs a higher feature level"));
    } else if (run.frame().getChunksCount() > 0 && discarding.contains(first.conversation())) {
      run.reject(Failures.forNow(Failure.Reason.BUSY, "old drafts are being discarded"));
    } else if (run.frame().getChunksCount() > 0 && store.chunks().citesDiscarded(run.frame())) {
      run.reject(Failures.of(Failure.Reason.FILE_GONE, "its file was discarded; upload it again"));
    } else if (run.frame().getChunksCount() > 0
        && state.access().charter().restored().isEmpty() // Its files may lie in earlier parts.
        && store.chunks().citesAbsent(run.frame())) {
      run.reject(Failures.of(Failure.Reason.FILE_GONE, "its file was never uploaded here"));
    } else {
      Optional<Failure> noRoom = space.refusalOf(Payer.ofRun(run.entries()));
      if (noRoom.isPresent()) {
        run.reject(noRoom.get());
        return;
      }
      chain = chain == null ? openChain(run.frame().getConversation(), state) : chain;
      chain.onRun(run, scheduler.nanoTime());
      review(chain);
    }
  }

  /** Members check an order that is given, but cannot tell whether one was due. */
  private boolean omitsSeniority(Entry entry) {
    return entry.header().kind() == Kind.FOUND
        && Control.of(entry) instanceof Control.Found found
        && found.omitsSeniority();
  }

  /** An older device would take it for tampering. An honest one that heard first tries again. */
  private boolean isAboveLevel(ProposedRun run) {
    Level active = activeLevel.get();
    return active.isBelow(Level.NEWEST) && active.isBelow(run.level());
  }

  private static UserId sender(ProposedRun run) {
    return run.entries().getFirst().sender().subject();
  }

  private PendingChain openChain(ByteString id, ChainState committed) {
    PendingChain chain =
        new PendingChain(
            id,
            committed,
            store,
            (from, run, fits) ->
                batch.add(from, new JudgedRun(run.frame(), run.entries(), fits), store),
            contentions::get,
            pace);
    pending.put(committed.conversation(), chain);
    return chain;
  }

  private void review(PendingChain chain) {

    if (chain.isContended()) {
      contended.add(chain);
    } else {
      contended.remove(chain);
      if (chain.isIdle()) {
        pending.remove(chain.state().conversation());
      }
    }
  }

  private void closeChain(ConversationId conversation) {
    contended.remove(pending.remove(conversation));
    contentions.invalidate(conversation);
  }

  private void submit() {
    Batch submitted = batch;
    batch = new Batch();
    Level level = activeLevel.get();
    if (store.level().isBelow(level)) {
      submitted.startAt(level); // Every batch says so until one is applied, since any may fail.
    }
    long bytes = submitted.bytes();
    inFlight.incrementAndGet();
    bytesInFlight.addAndGet(bytes);
    long startNanos = scheduler.nanoTime();
    trace.stampAt(startNanos, Step.PROPOSED, submitted.traceKeys());
    CompletableFuture<Void> done =
        submitted
            .submit(replica, term, lastProposal, underWay)
            .whenComplete(
                (_, failure) -> {
                  inFlight.decrementAndGet();
                  bytesInFlight.addAndGet(-bytes);
                  long tookNanos = scheduler.nanoTime() - startNanos;
                  chores.add(() -> pace.onCommitted(tookNanos));
                  chores.add(() -> settle(submitted.lastIndexes(), failure == null));
                });
    if (bytes > 0) {
      lastProposal = done.exceptionally(_ -> null);
    }
  }

  private void settle(Map<PendingChain, Long> lastIndexes, boolean committed) {
    lastIndexes.forEach(
        (chain, index) -> {
          ConversationId conversation = chain.state().conversation();
          if (!chain.equals(pending.get(conversation))) {
            return;
          }
          if (committed) {
            chain.onCommitted(index);
            review(chain);
          } else {
            closeChain(conversation);
          }
        });
  }
}
