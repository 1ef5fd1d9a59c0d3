package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.cluster.Scrape;

/** How often leaders and devices moved during a run, by the nodes' own counters. Thread-safe. */
final class Failovers {
  /** By their names in the report. */
  static final ImmutableMap<String, String> METRICS =
      ImmutableMap.of(
          "leader_changes", "chainmail_elections_won",
          "devices_taken_over", "chainmail_devices_taken_over",
          "devices_switched", "chainmail_devices_switched",
          "handshakes", "chainmail_admissions");

  private final Table<String, String, Long> lastRead = HashBasedTable.create();
  private final Map<String, Long> totals = new HashMap<>();

  /** Counts from a node's first answer. If a count fell, the node has restarted since. */
  synchronized void add(String node, Scrape scrape) {
    if (scrape.lines().isEmpty()) {
      return;
    }
    METRICS.forEach(
        (name, metric) -> {
          long count = (long) scrape.value(metric); // A counter may be missing until it is used.
          Long before = lastRead.put(node, name, count);
          if (before != null) {
            totals.merge(name, count < before ? count : count - before, Long::sum);
          }
        });
  }

  synchronized void writeTo(ObjectNode counts) {
    METRICS.keySet().forEach(name -> counts.put(name, totals.getOrDefault(name, 0L)));
  }
}
