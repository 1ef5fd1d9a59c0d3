package org.chainmail.consensus.replica;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.placement.Slowness;

/** Tells one term's leader when another replica should lead instead. It reads no clock. */
final class HandoverRule {
  /** A replica that has just returned keeps up for this long before it is given the lead. */
  private static final long PROVE_WELL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A busy shard also waits for that node's code to be compiled. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A handover delays a busy shard's messages, so one that relieves nobody waits for a lull. */
  private static final long AWAIT_LULL_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A node that has run for less than this is no warmer than any other. */
  private static final long COLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long BUSY_BYTES_A_SECOND = 256 << 10;

  private static final long UNWELL_FOR_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One report may be a hiccup. */
  private static final long GROSSLY_SLOW_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int STAGGER_STEPS = 7;

  private final String self;
  private final int group;
  private final NodeReports reports;
  private final Supplier<Set<String>> gateways;
  private final Map<String, Long> wellSinceNanos = new HashMap<>();
  private final Lag behindLog = new Lag(Duration.ofSeconds(1));
  private final Restlessness restlessness;
  private final long startedNanos;
  private long lastWellNanos;
  private List<Long> shardsLed = List.of();
  private long shardsLedSinceNanos;

  HandoverRule(
      String self,
      int group,
      NodeReports reports,
      Supplier<Set<String>> gateways,
      Restlessness restlessness,
      long startedNanos,
      long nowNanos) {
    this.startedNanos = startedNanos;
    this.self = self;
    this.group = group;
    this.reports = reports;
    this.gateways = gateways;
    this.restlessness = restlessness;
    this.lastWellNanos = nowNanos;
  }

  /**
   * Called on each tick with the end of the leader's log. Gives who should take over, if anyone.
   */
  Optional<String> review(Placement placement, long lastIndex, long bytesASecond, long nowNanos) {
    behindLog.onTick(lastIndex, nowNanos);
    noteShardsLed(placement, nowNanos);
    List<String> well =
        candidates(placement).stream()
            .filter(other -> isKeepingUp(other) && !isWorse(other, self))
            .toList();
    wellSinceNanos.keySet().retainAll(well);
    well.forEach(other -> wellSinceNanos.putIfAbsent(other, nowNanos));

    Optional<String> better =
        well.stream()
            .filter(
                other ->
                    reachesLess(self, other)
                        || (isSlower(self, other) && restlessness.mayMove(nowNanos)))
            .min(
                Comparator.comparing(
                        (String other) -> reports.slowness(self, other), Comparator.reverseOrder())
                    .thenComparing(other -> isOutdone(other, well, reports)));
    if (better.isEmpty()) {
      lastWellNanos = nowNanos;
    } else if (nowNanos - lastWellNanos >= patienceNanos(better.get())) {
      return better;
    }
    if (!Groups.wanted(placement).contains(self)) {
      return well.stream().filter(Groups.wanted(placement)::contains).findFirst();
    }
    if (placement.getLeader().equals(self)) {
      return Optional.empty();
    }
    boolean busy = bytesASecond >= BUSY_BYTES_A_SECOND;
    return well.stream()
        .filter(other -> !reports.hasWorseRecord(other, self))
        .filter(other -> isTurnOf(other, other.equals(placement.getLeader()), busy, nowNanos))
        .findFirst();
  }

  private long patienceNanos(String better) {
    return reports.slowness(self, better) == Slowness.GROSS
        ? GROSSLY_SLOW_FOR_NANOS
        : UNWELL_FOR_NANOS;
  }

  private void noteShardsLed(Placement placement, long nowNanos) {
    List<Long> led = placement.getVotersList().stream().map(reports::shardsLedBy).toList();
    if (!led.equals(shardsLed)) {
      shardsLed = led;
      shardsLedSinceNanos = nowNanos;
    }
  }

  /**
   * Any replica may relieve a burdened stand-in, since the preferred one may be standing in too.
   */
  private boolean isTurnOf(String other, boolean preferred, boolean busy, long nowNanos) {
    if (nowNanos - startedNanos < COLD_NANOS) {
      return preferred; // After a power cut, the first node to start wins every election.
    }
    // Shards give way at different moments, so that a returning node is not handed all at once.
    long staggerNanos = PROVE_WELL_NANOS * Math.floorMod(group, STAGGER_STEPS) / STAGGER_STEPS;
    long wellNanos = nowNanos - wellSinceNanos.getOrDefault(other, nowNanos) - staggerNanos;
    if (!busy) {
      return preferred && wellNanos >= PROVE_WELL_NANOS;
    }
    boolean relieves = reports.shardsLedBy(self) > reports.shardsLedBy(other) + 1;
    // A failover or another handover has just delayed messages, and its backlog must clear first.
    boolean calm = nowNanos - shardsLedSinceNanos >= PROVE_WELL_NANOS + staggerNanos;
    return calm
        && (relieves ? wellNanos >= WARM_UP_NANOS : preferred && wellNanos >= AWAIT_LULL_NANOS);
  }

  /** The best replica to take over at once, even if none is well. */
  Optional<String> heir(Placement placement) {
    List<String> candidates = candidates(placement);
    return candidates.stream()
        .max(
            Comparator.comparing(this::isWitnessed)
                .thenComparing(wellSinceNanos::containsKey)
                .thenComparing(other -> !isOutdone(other, candidates, reports))
                .thenComparing(other -> !reports.of(other).getWarmingUp()));
  }

  /** The other voters that could lead, the preferred one first. */
  private List<String> candidates(Placement placement) {
    return inTurn(placement.getVotersList(), group, placement.getLeader()).stream()
        .filter(other -> !other.equals(self) && reports.serves(other, group))
        .toList();
  }

  /** The preferred leader goes first. The rest rotate by group, to share out a node's shards. */
  private static List<String> inTurn(Collection<String> nodes, int group, String preferred) {
    List<String> order = new ArrayList<>(nodes);
    Collections.rotate(order, group);
    order.sort(Comparator.comparing(node -> !node.equals(preferred)));
    return order;
  }

  /** The order of campaigns: in turn, but those that are slow or have lately been go last. */
  static List<String> forElection(
      Collection<String> nodes, int group, String preferred, NodeReports reports) {
    List<String> able = nodes.stream().filter(node -> reports.serves(node, group)).toList();
    return inTurn(nodes, group, preferred).stream()
        .sorted(Comparator.comparing(node -> isOutdone(node, able, reports)))
        .toList();
  }

  private static boolean isOutdone(String node, List<String> rivals, NodeReports reports) {
    return rivals.stream().anyMatch(rival -> reports.hasWorseRecord(node, rival));
  }

  /** Whether it has applied what the log held a second ago. Its report is not quite fresh. */
  private boolean isKeepingUp(String other) {
    return !behindLog.trails(reports.of(other, group).getStatus().getAppliedPosition());
  }

  private boolean isWorse(String node, String than) {
    return reachesLess(node, than) || (!reachesLess(than, node) && isSlower(node, than));
  }

  /** Whether one node alone reaches no witness, or else is cut off from the gateways. */
  private boolean reachesLess(String node, String than) {
    return isWitnessed(node) == isWitnessed(than) ? isCutOff(node, than) : isWitnessed(than);
  }

  /** Against that node alone, so that other slow nodes hide nothing. */
  private boolean isSlower(String node, String than) {
    return !reports.of(node).getWarmingUp() && reports.slowness(node, than) != Slowness.NONE;
  }

  /**
   * Whether it reaches a third of the gateways fewer than the other hears. Nodes give up their
   * links to a stalled gateway at different moments, but each has stopped hearing it long before.
   * And one gateway that reaches only some leaders sends its devices elsewhere.
   */
  private boolean isCutOff(String node, String beside) {
    Set<String> all = gateways.get();
    long lost = reports.of(node).getUnreachableList().stream().filter(all::contains).count();
    long more = lost - Sets.intersection(NodeReports.unheardBy(reports.of(beside)), all).size();
    return more > 0 && 3 * more >= all.size();
  }

  private boolean isWitnessed(String node) {
    return !reports.of(node, group).getUnwitnessed();
  }
}
