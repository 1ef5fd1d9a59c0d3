package org.chainmail.lab.bench.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.Stream;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.cluster.trace.NodeStamps;
import org.chainmail.cluster.trace.Passage;
import org.chainmail.lab.bench.control.TracedDelivery;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.TraceKeys;
import org.chainmail.relay.trace.TraceQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class BreakdownTest {
  private static final int SENDS = 600;

  private static Stream<Arguments> on(String machine, Step first, Step last) {
    return Stream.of(Step.values())
        .filter(step -> step.compareTo(first) >= 0 && step.compareTo(last) <= 0)
        .map(step -> Arguments.of(Journey.stageBefore(step), machine));
  }

  /** A way between two machines is there for each of its ends. */
  static Stream<Arguments> spots() {
    return Stream.of(
            Stream.concat(
                    Stages.GENERATOR_WAITS.stream().sorted(),
                    Stream.of(
                        Stages.SEALING,
                        Stages.UPLINK,
                        Stages.TO_RECIPIENT,
                        Stages.DOWNLINK,
                        Stages.SHOWING))
                .map(stage -> Arguments.of(stage, "worker 1")),
            on("worker 2", Step.ARRIVED, Step.ARRIVED),
            on("n4", Step.ARRIVED, Step.REACHED_LEADER),
            on("n2", Step.REACHED_LEADER, Step.REACHED_GATEWAY),
            on("n5", Step.REACHED_GATEWAY, Step.WRITTEN),
            Stream.of(Arguments.of(Stages.TO_RECIPIENT, "n3")))
        .flatMap(some -> some);
  }

  private static PlayedRun play(String stage, String machine) {
    PlayedRun run = new PlayedRun(stage.hashCode(), stage, machine);
    for (int i = 0; i < SENDS; i++) {
      run.send((i + 1L) * TraceKeys.SAMPLE, i * 1_000L, "ada", 0);
    }
    return run;
  }

  private static List<NodeStamps> stampsOf(PlayedRun run) {
    return run.read(TraceQuery.Of.THE_SAMPLE, 3_000_000);
  }

  @ParameterizedTest
  @MethodSource("spots")
  void aPlantedDelayIsBlamedOnItsStageAndItsMachine(String stage, String machine) {
    PlayedRun run = play(stage, machine);
    List<Sampled> traced = new TraceJoin(run.devices(), stampsOf(run), 0).deliveries();
    Breakdown breakdown = new Breakdown(traced);

    assertThat(breakdown.culprits())
        .singleElement()
        .extracting(Breakdown.Culprit::stage, Breakdown.Culprit::machine)
        .containsExactly(stage, machine);
    assertThat(breakdown.bySecond().get(0L).delays())
        .singleElement()
        .extracting(Breakdown.Delay::stage, Breakdown.Delay::worst, Breakdown.Delay::machines)
        .containsExactly(stage, machine, 1);
    assertThat(breakdown.machines(stage).getLast().machine()).isEqualTo(machine);
    assertThat(breakdown.slowestMicros(stage)).isCloseTo(PlayedRun.PLANTED_MICROS, within(5_000.0));
    assertThat(traced.getLast().relayMicros() < PlayedRun.PLANTED_MICROS)
        .as("only the generator's waits are taken off")
        .isEqualTo(stage.startsWith("generator"));
  }

  @Test
  void aLostRaceIsBlamedOnTheLeaderThatRanIt() {
    PlayedRun run = play(Stages.RACES, "worker 1");

    assertThat(
            new Breakdown(new TraceJoin(run.devices(), stampsOf(run), 0).deliveries()).culprits())
        .isNotEmpty()
        .allMatch(
            it -> it.stage().equals(Stages.RACES) && PlayedRun.LEADERS.contains(it.machine()));
  }

  @Test
  void theStagesAddUpToEachDeliveryEvenIfALeadersStampsAreLost() {
    PlayedRun run = play("", "");
    List<NodeStamps> survivors = stampsOf(run).subList(1, 5);
    List<Sampled> traced = new TraceJoin(run.devices(), survivors, 0).deliveries();

    assertThat(traced.stream().map(it -> Stages.IN_ORDER.stream().mapToLong(it::microsIn).sum()))
        .containsExactlyElementsOf(
            run.devices().values().stream()
                .flatMap(it -> it.getDeliveriesList().stream())
                .map((TracedDelivery it) -> it.getShown() - it.getScheduled())
                .sorted()
                .toList());
    assertThat(traced.stream().filter(it -> it.microsIn(Journey.RECOVERY) > 0))
        .hasSizeBetween(SENDS / 3, 2 * SENDS / 3);
  }

  @Test
  void theLimitKeepsTheLinksAndNoMoreOfARaceThanItTook() {
    var passage =
        new Passage("w", 0)
            .then(Stages.RACES, "w", 50)
            .then(Stages.UPLINK, "w", 60)
            .then(Stages.TO_RECIPIENT, "w", 900)
            .then(Stages.DOWNLINK, "w", 909);

    assertThat(new Sampled(0, passage, 0).limitMicros(7, 4)).isEqualTo(10 + 7 + 9);
    assertThat(new Sampled(0, passage, 1).limitMicros(7, 4)).isEqualTo(24 + 26);
    assertThat(new Sampled(0, passage, 3).limitMicros(7, 4)).isEqualTo(50 + 26);
  }
}
