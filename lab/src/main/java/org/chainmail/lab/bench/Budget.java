package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.chainmail.cluster.Scrape;

/** Where messages spent their time in the nodes, by the nodes' own histograms. Thread-safe. */
final class Budget {
  static final List<String> METRICS =
      List.of(
          "chainmail_frame_to_commit_seconds",
          "chainmail_frame_to_write_seconds",
          "chainmail_queue_wait_seconds",
          "jvm_gc_pause_seconds");

  private final Table<String, Double, Long> counts = TreeBasedTable.create();

  /** Adds what one node counted between two scrapes. If a count fell, it has restarted since. */
  synchronized void add(Scrape earlier, Scrape later) {
    Table<String, Double, Long> before = earlier.buckets();
    Table<String, Double, Long> after = later.buckets();
    boolean restarted =
        before.rowKeySet().stream()
            .anyMatch(metric -> totalOf(after.row(metric)) < totalOf(before.row(metric)));
    after
        .rowMap()
        .forEach(
            (metric, buckets) ->
                buckets.forEach(
                    (bound, count) -> {
                      long known = restarted ? 0 : before.row(metric).getOrDefault(bound, 0L);
                      counts.row(metric).merge(bound, count - known, Long::sum);
                    }));
  }

  /** Each time is the upper bound of its bucket. A node without such histograms adds no row. */
  synchronized void writeTo(ObjectNode byStage) {
    counts
        .rowMap()
        .forEach(
            (metric, buckets) -> {
              long total = totalOf(buckets);
              if (total > 0) {
                ObjectNode row = byStage.putObject(stageOf(metric)).put("count", total);
                row.set("p50_ms", boundOf(buckets, 0.5 * total));
                row.set("p99_ms", boundOf(buckets, 0.99 * total));
                row.set("p999_ms", boundOf(buckets, 0.999 * total));
                row.set("max_ms", boundOf(buckets, (double) total));
              }
            });
  }

  /** For each stage that has a sample, the upper bound of the longest. */
  synchronized Map<String, Double> longestSeconds() {
    Map<String, Double> longest = new TreeMap<>();
    counts
        .rowMap()
        .forEach(
            (metric, buckets) -> {
              if (totalOf(buckets) > 0) {
                longest.put(stageOf(metric), secondsAt(buckets, (double) totalOf(buckets)));
              }
            });
    return longest;
  }

  private static String stageOf(String metric) {
    return metric.replaceAll("^(chainmail|jvm)_|_seconds", "").replace('_', ' ');
  }

  private static long totalOf(Map<Double, Long> buckets) {
    return buckets.getOrDefault(Double.POSITIVE_INFINITY, 0L);
  }

  private static JsonNode boundOf(Map<Double, Long> buckets, double rank) {
    return Report.number(1e3 * secondsAt(buckets, rank));
  }

  private static double secondsAt(Map<Double, Long> buckets, double rank) {
    return buckets.entrySet().stream()
        .filter(bucket -> bucket.getValue() >= rank)
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
