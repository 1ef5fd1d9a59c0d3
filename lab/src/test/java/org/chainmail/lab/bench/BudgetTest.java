package org.chainmail.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.cluster.Scrape;
import org.chainmail.relay.timing.Timings;
import org.chainmail.wire.monitor.Monitor;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final PrometheusMeterRegistry node = Monitor.newRegistry(Timings.collectorPauses());
  private final Timer queue =
      Timer.builder("chainmail.queue.wait")
          .tag("queue", "apply")
          .serviceLevelObjectives(Duration.ofMillis(1), Duration.ofMillis(10))
          .register(node);
  private final Budget budget = new Budget();

  private Scrape scrape() {
    return new Scrape(node.scrape("text/plain", Set.copyOf(Budget.METRICS)).lines().toList());
  }

  private ObjectNode written() {
    ObjectNode stages = JsonNodeFactory.instance.objectNode();
    budget.writeTo(stages);
    return stages;
  }

  @Test
  void countsOnlyWhatCameBetweenTwoScrapes() {
    queue.record(Duration.ofSeconds(5));
    Scrape before = scrape();
    IntStream.range(0, 9).forEach(_ -> queue.record(Duration.ofNanos(1000)));
    queue.record(Duration.ofMillis(5));

    budget.add(before, scrape());

    assertThat(written().toString())
        .isEqualTo(
            "{\"queue wait apply\":{\"count\":10,\"p50_ms\":1.00,\"p99_ms\":10.00,\"p999_ms\":10.00,\"max_ms\":10.00}}");
  }

  @Test
  void nodeThatRestartedCountsFromNothing() {
    queue.record(Duration.ofMillis(5));
    Scrape fewer = scrape();
    queue.record(Duration.ofMillis(5));

    budget.add(scrape(), fewer);

    assertThat(written().at("/queue wait apply/count").asInt()).isEqualTo(1);
  }

  @Test
  void hasTheCollectorsPausesWhateverTheirCause() {
    node.timer("jvm.gc.pause", "cause", "one").record(Duration.ofMillis(1));
    node.timer("jvm.gc.pause", "cause", "another").record(Duration.ofMillis(20));

    budget.add(Scrape.NOTHING, scrape());

    assertThat(written().at("/gc pause/count").asInt()).isEqualTo(2);
    assertThat(written().at("/gc pause/max_ms").asInt()).isEqualTo(25);
  }

  @Test
  void olderRelayHasNoBudget() {
    budget.add(Scrape.NOTHING, new Scrape(List.of("process_cpu_time_ns_total 5.0E9")));

    assertThat(written()).isEmpty();
  }
}
