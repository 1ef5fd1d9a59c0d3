package org.chainmail.cluster.trace;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.chainmail.cluster.trace.NodeStamps.Origin;
import org.chainmail.cluster.trace.NodeStamps.Stamp;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.TraceKeys;

/** The entries that the nodes still remember: all of the newest, and a sample of older ones. */
public final class RecentTraffic {
  /** A younger entry may have been pushed just after its gateway's trace was read. */
  private static final long UNDER_WAY_MICROS = 1_000_000;

  /** From a gateway's reading it until it was written to its last recipient. */
  public record Slow(Origin origin, long agoMicros, int pushes, Passage passage) {
    public Passage.Leg longestLeg() {
      return Collections.max(passage.legs(), Comparator.comparingLong(Passage.Leg::micros));
    }
  }

  /** Attempts that were never pushed, by the stage that they did not leave. */
  public record Stopped(String stage, String node, long attempts) {}

  /** An entry that loses a race is tried again. */
  public record Load(String name, long attempts, long messages, long pushes) {
    private Load plus(Load more) {
      return new Load(
          name, attempts + more.attempts, messages + more.messages, pushes + more.pushes);
    }
  }

  /** Much smaller than a journey, since there may be millions of stamps. */
  private static final class Attempt {
    Stamp arrival;
    Stamp furthest;
    final IntObjectMap<Stamp> firstWrites = new IntObjectHashMap<>(4);

    Attempt(Stamp arrival) {
      this.arrival = arrival;
      furthest = arrival;
    }

    Origin origin() {
      return Objects.requireNonNull(arrival.origin());
    }

    void add(Stamp stamp) {
      if (stamp.step() == Step.WRITTEN) {
        firstWrites.merge(stamp.recipient(), stamp, Journey::earlier);
      } else if (stamp.step().compareTo(furthest.step()) > 0) {
        furthest = stamp;
      }
    }

    int pushes() {
      return firstWrites.size();
    }

    Stamp lastWrite() {
      return Collections.max(firstWrites.values(), Comparator.comparingLong(Stamp::micros));
    }

    long micros() {
      return lastWrite().micros() - arrival.micros();
    }
  }

  private final List<NodeStamps> both = new ArrayList<>();
  private final Map<Long, Attempt> attempts = new HashMap<>();
  private final long nowMicros;
  private final long allSinceMicros;
  private final long sampleSinceMicros;

  /** Each node has one of each, read from {@code nowMicros} on. */
  public RecentTraffic(
      Collection<NodeStamps> all,
      Collection<NodeStamps> samples,
      long nowMicros,
      long withinMicros) {
    this.nowMicros = nowMicros;
    allSinceMicros = completeSince(all, nowMicros - withinMicros);
    sampleSinceMicros = Math.min(allSinceMicros, completeSince(samples, nowMicros - withinMicros));
    Iterables.addAll(both, Iterables.concat(all, samples));
    both.forEach(node -> node.forEach(this::noteArrival));
    all.forEach(node -> follow(node, true));
    samples.forEach(node -> follow(node, false));
  }

  private static long completeSince(Collection<NodeStamps> nodes, long earliestMicros) {
    return nodes.stream()
        .mapToLong(NodeStamps::completeSinceMicros)
        .reduce(earliestMicros, Math::max);
  }

  private void noteArrival(Stamp stamp) {
    long since = TraceKeys.isSampled(stamp.key()) ? sampleSinceMicros : allSinceMicros;
    if (stamp.step() == Step.ARRIVED && stamp.micros() >= since && stamp.micros() <= nowMicros) {
      Attempt attempt = attempts.computeIfAbsent(stamp.key(), _ -> new Attempt(stamp));
      attempt.arrival = stamp.micros() < attempt.arrival.micros() ? stamp : attempt.arrival;
    }
  }

  private boolean isAmongAll(Attempt attempt) {
    return attempt.arrival.micros() >= allSinceMicros;
  }

  private void follow(NodeStamps node, boolean ofAll) {
    node.forEach(
        stamp -> {
          Attempt attempt = attempts.get(stamp.key());
          if (attempt != null && isAmongAll(attempt) == ofAll) {
            attempt.add(stamp);
          }
        });
  }

  /** For how long before the reading it has every entry. */
  public long allMicros() {
    return Math.max(0, nowMicros - allSinceMicros);
  }

  /** For how long it has at least the sample. */
  public long sampleMicros() {
    return Math.max(0, nowMicros - sampleSinceMicros);
  }

  public List<Slow> slowest(int count) {
    Map<Long, Attempt> chosen =
        attempts.values().stream()
            .filter(it -> it.pushes() > 0)
            .collect(Comparators.greatest(count, Comparator.comparingLong(Attempt::micros)))
            .stream()
            .collect(Collectors.toMap(it -> it.arrival.key(), Function.identity()));
    List<Slow> slow = new ArrayList<>();
    Journey.join(both, stamp -> chosen.containsKey(stamp.key()))
        .forEach(
            (key, journey) -> slow.add(describe(Objects.requireNonNull(chosen.get(key)), journey)));
    slow.sort(Comparator.comparingLong(it -> -it.passage.micros()));
    return slow;
  }

  private Slow describe(Attempt attempt, Journey journey) {
    Passage passage = new Passage(attempt.arrival.node(), attempt.arrival.micros());
    journey.extend(passage, attempt.lastWrite(), attempt.lastWrite().micros());
    return new Slow(
        attempt.origin(), nowMicros - attempt.arrival.micros(), attempt.pushes(), passage);
  }

  /** The most first. */
  public List<Stopped> stopped() {
    Map<Stopped, Long> counts =
        attempts.values().stream()
            .filter(it -> it.pushes() == 0 && it.arrival.micros() < nowMicros - UNDER_WAY_MICROS)
            .collect(Collectors.groupingBy(it -> stopAfter(it.furthest), Collectors.counting()));
    return counts.entrySet().stream()
        .map(it -> new Stopped(it.getKey().stage, it.getKey().node, it.getValue()))
        .sorted(Comparator.comparingLong(Stopped::attempts).reversed())
        .toList();
  }

  private static Stopped stopAfter(Stamp last) {
    return new Stopped(
        Journey.stageBefore(Objects.requireNonNull(last.step().next())), last.node(), 0);
  }

  /** By their attempts, in the time for which it has every entry. */
  public List<Load> busiest(Function<Origin, String> name, int count) {
    Map<String, Load> loads = new HashMap<>();
    for (Attempt each : Iterables.filter(attempts.values(), this::isAmongAll)) {
      Load one = new Load(name.apply(each.origin()), 1, Math.min(1, each.pushes()), each.pushes());
      loads.merge(one.name, one, Load::plus);
    }
    Comparator<Load> order =
        Comparator.comparingLong(Load::attempts).thenComparingLong(Load::pushes);
    return loads.values().stream().collect(Comparators.greatest(count, order));
  }
}
