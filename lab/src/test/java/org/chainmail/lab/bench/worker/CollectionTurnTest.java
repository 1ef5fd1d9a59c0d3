package org.chainmail.lab.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.chainmail.lab.workload.Workload;
import org.chainmail.lab.workload.Workloads;
import org.junit.jupiter.api.Test;

class CollectionTurnTest {
  private static final Workload SHIFT = Workloads.named("short-shift");

  @Test
  void workersOfOneMachineCollectApartAndBeforeAnythingIsMeasured() {
    assertThat(
            IntStream.range(0, 4)
                .mapToLong(place -> new CollectionTurn(place, 4).atMicros(SHIFT).orElseThrow()))
        .containsExactly(24_000_000L, 19_000_000L, 14_000_000L, 9_000_000L);
  }

  @Test
  void noneIsForcedOnALoneWorkerOrIntoMeasuredSeconds() {
    assertThat(new CollectionTurn(0, 1).atMicros(SHIFT)).isEmpty();
    assertThat(new CollectionTurn(0, 2).atMicros(SHIFT.withPhases(SHIFT.phases().subList(1, 2))))
        .isEmpty();
  }
}
