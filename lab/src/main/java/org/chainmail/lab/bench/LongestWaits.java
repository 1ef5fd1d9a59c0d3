package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.Map;
import org.chainmail.cluster.Scrape;

/** For each second and each stage, the node where it took longest. Thread-safe. */
final class LongestWaits {
  private record Wait(String node, double seconds) {}

  private final Table<Integer, String, Wait> longest = TreeBasedTable.create();

  /** Adds what one node counted between the scrapes at the two ends of a second. */
  void add(int second, String node, Scrape earlier, Scrape later) {
    Budget during = new Budget();
    during.add(earlier, later);
    during
        .longestSeconds()
        .forEach((stage, seconds) -> add(second, stage, new Wait(node, seconds)));
  }

  private synchronized void add(int second, String stage, Wait wait) {
    longest.row(second).merge(stage, wait, (a, b) -> a.seconds >= b.seconds ? a : b);
  }

  synchronized void writeTo(ObjectNode byStage, int second) {
    for (Map.Entry<String, Wait> stage : longest.row(second).entrySet()) {
      byStage
          .putObject(stage.getKey())
          .put("node", stage.getValue().node)
          .set("max_ms", Report.number(1e3 * stage.getValue().seconds));
    }
  }
}
