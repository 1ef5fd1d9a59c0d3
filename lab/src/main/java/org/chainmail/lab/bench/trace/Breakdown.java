package org.chainmail.lab.bench.trace;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.cluster.trace.Passage.Leg;
import org.chainmail.relay.trace.Step;

/** Shares the time of traced deliveries out among stages and machines. */
public final class Breakdown {
  /** How long a stage took on one machine, or on the way to or from it. */
  public record OnMachine(String machine, double meanMicros, long deliveries) {}

  /** Some of the slowest 1% lost most of their time there. */
  public record Culprit(String stage, String machine, double share, double meanMicros) {}

  /** Some of one second's slowest 1% lost most of their time in a stage, on so many machines. */
  public record Delay(String stage, double share, double meanMicros, String worst, int machines) {}

  /** The deliveries that were scheduled in one second. */
  public record Second(Map<String, Double> typicalMicros, List<Delay> delays) {}

  private record Spot(String stage, String machine) {}

  private record SpotInSecond(Spot spot, long second) {
    static SpotInSecond of(Leg leg, String machine) {
      return new SpotInSecond(
          new Spot(leg.stage(), machine), Math.floorDiv(leg.startMicros(), 1_000_000));
    }
  }

  private final List<Sampled> sorted;
  private final List<Sampled> typical;
  private final List<Sampled> slowest;
  private final Map<Spot, LongSummaryStatistics> bySpot = new HashMap<>();
  private final Map<SpotInSecond, LongSummaryStatistics> bySecond = new HashMap<>();
  private final Map<String, Double> typicalByStage = new HashMap<>();

  /** There must be some, with the quickest first. */
  public Breakdown(List<Sampled> sorted) {
    this.sorted = sorted;
    typical = typicalOf(sorted);
    slowest = slowestOf(sorted);
    for (Sampled delivery : sorted) {
      for (Leg leg : delivery.passage().legs()) {
        count(leg, leg.to());
        if (!leg.from().equals(leg.to())) {
          count(leg, leg.from());
        }
      }
    }
  }

  private static List<Sampled> typicalOf(List<Sampled> sorted) {
    return sorted.subList(sorted.size() * 45 / 100, Math.ceilDiv(sorted.size() * 55, 100));
  }

  private static List<Sampled> slowestOf(List<Sampled> sorted) {
    return sorted.subList(sorted.size() - Math.ceilDiv(sorted.size(), 100), sorted.size());
  }

  private void count(Leg leg, String machine) {
    SpotInSecond when = SpotInSecond.of(leg, machine);
    bySpot.computeIfAbsent(when.spot, _ -> new LongSummaryStatistics()).accept(leg.micros());
    bySecond.computeIfAbsent(when, _ -> new LongSummaryStatistics()).accept(leg.micros());
  }

  /** The mean of the middle tenth. Unlike medians, these add up. */
  public double typicalMicros(String stage) {
    return typicalByStage.computeIfAbsent(stage, _ -> mean(typical, stage));
  }

  /** The mean of the slowest 1%. */
  public double slowestMicros(String stage) {
    return mean(slowest, stage);
  }

  private static double mean(List<Sampled> some, String stage) {
    return some.stream().mapToLong(it -> it.microsIn(stage)).average().orElseThrow();
  }

  /** The quickest first. */
  public List<OnMachine> machines(String stage) {
    return bySpot.entrySet().stream()
        .filter(it -> it.getKey().stage.equals(stage))
        .map(
            it ->
                new OnMachine(
                    it.getKey().machine, it.getValue().getAverage(), it.getValue().getCount()))
        .sorted(Comparator.comparingDouble(OnMachine::meanMicros))
        .toList();
  }

  /** Each of the slowest 1% is put down to the leg that was furthest over the typical time. */
  public List<Culprit> culprits() {
    return culpritsOf(slowest, this::typicalMicros);
  }

  /** A fault has phases with different causes, and the worst would hide the rest. */
  public SortedMap<Long, Second> bySecond() {
    return sorted.stream()
        .collect(
            groupingBy(
                it -> it.scheduledMicros() / 1_000_000,
                TreeMap::new,
                collectingAndThen(toList(), this::secondOf)));
  }

  private Second secondOf(List<Sampled> sorted) {
    Map<String, Double> typical = new LinkedHashMap<>();
    Stages.IN_ORDER.forEach(stage -> typical.put(stage, mean(typicalOf(sorted), stage)));
    // Either may be long itself: this second's in a backlog, and the run's after a long outage.
    ToDoubleFunction<String> usual =
        stage -> Math.min(typical.getOrDefault(stage, 0.0), typicalMicros(stage));
    return new Second(typical, byStage(culpritsOf(slowestOf(sorted), usual)));
  }

  private static List<Delay> byStage(List<Culprit> worstFirst) {
    return worstFirst.stream().collect(groupingBy(Culprit::stage)).values().stream()
        .map(Breakdown::together)
        .sorted(Comparator.comparingDouble(Delay::share).reversed())
        .toList();
  }

  private static Delay together(List<Culprit> ofOneStage) {
    double share = ofOneStage.stream().mapToDouble(Culprit::share).sum();
    double micros = ofOneStage.stream().mapToDouble(it -> it.share * it.meanMicros).sum() / share;
    Culprit worst = ofOneStage.getFirst();
    return new Delay(worst.stage, share, micros, worst.machine, ofOneStage.size());
  }

  private List<Culprit> culpritsOf(List<Sampled> slowest, ToDoubleFunction<String> usualMicros) {
    Map<Spot, LongSummaryStatistics> blamed = new HashMap<>();
    for (Sampled delivery : slowest) {
      Leg worst =
          Collections.max(
              delivery.passage().legs(),
              Comparator.comparingDouble(
                  leg -> leg.micros() - usualMicros.applyAsDouble(leg.stage())));
      blamed
          .computeIfAbsent(
              new Spot(worst.stage(), machineFor(worst, delivery)),
              _ -> new LongSummaryStatistics())
          .accept(worst.micros());
    }
    List<Culprit> culprits = new ArrayList<>();
    blamed.forEach(
        (spot, times) -> {
          double share = (double) times.getCount() / slowest.size();
          culprits.add(new Culprit(spot.stage, spot.machine, share, times.getAverage()));
        });
    culprits.sort(Comparator.comparingDouble(Culprit::share).reversed());
    return culprits;
  }

  /** The attempts that lost were elsewhere than at their sender, but have no trace to say where. */
  private String machineFor(Leg leg, Sampled delivery) {
    return delivery.passage().legs().stream()
        .filter(_ -> leg.stage().equals(Stages.RACES))
        .filter(other -> other.stage().equals(Journey.stageBefore(Step.PROPOSED)))
        .map(Leg::to)
        .findFirst()
        .orElseGet(() -> slowerEnd(leg));
  }

  /** Of two machines, the one whose other legs of that stage were slower too, in that second. */
  private String slowerEnd(Leg leg) {
    return meanAround(leg, leg.from()) > meanAround(leg, leg.to()) ? leg.from() : leg.to();
  }

  private double meanAround(Leg leg, String machine) {
    return Objects.requireNonNull(bySecond.get(SpotInSecond.of(leg, machine))).getAverage();
  }
}
