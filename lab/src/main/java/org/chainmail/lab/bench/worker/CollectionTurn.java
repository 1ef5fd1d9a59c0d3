package org.chainmail.lab.bench.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.chainmail.lab.workload.Workload;

/**
 * Workers fill their heaps at one rate, so all on a machine would collect in the same seconds and
 * leave the devices no cores. Each therefore collects once at its own moment of the warm-up, and
 * they stay that far apart. See journal/workers-collect-in-turn.md.
 *
 * @param place among the workers on this machine, from 0
 */
record CollectionTurn(int place, int workers) {
  /** A collection, and the backlog that it leaves, are over by then. */
  private static final long MARGIN_MICROS = 6_000_000;

  /** Earlier in a rising load there is too little garbage to set a worker apart. */
  private static final double FIRST_SHARE = 0.375;

  /** Empty for a worker that is alone, or if the run has no warm-up to speak of. */
  OptionalLong atMicros(Workload workload) {
    int warmUpPhases = (int) workload.phases().stream().takeWhile(it -> !it.measured()).count();
    long last = workload.phaseStartMicros(warmUpPhases) - MARGIN_MICROS;
    return workers == 1 || last <= 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.round(last * (1 - (1 - FIRST_SHARE) * place / (workers - 1))));
  }

  void take(Workload workload, RunClock clock) {
    atMicros(workload)
        .ifPresent(
            at -> Thread.ofPlatform().name("collection").daemon().start(() -> collect(at, clock)));
  }

  private static void collect(long atMicros, RunClock clock) {
    Uninterruptibles.sleepUninterruptibly(atMicros - clock.nowMicros(), TimeUnit.MICROSECONDS);
    System.gc();
  }
}
