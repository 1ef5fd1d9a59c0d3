package org.chainmail.relay.lodging;

import com.google.common.annotations.VisibleForTesting;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;
import org.chainmail.protocol.Level;
import org.chainmail.relay.timing.Timings;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Lodges this node's shards' positions with the witnesses, and fetches all that they hold. A shard
 * whose disks were all rolled back can so find that it is behind. Thread-safe.
 */
public final class WitnessedPositions implements OutsideRecord, MeterBinder, AutoCloseable {
  static final long TICK_MILLIS = 100;

  private final EventLoopGroup thread = Transport.newGroup("witness-links", 1);
  @VisibleForTesting final EventLoop loop = thread.next();
  private final DirectoryMirror mirror;
  private final Words words;
  private final ToldWords told;
  private final Lodger lodger;
  private final Keepers keepers = new LinkedKeepers();
  private final CompositeMeterRegistry meters = new CompositeMeterRegistry();
  private final Timer waits = Timings.queueWait(meters, "witnesses");

  // Guarded by this.
  private List<Supplier<Errand>> arrived = new ArrayList<>();
  private boolean closed;

  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  public WitnessedPositions(Identity identity, DirectoryMirror mirror) {
    this.mirror = mirror;
    words = new Words(identity.certificate().subject());
    told = new ToldWords(identity.trust());
    lodger = new Lodger(identity, mirror, loop, words, told);
    loop.scheduleWithFixedDelay(lodger::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<Boolean> lodge(
      ByteString cluster, Map<Integer, Position> positions, Panel panel) {
    return lodgeWith(List.of(), cluster, positions, panel);
  }

  @Override
  public CompletableFuture<Boolean> lodgeWith(
      List<ByteString> changes, ByteString cluster, Map<Integer, Position> positions, Panel panel) {
    if (!canLodge(panel)) {
      return CompletableFuture.completedFuture(false);
    }
    words.belongTo(cluster);
    Timer.Sample asked = Timer.start();
    return ask(false, done -> lodger.lodge(positions, changes, panel, done))
        .whenComplete((_, _) -> asked.stop(waits));
  }

  @Override
  public Keepers keepers() {
    return keepers;
  }

  private record Verdicts(Reach reach, Map<Panel, Boolean> canLodge) {}

  private final class LinkedKeepers implements Keepers {
    private volatile @Nullable Verdicts verdicts;

    /** Each word asks, and the answer changes only with the links. */
    @SuppressWarnings("ReferenceEquality")
    private boolean reachesEnough(Panel panel) {
      Verdicts known = verdicts;
      if (known == null || known.reach != reach()) {
        known = new Verdicts(reach(), new ConcurrentHashMap<>());
        verdicts = known;
      }
      return known.canLodge.computeIfAbsent(panel, WitnessedPositions.this::canLodge);
    }

    @Override
    public boolean areInUse() {
      return mirror.directory().level().isAtLeast(Level.FOUR);
    }

    @Override
    public CompletableFuture<Answers> fence(Ask ask, long ballot) {
      return ask(new Answers(false, Map.of()), done -> lodger.keepers().fence(ask, ballot, done));
    }

    @Override
    public CompletableFuture<Boolean> lodge(Ask ask, Word word, Predicate<Mark> mayReplace) {
      if (!reachesEnough(ask.panel())) {
        return CompletableFuture.completedFuture(false);
      }
      Timer.Sample asked = Timer.start();
      return ask(false, done -> lodger.keepers().lodge(ask, word, mayReplace, done))
          .whenComplete((_, _) -> asked.stop(waits));
    }

    @Override
    public List<Word> told(ByteString cluster, int shard) {
      return told.of(cluster, shard);
    }

    @Override
    public void dropEntries(int shard) {
      lodger.keepers().dropEntries(shard);
    }
  }

  private synchronized <T> CompletableFuture<T> ask(
      T ifClosed, Function<CompletableFuture<T>, Errand> errand) {
    if (closed) {
      return CompletableFuture.completedFuture(ifClosed);
    }
    CompletableFuture<T> done = new CompletableFuture<>();
    arrived.add(() -> errand.apply(done));
    if (arrived.size() == 1) {
      loop.execute(() -> lodger.start(takeArrived().stream().map(Supplier::get).toList()));
    }
    return done;
  }

  private synchronized List<Supplier<Errand>> takeArrived() {
    List<Supplier<Errand>> taken = arrived;
    arrived = new ArrayList<>();
    return taken;
  }

  @Override
  public boolean canLodge(Panel panel) {
    return lodger.reach(panel).canLodge(panel);
  }

  /** Never one that would stop the shard, as a new panel would if too few of it answered. */
  @Override
  public List<String> choosePanel(int shard, List<String> members) {
    Optional<List<ListedWitness>> listed = mirror.listedWitnesses();
    if (listed.isEmpty()) {
      return members;
    }
    List<String> chosen = PanelChoice.of(shard, members, listed.get(), reach().gone());
    return canLodge(Panel.newBuilder().addAllMembers(chosen).build()) ? chosen : members;
  }

  /** Empty while every witness answers. */
  public Optional<String> whyCannotLodge() {
    Reach reach = reach();
    if (!reach.known()) {
      return Optional.of("messages wait for the authority's list of witnesses");
    }
    return Optional.of(reach.listedBut(reach.live()))
        .filter(silent -> !silent.isEmpty())
        .map(
            silent ->
                "messages wait, because no witness answers at " + String.join(" or ", silent));
  }

  @Override
  public synchronized void onVouched() {
    if (!closed) {
      loop.execute(lodger::onVouched);
    }
  }

  @Override
  public List<String> silentWitnesses() {
    return lodger.silent();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    meters.add(registry);
    Gauge.builder("chainmail.witnesses.unreachable", () -> reach().listedBut(reach().live()).size())
        .description("Listed witnesses that do not answer this node")
        .register(registry);
  }

  @Override
  public Optional<Map<String, Position>> lodged(ByteString cluster, int key, Panel panel) {
    return lodger.reach(panel).hasHeardEnough(panel)
        ? Optional.of(words.furthest(cluster, key))
        : Optional.empty();
  }

  @Override
  public Map<String, Position> heardSoFar(ByteString cluster, int key) {
    return words.told(cluster, key);
  }

  @Override
  public boolean existedBefore(ByteString cluster, int shard) {
    return words.existedBefore(cluster, shard);
  }

  @Override
  public String awaited(Panel panel) {
    return namesOfThoseNot(Reach::answered, panel);
  }

  @Override
  public String unreached(Panel panel) {
    return namesOfThoseNot(Reach::live, panel);
  }

  private String namesOfThoseNot(Function<Reach, Set<String>> which, Panel panel) {
    Reach reach = lodger.reach(panel);
    List<String> lacking = reach.lacking(which.apply(reach), panel);
    if (!reach.known() || (lacking.isEmpty() && !reach.fresh())) {
      return "the authority's list of witnesses";
    }
    return lacking.isEmpty()
        ? "the witnesses"
        : (lacking.size() == 1 ? "the witness at " : "the witnesses at ")
            + String.join(" and ", lacking);
  }

  @Override
  public OptionalInt successorOf(int shard) {
    return mirror.directory().decrees().successorOf(shard);
  }

  private Reach reach() {
    return lodger.reach();
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      loop.execute(lodger::close);
    }
    Transport.shutDown(thread);
  }
}
