package org.chainmail.cluster.trace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One message's way to one recipient, in legs that add up to the whole. */
public final class Passage {
  /** It stays on one machine if both names are the same. */
  public record Leg(String stage, String from, String to, long startMicros, long micros) {}

  private final List<Leg> legs = new ArrayList<>();
  private final long startMicros;
  private String machine;
  private long nowMicros;

  public Passage(String machine, long startMicros) {
    this.machine = machine;
    this.startMicros = startMicros;
    nowMicros = startMicros;
  }

  /** Two machines' clocks can put a moment before the last. The leg then takes no time. */
  public Passage then(String stage, String to, long untilMicros) {
    long micros = Math.max(0, untilMicros - nowMicros);
    legs.add(new Leg(stage, machine, to, nowMicros, micros));
    machine = to;
    nowMicros += micros;
    return this;
  }

  public List<Leg> legs() {
    return Collections.unmodifiableList(legs);
  }

  public long micros() {
    return nowMicros - startMicros;
  }

  public long endMicros() {
    return nowMicros;
  }
}
