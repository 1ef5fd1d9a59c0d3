package org.chainmail.device.wards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's devices all sweep at once, against one queue that takes 2,000 changes a second. */
class SweepPaceTest {
  private static final double SERVICE_MILLIS = 0.5;
  private static final long ROUND_TRIP_MILLIS = 20;
  private static final long RUN_MILLIS = 600_000;

  @ParameterizedTest
  @ValueSource(ints = {20, 500, 5000, 25_000})
  void aCrowdOfAnySizeKeepsTheRelayBusyAndItsQueueShort(int devices) {
    SplittableRandom random = new SplittableRandom(devices);
    SweepPace pace = new SweepPace(Math.max(1000, 2 * devices), ROUND_TRIP_MILLIS, 4);
    PriorityQueue<Double> next = new PriorityQueue<>();
    for (int i = 0; i < devices * WarrantSweep.AT_ONCE; i++) {
      next.add((i % WarrantSweep.AT_ONCE + random.nextDouble()) * pace.spreadMillis());
    }
    double freeAt = 0;
    double queued = 0;
    int changes = 0;
    for (double now = next.remove(); now < RUN_MILLIS; now = next.remove()) {
      freeAt = Math.max(freeAt, now) + SERVICE_MILLIS;
      queued += freeAt - now;
      changes++;
      long took = (long) (freeAt - now) + ROUND_TRIP_MILLIS;
      next.add(now + took + random.nextDouble() * pace.longestRestAfter(took));
    }

    assertThat(changes * SERVICE_MILLIS / RUN_MILLIS)
        .as("share of the time busy")
        .isGreaterThan(0.9);
    assertThat(queued / changes).as("mean wait in ms").isLessThan(400);
  }
}
