package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.chainmail.lab.bench.control.Figures;

/** Prints a {@link Report} for people. */
final class ReportText {
  private static final String ROW = "%-26s %12s %9s %9s %9s %9s  %s";
  private static final String PHASE_ROW = "%-26s %12s %9s %9s %9s %12s%n";
  private static final String FRAME_ROW = "%-26s %12s %19s%n";
  private static final String HOST_ROW = "%-26s %12s %9s %9s  %s%n";
  private static final Pattern FIELD = Pattern.compile("\\{([a-z_/0-9]+)}");
  private static final int TIMELINE_COLUMNS = 15;

  private final JsonNode report;
  private final PrintWriter out;

  private ReportText(JsonNode report, PrintWriter out) {
    this.report = report;
    this.out = out;
  }

  static void print(JsonNode report, PrintWriter out) {
    ReportText text = new ReportText(report, out);
    text.printSettings();
    text.printTimes();
    text.printPhases();
    text.printTimeline("/delivery_p99_ms", "delivery p99 in each second");
    for (var victim : report.at("/timeline/0/hit_delivery_p99_ms").properties()) {
      String name = victim.getKey();
      text.printTimeline("/hit_delivery_p99_ms/" + name, "the same, through " + name);
    }
    BadSeconds.print(report, out);
    TraceText.print(report, out);
    text.printBudget();
    text.printFrames();
    text.printHosts();
    text.printTotals();
    text.printChecks();
    text.printWarnings();
    out.flush();
  }

  private void printSettings() {
    String cap = report.get("history_cap").isNull() ? "full history" : "history cap {history_cap}";
    line("{workload} at scale {scale}, rate factor {rate_factor}, " + cap);
    line(
        "{users} users, {devices} devices ({full_devices} full, {browsers} browsers), {conversations} conversations");
    line("nodes {nodes}, shards {shards}, witnesses {witnesses}, workers {workers}");
    JsonNode trips = report.get("site_round_trips_ms");
    if (!trips.isEmpty()) {
      line("sites " + trips + " ms apart, share of conversations in one region {regional_share}");
    }
    report
        .get("kept_hot")
        .forEach(kind -> out.println(kind.asText() + " is as hot as at full size"));
  }

  private void printTimes() {
    printHeading("milliseconds");
    for (String name : Report.TIMES) {
      row(name.replace('_', ' '), report.get(name));
      if (name.equals(Figures.DELIVERY)) {
        row("  the traced sample", report.get("delivery_traced"));
        row("  that, less the generator", report.get("delivery_less_generator"));
        row("  the limit", report.get("limit"));
        row("  a bare probe", report.get("bare_probe"));
        rows("delivery_by_phase", "phase");
        rows("delivery_by_kind", "kind");
      } else if (name.equals(Figures.SAVED)) {
        rows("saved_by_link", "link");
      }
    }
  }

  private void rows(String field, String label) {
    if (report.get(field).size() > 1) {
      report
          .get(field)
          .properties()
          .forEach(part -> row("  " + label + " " + part.getKey(), part.getValue()));
    }
  }

  private void row(String name, JsonNode times) {
    if (times.get("count").asLong() > 0) {
      JsonNode unfinished = times.path("unfinished");
      String note = unfinished.asLong() == 0 ? "" : show(unfinished) + " unfinished";
      out.println(
          ROW.formatted(
                  name,
                  show(times.get("count")),
                  millis(times.get("p50_ms")),
                  millis(times.get("p99_ms")),
                  millis(times.get("p999_ms")),
                  millis(times.get("max_ms")),
                  note)
              .stripTrailing());
    }
  }

  private void printPhases() {
    out.println();
    out.printf(PHASE_ROW, "phase", "saves a s", "fewest", "saved p99", "cores", "late p99");
    for (JsonNode phase : report.get("phases")) {
      out.printf(
          PHASE_ROW,
          phase.get("name").asText(),
          show(phase.get("saves_per_s")),
          show(phase.get("fewest_saves")),
          millis(phase.get("saved_p99_ms")),
          show(phase.get("relay_cores")),
          millis(phase.get("generator_lateness_p99_ms")));
    }
  }

  private void printBudget() {
    if (!report.get("budget").isEmpty()) {
      printHeading("in the nodes, at most");
      report.get("budget").properties().forEach(stage -> row(stage.getKey(), stage.getValue()));
    }
  }

  private void printHosts() {
    out.println();
    out.printf(HOST_ROW, "machine", "stolen %", "trip p50", "trip p99", "runs");
    for (JsonNode host : report.get("hosts")) {
      out.printf(
          HOST_ROW,
          host.get("address").asText(),
          show(host.get("stolen_percent")),
          millis(host.get("round_trip_p50_ms")),
          millis(host.get("round_trip_p99_ms")),
          processesOn(host));
    }
  }

  private static String processesOn(JsonNode host) {
    return host.get("runs").valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
  }

  private void printHeading(String title) {
    out.println();
    out.println(ROW.formatted(title, "count", "p50", "p99", "p99.9", "max", "").stripTrailing());
  }

  private void printFrames() {
    out.println();
    out.printf(FRAME_ROW, "in all phases", "frames", "bytes");
    for (var kind : report.get("frames").properties()) {
      out.printf(
          FRAME_ROW,
          kind.getKey(),
          show(kind.getValue().get("frames")),
          show(kind.getValue().get("bytes")));
    }
  }

  private void printWarnings() {
    for (JsonNode host : report.get("hosts")) {
      if (host.get("starved").asBoolean()) {
        out.printf(
            "%nWARNING: %s WAS STARVED, SO THE RUN IS SPOILED%n  It runs %s. For %s s its host took a tenth of its CPU time or more.%n",
            host.get("address").asText(), processesOn(host), show(host.get("starved_s")));
      }
    }
    for (JsonNode node : report.path("behind_at_start")) {
      out.println(
          "\nWARNING: AT TIME 0, " + node.asText() + " HAD NOT APPLIED ALL THAT WAS LOADED");
    }
    JsonNode warnings = report.get("generator_warnings");
    if (!warnings.isEmpty()) {
      out.println("\nWARNING: THE GENERATOR WAS MEASURED, NOT ONLY THE RELAY");
      warnings.forEach(warning -> out.println("  " + warning.asText()));
      out.println("Give the workers more threads or machines, or lower --scale.");
    }
  }

  private void printTimeline(String field, String title) {
    if (report.at("/delivery/count").asLong() == 0) {
      return;
    }
    out.print("\n" + title);
    for (JsonNode second : report.get("timeline")) {
      if (second.get("second").asInt() % TIMELINE_COLUMNS == 0) {
        out.printf(Locale.ROOT, "%n%5d s:", second.get("second").asInt());
      }
      out.printf(Locale.ROOT, " %5s", decimals(second.at(field), "%.0f"));
    }
    out.println();
  }

  private void printTotals() {
    out.println();
    line("each second: {sends_per_s} sends, {saves_per_s} saves, {deliveries_per_s} deliveries");
    line("signatures a message: {signatures_per_message} ({signatures_per_race_message} in races)");
    line(
        "cores: relay {relay_cores}, witness {witness_cores}, generator {generator_cores} (its"
            + " busiest thread {generator_busiest_thread})");
    line(
        "generator: {generator_us_per_delivery} µs a delivery, {generator_heap_kb_per_device} KB of heap a device, {set_up_s} s to enrol, load and connect");
    line("largest node: {largest_node_resident_mib} MiB resident");
    line(
        "longest stall of a shard: {longest_stall_ms} ms; clocks within {clock_uncertainty_ms} ms");
    line(
        "leader changes: {failovers/leader_changes}; devices: {failovers/devices_taken_over} taken"
            + " over, {failovers/devices_switched} switched by themselves, {failovers/handshakes} handshakes");
    if (report.get("hostile_members").asInt() > 0) {
      line("hostile members: {hostile_members}, who were made {hostile_offers} offers");
    }
    if (report.get("readers").asInt() > 0) {
      line("readers: {readers}, of whose requests {reading_failures} failed");
    }
    if (report.at("/join/count").asLong() > 0) {
      line("bytes to join: median {join_bytes/p50}, most {join_bytes/max}");
    }
    line(
        "refused: {refused}; left out: {left_out/sender_dropped} whose sender dropped,"
            + " {left_out/not_a_member} from non-members, {left_out/nobody_online} with nobody"
            + " online, {left_out/joiner_removed} joiners whose user was removed");
    out.println();
    report.get("method").forEach(sentence -> out.println(sentence.asText()));
  }

  private void printChecks() {
    out.println();
    line(
        "checked: {checked/audited} of {checked/saved} saved messages with the relay afterwards,"
            + " {checked/removals} removals");
    report
        .get("undelivered")
        .properties()
        .forEach(
            cause ->
                out.println(show(cause.getValue()) + " deliveries never came: " + cause.getKey()));
    report
        .get("unfinished_examples")
        .forEach(example -> out.println("unfinished: " + example.asText()));
    List<String> counts = new ArrayList<>();
    report
        .get("violations")
        .properties()
        .forEach(one -> counts.add(one.getKey().replace('_', ' ') + " " + show(one.getValue())));
    out.println("violations: " + String.join(", ", counts));
    report.get("violation_examples").forEach(example -> out.println("  " + example.asText()));
  }

  /** Fills in the fields that are named in braces. */
  private void line(String template) {
    out.println(
        FIELD
            .matcher(template)
            .replaceAll(field -> Matcher.quoteReplacement(show(report.at("/" + field.group(1))))));
  }

  private static String show(JsonNode value) {
    if (value.isIntegralNumber()) {
      return Console.count(value.asLong());
    }
    return value.isTextual() || value.isDouble()
        ? value.asText()
        : decimals(value, value.asDouble() < 100 ? "%.2f" : "%,.0f");
  }

  static String millis(JsonNode value) {
    return decimals(value, "%.1f");
  }

  static String decimals(JsonNode value, String format) {
    if (value.isNull()) {
      return "-";
    }
    return Double.isInfinite(value.asDouble())
        ? "never"
        : String.format(Locale.ROOT, format, value.asDouble());
  }
}
