package org.chainmail.relay.credit;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;

/**
 * Divides a leader's budget of waiting work equally among the gateways' loops that run low on
 * {@link Credit}. Each kind of traffic gives way to those before it. Thread-safe.
 */
public final class Grants {
  /** A fifth of a second's sends on a slow leader, and enough to fill a path between continents. */
  private static final int BUDGET = 1800;

  /** Less, since the credit for other requests comes back only after a commit. */
  private static final int OTHERS_BUDGET = 720;

  /** A loop that runs low on one kind counts as so many of the next. */
  private static final int PRECEDENCE = 3;

  /** Nobody starves. */
  private static final int LEAST = 8;

  private static final long WANTING_NANOS = 1_000_000_000;

  private static final List<Traffic> BY_PRECEDENCE =
      List.of(Traffic.APPENDS, Traffic.OTHER_REQUESTS, Traffic.SYNCS, Traffic.FILES);

  private record Loop(String gateway, int number) {}

  /** When each last ran low, oldest first. */
  private final Map<Traffic, SequencedMap<Loop, Long>> wanting =
      Maps.toMap(BY_PRECEDENCE, _ -> new LinkedHashMap<>());

  public synchronized void onProbe(String gateway, Probe probe, long nowNanos) {
    SequencedMap<Loop, Long> loops = wantingOf(probe.getTraffic());
    Loop loop = new Loop(gateway, probe.getLoop());
    if (probe.getRunsLow()) {
      loops.putLast(loop, nowNanos);
    } else {
      loops.remove(loop);
    }
  }

  /** The limit that the echo of this probe is to carry. */
  public synchronized int grantFor(Probe probe, long nowNanos) {
    if (!probe.getRunsLow()) {
      return Credit.USUAL;
    }
    int rivals = 0;
    for (Traffic kind : BY_PRECEDENCE.subList(0, BY_PRECEDENCE.indexOf(probe.getTraffic()) + 1)) {
      SequencedMap<Loop, Long> loops = wantingOf(kind);
      while (!loops.isEmpty() && nowNanos - loops.firstEntry().getValue() > WANTING_NANOS) {
        loops.pollFirstEntry();
      }
      rivals = PRECEDENCE * rivals + loops.size();
    }
    int budget = probe.getTraffic() == Traffic.APPENDS ? BUDGET : OTHERS_BUDGET;
    return Math.max(LEAST, budget / Math.max(1, rivals));
  }

  private SequencedMap<Loop, Long> wantingOf(Traffic kind) {
    return Objects.requireNonNull(wanting.get(kind));
  }
}
