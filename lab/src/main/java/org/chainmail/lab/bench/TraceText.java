package org.chainmail.lab.bench;

import static org.chainmail.lab.bench.ReportText.decimals;
import static org.chainmail.lab.bench.ReportText.millis;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints a {@link TraceReport} for people. */
final class TraceText {
  private static final String STAGE_ROW = "%-26s %8s %11s %9s %8s %8s  %s";
  private static final String CULPRIT_ROW = "%-26s %8s %11s  %s%n";
  private static final String MACHINE_ROW = "%10s %10s %8s %8s %10s %8s %6s  %s%n";
  private static final int MOST_CULPRITS = 10;

  private TraceText() {}

  static void print(JsonNode report, PrintWriter out) {
    if (!report.at("/trace/stages").isEmpty()) {
      printStages(report.at("/trace/stages"), out);
      printCulprits(report.at("/trace/slowest_waited_for"), out);
    }
    if (report.at("/limit/count").asLong() > 0) {
      out.printf(
          "%ndelivery over the limit: %s times at p50, %s times at p99; %d bare probes were lost%n",
          decimals(report.at("/delivery_over_limit/p50"), "%.2f"),
          decimals(report.at("/delivery_over_limit/p99"), "%.2f"),
          report.at("/bare_probe/lost").asInt());
    }
    if (!report.get("machine_time").isEmpty()) {
      printMachines(report.get("machine_time"), out);
    }
  }

  private static void printStages(JsonNode stages, PrintWriter out) {
    out.printf(
        "%n%-26s %20s %27s%n", "where the time goes, in ms", "a delivery", "mean on the machines");
    out.println(
        STAGE_ROW.formatted("", "typical", "slowest 1%", "half", "90%", "last", "the last was"));
    for (JsonNode stage : stages) {
      out.println(
          STAGE_ROW.formatted(
              stage.get("stage").asText(),
              millis(stage.get("typical_ms")),
              millis(stage.get("slowest_ms")),
              millis(stage.get("half_ms")),
              millis(stage.get("p90_ms")),
              millis(stage.get("last_ms")),
              describe(stage) + decimals(stage.get("last_work"), ", %.1f times the work")));
    }
    out.println(
        STAGE_ROW
            .formatted("all", sum(stages, "typical_ms"), sum(stages, "slowest_ms"), "", "", "", "")
            .stripTrailing());
  }

  private static String sum(JsonNode stages, String field) {
    double sum = stages.valueStream().mapToDouble(stage -> stage.get(field).asDouble()).sum();
    return String.format(Locale.ROOT, "%.1f", sum);
  }

  private static void printCulprits(JsonNode culprits, PrintWriter out) {
    out.printf("%n" + CULPRIT_ROW, "the slowest 1% waited for", "share", "mean ms", "machine");
    for (JsonNode culprit : culprits.valueStream().limit(MOST_CULPRITS).toList()) {
      out.printf(
          CULPRIT_ROW,
          culprit.get("stage").asText(),
          percent(culprit.get("percent")),
          millis(culprit.get("mean_ms")),
          describe(culprit));
    }
  }

  private static String describe(JsonNode row) {
    String machine = row.get("machine").asText();
    return row.get("idle_percent").isNull()
        ? machine
        : "%s, %s stolen, %s idle"
            .formatted(
                machine, percent(row.get("stolen_percent")), percent(row.get("idle_percent")));
  }

  private static void printMachines(JsonNode machines, PrintWriter out) {
    out.printf(
        "%n" + MACHINE_ROW,
        "cores",
        "computing",
        "kernel",
        "others",
        "disk wait",
        "stolen",
        "idle",
        "machines of");
    for (JsonNode row : machines) {
      out.printf(
          MACHINE_ROW,
          row.get("cores").asInt(),
          percent(row.get("computing")),
          percent(row.get("kernel")),
          percent(row.get("others")),
          percent(row.get("disk_wait")),
          percent(row.get("stolen")),
          percent(row.get("idle")),
          row.get("of").asText());
    }
  }

  private static String percent(JsonNode value) {
    return decimals(value, "%.0f%%");
  }
}
