package org.chainmail.relay.contention;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.relay.Staff;
import org.chainmail.relay.store.Extension;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.RelayFrame;

/** One conversation under the real plan and the real rules, in simulated time. */
final class SimulatedWard implements Tail {
  private static final long MS = 1_000_000;
  private static final long TICK = 3 * MS;
  private static final long COMMIT = 3 * MS;
  private static final int MEMBERS = 400;
  private static final Staff STAFF = new Staff();

  /** How a member behaves. */
  record Habits(double roundTripMs, double stallShare, boolean signsOffers) {
    static final Habits CLEAN = new Habits(20, 0, true);
  }

  /** A device, with one message in flight at most. */
  final class Member {
    final String name;
    final List<Double> waitsMs = new ArrayList<>();
    Habits habits = Habits.CLEAN;
    ByteString padding = ByteString.EMPTY;
    OptionalInt claimedRoundTripMs = OptionalInt.empty();

    /** How long each delivery keeps its link busy. */
    double deliveryMs;

    private long connection;
    private Head signedAfter = Head.NONE;
    private long downloadedAt;
    private boolean insists;
    int signatures;
    int rejections;
    Entry entry;

    /** The epoch that follows its removal, in the same run. */
    private List<Entry> rest = List.of();

    /** Starts its send again after a rejection, if it is that kind of member. */
    private Runnable again;

    long since;

    Member(String name) {
      this.name = name;
    }

    void send(Function<ChainState, Entry> seal) {
      ChainState seen = delivered.floorEntry(now - oneWay()).getValue();
      entry = seal.apply(seen);
      since = now;
      sign(seen.head());
    }

    void send() {
      send(seen -> STAFF.message(name, seen, "give dose"));
    }

    /** As after a timeout. */
    void repeat() {
      sign(delivered.floorEntry(now - oneWay()).getValue().head());
    }

    /** As a real device does, fetches the new key and seals again if its epoch closes. */
    void sendThroughRekeying() {
      again = () -> after(2 * oneWay(), this::sendThroughRekeying);
      long first = entry == null ? now : since;
      send();
      since = first;
    }

    /** Seals again at once if its epoch closes, and notes the number of each try. */
    void sendWithPushedKeys(int attempt, List<Integer> attempts) {
      attempts.add(attempt);
      again = () -> after(COMMIT, () -> sendWithPushedKeys(attempt + 1, attempts));
      send();
    }

    void removeAndRekey(Member removed) {
      again = () -> removeAndRekey(removed);
      long first = entry == null ? now : since;
      send(
          seen -> {
            Hash key = Hash.digest(Longs.toByteArray(random.nextLong()));
            Control epoch = new Control.Epoch(key, seen.access().closings() + 1, new byte[0]);
            Entry removal = STAFF.removal(name, seen, removed.name);
            long seq = removal.header().seq() + 1;
            rest =
                List.of(
                    Entry.unsigned(
                        seen, removal.sender(), seq, Kind.EPOCH, Hash.ZERO, epoch.encode()));
            return removal;
          });
      since = first;
    }

    void openEpoch() {
      Hash key = Hash.digest(Longs.toByteArray(random.nextLong()));
      send(
          seen ->
              STAFF.control(
                  name, seen, new Control.Epoch(key, seen.access().closings(), new byte[0])));
    }

    /** Sends again and again from now on. */
    void insist(Habits newHabits) {
      habits = newHabits;
      insists = true;
      send();
    }

    private void sign(Head previous) {
      signatures++;
      long sentOn = connection;
      signedAfter = previous;
      Append frame =
          Append.newBuilder()
              .setConversation(Protos.bytes(state.conversation()))
              .addEntries(padding)
              .setRoundTripMs(claimedRoundTripMs.orElse((int) habits.roundTripMs))
              .build();
      ProposedRun run =
          new ProposedRun(
              previous,
              Stream.concat(Stream.of(entry), rest.stream()).toList(),
              frame,
              ProposedRun.CHECKED,
              sentOn,
              answer -> after(queueing() + downloading() + trip(), () -> hear(answer, sentOn)));
      after(trip(), () -> inbox.add(run));
    }

    /**
     * As a real device does when another gateway takes it over. What is on its way here is lost.
     */
    void changeConnection() {
      connection++;
      if (entry != null) {
        Head head = delivered.floorEntry(now - oneWay()).getValue().head();
        sign(signedAfter.index() > head.index() ? signedAfter : head);
      }
    }

    private void hear(RelayFrame answer, long sentOn) {
      if (sentOn != connection) {
        return;
      }
      if (answer.hasRejected() && again != null) {
        again.run();
      } else if (answer.hasRejected()) {
        rejections++;
        entry = null;
      } else if (entry != null && baseIsAging()) {
        long first = since;
        send();
        since = first;
      } else if (entry != null && habits.signsOffers) {
        sign(Protos.headBefore(answer.getOffer().getIndex(), answer.getOffer().getPrevious()));
      } else if (insists) {
        after(60 * MS, this::send);
      }
    }

    private boolean baseIsAging() {
      return state.head().index() - entry.header().base().index() > Limits.BASE_REACH * 3 / 4;
    }

    private void saved() {
      waitsMs.add((now - since) / (double) MS);
      entry = null;
      if (insists) {
        send();
      }
    }

    private long downloading() {
      return Math.max(0, downloadedAt - now);
    }

    private long oneWay() {
      return (long) (habits.roundTripMs / 2 * MS);
    }

    private long trip() {
      long stall = random.nextDouble() < habits.stallShare ? 220 * MS : 0;
      return oneWay() + random.nextLong(2 * MS) + stall;
    }
  }

  private record Event(long at, long order, Runnable action) {}

  final List<Member> members =
      IntStream.range(0, MEMBERS).mapToObj(i -> new Member("nurse" + i)).toList();

  private final Contention contention;
  private final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final List<ProposedRun> inbox = new ArrayList<>();
  private final List<Hash> hashes = new ArrayList<>();
  private final NavigableMap<Long, ChainState> delivered = new TreeMap<>();
  private ChainState state;
  private long now;
  private long stalledUntil;
  private long scheduled;
  private long pathNanosEach;
  private long pathFreeAt;

  SimulatedWard(long seed) {
    contention = Contention.Policy.OFFERS.create();
    random = new Random(seed);
    Entry founding = STAFF.founding(members.stream().map(member -> member.name).toList());
    state = ChainState.empty(founding.header().conversation());
    state = ((Extension.Fits) Extension.of(state, List.of(founding), null)).state();
    hashes.add(state.head().hash());
    delivered.put(Long.MIN_VALUE, state);
    tick();
  }

  void remove(Member admin, Member removed) {
    admin.send(seen -> STAFF.removal(admin.name, seen, removed.name));
  }

  /** Idle members among some post at random times. */
  void chatter(List<Member> senders, double perSecond, double seconds) {
    atRandom(senders, perSecond, seconds, Member::send);
  }

  void atRandom(List<Member> senders, double perSecond, double seconds, Consumer<Member> act) {
    for (double at = 0; at < seconds; at += random.nextExponential() / perSecond) {
      Member member = senders.get(random.nextInt(senders.size()));
      after(
          (long) (at * 1000 * MS),
          () -> {
            if (member.entry == null) {
              act.accept(member);
            }
          });
    }
  }

  boolean isIdle() {
    return contention.isIdle();
  }

  void runFor(double seconds) {
    long end = now + (long) (seconds * 1000 * MS);
    while (events.peek().at <= end) {
      Event event = events.poll();
      now = event.at;
      event.action.run();
    }
    now = end;
  }

  static double quantileMs(List<Member> members, double quantile) {
    double[] all =
        members.stream().flatMap(m -> m.waitsMs.stream()).mapToDouble(w -> w).sorted().toArray();
    return all[(int) ((all.length - 1) * quantile)];
  }

  /** As in a collector's pause: the clock is looked at before the sockets are read again. */
  void stallLeader(long millis) {
    stalledUntil = now + millis * MS;
  }

  /** From now on all answers share a path that takes this long for each. */
  void narrowPath(double millisEach) {
    pathNanosEach = (long) (millisEach * MS);
  }

  private long queueing() {
    pathFreeAt = Math.max(pathFreeAt, now) + pathNanosEach;
    return pathFreeAt - now;
  }

  private void tick() {
    if (now < stalledUntil) {
      after(
          stalledUntil - now,
          () -> {
            contention.onTick(this, now);
            after(TICK, this::tick);
          });
      return;
    }
    for (ProposedRun run : inbox) {
      if (run.firstHeader().seq() > state.lastSeq(run.device())) {
        contention.onRun(this, run, now);
      }
    }
    inbox.clear();
    contention.onTick(this, now);
    after(TICK, this::tick);
  }

  private void after(long nanos, Runnable action) {
    events.add(new Event(now + nanos, scheduled++, action));
  }

  @Override
  public ChainState state() {
    return state;
  }

  @Override
  public Extension judge(ChainState after, ProposedRun run) {
    return Extension.of(after, run.entries(), index -> hashes.get((int) index));
  }

  @Override
  public boolean append(ProposedRun run, Extension.Fits fits) {
    if (!run.previous().equals(state.head()) || !judge(state, run).equals(fits)) {
      throw new AssertionError("appended without compare-and-swap");
    }
    state = fits.state();
    fits.steps().forEach(step -> hashes.add(step.link().hash()));
    delivered.put(now + COMMIT, state);
    members.forEach(m -> m.downloadedAt = now + m.downloading() + (long) (m.deliveryMs * MS));
    String sender = run.entries().getFirst().sender().subject().name();
    Member member = members.get(Integer.parseInt(sender.substring("nurse".length())));
    after(COMMIT + member.trip(), member::saved);
    return true;
  }
}
