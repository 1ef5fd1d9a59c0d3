package org.chainmail.relay.credit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;

/**
 * Divides a leader's budget of waiting work equally among the gateways' loops that run low on
 * {@link Credit}. Each kind of traffic gives way to those before it. Thread-safe.
 */
public final class Grants {
  /** A fifth of a second's sends on a slow leader, and enough to fill a path between continents. */
  private static final int BUDGET = 1800;

  /** Less, since these can wait, and a crowd's would delay each other. */
  private static final int OTHERS_BUDGET = 720;

  /** A loop that runs low on one kind counts as so many of the next. */
  private static final int PRECEDENCE = 3;

  /** Nobody starves. */
  private static final int LEAST = 8;

  /** A loop with a backlog probes more often. One whose burst has ended must soon stop counting. */
  private static final long WANTING_NANOS = 200_000_000;

  private static final List<Traffic> BY_PRECEDENCE =
      List.of(Traffic.APPENDS, Traffic.OTHER_REQUESTS, Traffic.SYNCS, Traffic.FILES);

  private record Account(String gateway, int loop, int rank) {}

  private final Map<Account, Long> ranLowNanos = new HashMap<>();

  public synchronized void onProbe(String gateway, Probe probe, long nowNanos) {
    Account account = new Account(gateway, probe.getLoop(), rankOf(probe));
    if (probe.getRunsLow()) {
      ranLowNanos.put(account, nowNanos);
    } else {
      ranLowNanos.remove(account);
    }
  }

  /** The limit for the echo of a probe that came at that time. */
  public synchronized int grantFor(Probe probe, long cameNanos) {
    if (!probe.getRunsLow()) {
      return Credit.USUAL;
    }
    int rank = rankOf(probe);
    int rivals = 0;
    for (Map.Entry<Account, Long> each : ranLowNanos.entrySet()) {
      if (each.getKey().rank <= rank && cameNanos - each.getValue() < WANTING_NANOS) {
        rivals += Math.powExact(PRECEDENCE, rank - each.getKey().rank);
      }
    }
    return Math.max(LEAST, (rank == 0 ? BUDGET : OTHERS_BUDGET) / Math.max(1, rivals));
  }

  private static int rankOf(Probe probe) {
    return BY_PRECEDENCE.indexOf(probe.getTraffic());
  }
}
