package org.chainmail.consensus.placement;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.Verdict;

/**
 * Says which nodes are much slower than the median of their kind, and how fast their devices leave.
 * When most are slow, none is. journal/relieving-gateways.md has the rules that did worse.
 */
public final class SlowNodes {
  /** At this excess, devices leave at the rate of all in a second. */
  private static final double ALL_AT_MILLIS = 100;

  /** Shares a second. The others can take all of one gateway's devices, but not of several. */
  private static final double MOST_FROM_ONE = 2;

  private static final double MOST_FROM_MANY = 0.2;

  private SlowNodes() {}

  public static Verdict judge(ClusterMap map, NodeReports reports) {
    Verdict.Builder verdict = Verdict.newBuilder();
    Set<String> gateways = Groups.gateways(map);
    Map<Boolean, List<String>> kinds =
        Groups.nodeNames(map).stream()
            .filter(reports::isUp)
            .collect(partitioningBy(gateways::contains));
    kinds.forEach(
        (takesDevices, alike) -> {
          int usual = medianDelay(alike, reports);
          for (String node : alike) {
            long excess = Slowness.excessMillis(reports.of(node).getDelayMillis(), usual);
            if (excess > 0 && !reports.of(node).getWarmingUp()) {
              verdict.putExcessMillis(node, (int) excess);
            }
          }
          if (takesDevices) {
            verdict.setEaseMillis(Math.max(Slowness.LEAST_MILLIS, usual));
          }
        });
    return verdict.build();
  }

  private static int medianDelay(List<String> nodes, NodeReports reports) {
    return nodes.stream()
        .mapToInt(node -> reports.of(node).getDelayMillis())
        .sorted()
        .skip(Math.max(0, nodes.size() - 1) / 2)
        .findFirst()
        .orElse(0);
  }

  /** The share of each slow gateway's devices that should leave it in a second. */
  public static Map<String, Double> sharesLeaving(Verdict verdict, Set<String> gateways) {
    Map<String, Integer> slow = Maps.filterKeys(verdict.getExcessMillisMap(), gateways::contains);
    double most = Math.max(MOST_FROM_MANY, MOST_FROM_ONE / slow.size() / slow.size());
    return Maps.transformValues(slow, excess -> Math.min(most, excess / ALL_AT_MILLIS));
  }
}
