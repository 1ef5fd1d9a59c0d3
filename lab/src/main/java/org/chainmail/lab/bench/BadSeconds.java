package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints what the generator and the nodes were doing in the worst seconds of a {@link Report}. */
final class BadSeconds {
  private static final String ROW = "%10s %9s %9s %9s %14s  %s%n";
  private static final int MOST_ROWS = 12;
  private static final int MOST_WAITS = 3;

  /** A bad second's p99 is this many times that of the median second. */
  private static final int TIMES_USUAL = 2;

  private BadSeconds() {}

  static void print(JsonNode report, PrintWriter out) {
    List<JsonNode> worstFirst =
        report
            .get("timeline")
            .valueStream()
            .sorted(Comparator.comparingDouble(BadSeconds::p99).reversed())
            .toList();
    List<JsonNode> bad =
        worstFirst.stream()
            .filter(row -> p99(row) > TIMES_USUAL * p99(worstFirst.get(worstFirst.size() / 2)))
            .limit(MOST_ROWS)
            .sorted(Comparator.comparingInt(row -> row.get("second").asInt()))
            .toList();
    if (!bad.isEmpty()) {
      out.println();
      out.printf(ROW, "bad second", "p99", "late p99", "cores", "busiest node", "waits of at most");
    }
    for (JsonNode row : bad) {
      out.printf(
          ROW,
          row.get("second"),
          whole(row.get("delivery_p99_ms")),
          whole(row.path("generator_lateness_p99_ms")),
          row.path("relay_cores"),
          busiestNode(row),
          longestWaits(row));
      for (JsonNode delay :
          report.at("/trace/seconds/" + row.get("second") + "/slowest_waited_for")) {
        out.printf(
            "%19s%% waited %s ms: %s (mostly %s, of %s machines)%n",
            whole(delay.get("percent")),
            whole(delay.get("mean_ms")),
            delay.get("stage").asText(),
            delay.get("machine").asText(),
            delay.get("machines"));
      }
    }
  }

  private static double p99(JsonNode row) {
    return row.path("delivery_p99_ms").asDouble();
  }

  private static String whole(JsonNode millis) {
    return String.format(Locale.ROOT, "%.0f", millis.asDouble());
  }

  private static String busiestNode(JsonNode row) {
    return row.path("relay_cores_by_node")
        .propertyStream()
        .max(Comparator.comparingDouble(node -> node.getValue().asDouble()))
        .map(node -> node.getKey() + " " + node.getValue())
        .orElse("-");
  }

  private static String longestWaits(JsonNode row) {
    return row.path("longest_waits")
        .propertyStream()
        .filter(stage -> !stage.getKey().startsWith("frame to")) // Those are sums of the others.
        .sorted(Comparator.comparingDouble(stage -> -stage.getValue().get("max_ms").asDouble()))
        .limit(MOST_WAITS)
        .map(BadSeconds::describe)
        .collect(Collectors.joining(", "));
  }

  private static String describe(Map.Entry<String, JsonNode> stage) {
    return "%s %s (%s)"
        .formatted(
            stage.getKey().replace("queue wait ", ""),
            whole(stage.getValue().get("max_ms")),
            stage.getValue().get("node").asText());
  }
}
