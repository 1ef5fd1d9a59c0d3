package org.chainmail.lab.bench.trace;

import java.util.function.Predicate;
import org.chainmail.cluster.trace.Passage;

/** One traced delivery. */
public record Sampled(long scheduledMicros, Passage passage, int lostRaces) {
  public long micros() {
    return passage.micros();
  }

  public long microsIn(String stage) {
    return microsIn(stage::equals);
  }

  /** Less its waits inside the generator. */
  public long relayMicros() {
    return micros() - microsIn(Stages.GENERATOR_WAITS::contains);
  }

  /**
   * What it would have taken if the relay had been as quick as a bare probe.
   *
   * @param raceMicros the probe's time from a generator to a leader and back
   */
  public long limitMicros(long probeMicros, long raceMicros) {
    long up = microsIn(Stages.UPLINK);
    long races = Math.min(microsIn(Stages.RACES), lostRaces * (2 * up + raceMicros));
    return races + up + probeMicros + microsIn(Stages.DOWNLINK);
  }

  private long microsIn(Predicate<String> stages) {
    long micros = 0;
    for (Passage.Leg leg : passage.legs()) {
      micros += stages.test(leg.stage()) ? leg.micros() : 0;
    }
    return micros;
  }
}
