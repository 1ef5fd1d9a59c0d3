package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.FrameCount;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.control.Victim;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Workload;

/** A run's results as JSON. The names are described in docs/benchmarking.md. */
final class Report {
  /** JSON has no infinity, but most readers round this to it, so comparisons still work. */
  static final BigDecimal INFINITY = new BigDecimal("1e999");

  static final List<String> TIMES =
      List.of(
          Figures.DELIVERY,
          Figures.DELIVERY_FULL_DEVICES,
          Figures.DELIVERY_CONNECTED,
          Figures.DELIVERY_HIT,
          Figures.SAVED,
          Figures.EVERYONE,
          Figures.RACE_SAVED,
          Figures.RACE_DELIVERED,
          Figures.JOIN,
          Figures.CATCH_UP,
          Figures.MEMBERSHIP,
          Figures.MEMBERSHIP_REFUSED,
          Figures.MARK_STORED,
          Figures.MARKS_FETCHED,
          Figures.ACKNOWLEDGED,
          Figures.LATENESS);

  private static final List<String> METHOD =
      List.of(
          "Every device runs the client library on TLS connections of its own.",
          "Full devices have their own thread, checks and SQLite file, and run the app's content"
              + " layer. The rest keep their store in memory. Those in one process share the result of verifying identical bytes at the same head, and of decrypting them under the same key. They check no signature that a worker on their machine has made or checked.",
          "A user's devices are in one process. All but full devices take turns on its threads:"
              + " brief work first, then that of senders. None is ever faster than on a thread of"
              + " its own.",
          "Preloaded conversations are signed in full.");

  private static final int EXAMPLES = 12;

  private final Results results;
  private final Workload workload;
  private final Figures figures;
  private final ObjectNode json = JsonNodeFactory.instance.objectNode();

  private Report(Results results) {
    this.results = results;
    this.workload = results.run().workload();
    this.figures = results.figures();
  }

  static ObjectNode of(Results results) {
    Report report = new Report(results);
    report.addSettings();
    report.addTimes();
    new TraceReport(results.traced(), report.figures.get(Figures.DELIVERY))
        .addTo(report.json, results.run().assignment().getSiteRoundTripsMsCount() > 0);
    report.addRates();
    report.addCosts();
    report.addFrames();
    report.addChecks();
    report.addMethod();
    report.addTimeline();
    report.addPhases();
    results.servers().relayUsage().budget().writeTo(report.json.putObject("budget"));
    results.servers().relayUsage().failovers().writeTo(report.json.putObject("failovers"));
    HostsReport.addTo(report.json, results.hosts());
    GeneratorStrain.warnings(report.json).forEach(report.json.putArray("generator_warnings")::add);
    return report.json;
  }

  /** A promise was broken, or deliveries never came although the generator kept up. */
  static boolean isFailure(JsonNode report) {
    return report.get("violations").valueStream().anyMatch(count -> count.asLong() > 0)
        || (!report.get("undelivered").isEmpty() && !GeneratorStrain.wasStarved(report));
  }

  private void addSettings() {
    Assignment assignment = results.run().assignment();
    Population population = results.run().population();
    int cap = assignment.getHistoryCap();
    json.put("workload", workload.name())
        .put("scale", assignment.getScale())
        .put("rate_factor", assignment.getRateFactor())
        .put("history_cap", cap == Integer.MAX_VALUE ? null : cap)
        .put("history_changes", assignment.getHistoryChanges())
        .put("regional_share", assignment.getRegionalShare())
        .put("vanish_share", assignment.getVanishShare())
        .put("hostile_members", assignment.getHostility().getMembers())
        .put("users", population.users())
        .put("devices", population.devices())
        .put(
            "full_devices",
            IntStream.range(0, population.devices()).filter(results.run()::isFullDevice).count())
        .put("readers", results.tallies().stream().mapToInt(Tally::getReaders).sum())
        .put(
            "browsers",
            IntStream.range(0, population.devices()).filter(results.run()::isBrowser).count())
        .put("conversations", population.conversations())
        .put("nodes", results.servers().nodes())
        .put("shards", assignment.getShards())
        .put("witnesses", results.servers().witnesses())
        .put("workers", assignment.getWorkers())
        .put("measured_seconds", workload.measuredSeconds());
    assignment.getHotKindsList().forEach(json.putArray("kept_hot")::add);
    assignment.getSiteRoundTripsMsList().forEach(json.putArray("site_round_trips_ms")::add);
  }

  private void addTimes() {
    TIMES.forEach(name -> json.set(name, times(figures.get(name))));
    addEach("delivery_by_phase", workload.phases(), Workload.Phase::name, figures::deliveryInPhase);
    addEach("delivery_by_kind", workload.kinds(), Workload.Kind::name, figures::deliveryOfKind);
    addEach("saved_by_link", workload.links(), Workload.LinkClass::name, figures::savedOnLink);
    json.set("longest_stall_ms", number(results.book().longestStallMicros() / 1e3));
    ObjectNode joinBytes = json.putObject(Figures.JOIN_BYTES);
    joinBytes.set("p50", number(figures.get(Figures.JOIN_BYTES).percentile(50)));
    joinBytes.set("max", number(figures.get(Figures.JOIN_BYTES).percentile(100)));
  }

  private <T> void addEach(
      String field, List<T> parts, Function<T, String> name, IntFunction<Latencies> samples) {
    ObjectNode byName = json.putObject(field);
    for (int i = 0; i < parts.size(); i++) {
      String key = name.apply(parts.get(i));
      byName.set(byName.has(key) ? key + " #" + (i + 1) : key, times(samples.apply(i)));
    }
  }

  private void addRates() {
    SendBook.Totals totals = results.totals();
    Latencies deliveries = figures.get(Figures.DELIVERY);
    double seconds = workload.measuredSeconds();
    int[] saves = results.book().savesBySecond(workload.wholeSeconds());
    json.set("sends_per_s", number(figures.get(Figures.SAVED).count() / seconds));
    json.set(
        "saves_per_s",
        number(
            IntStream.range(0, saves.length)
                .filter(second -> workload.isMeasured(second * 1_000_000L + 500_000))
                .map(second -> saves[second])
                .average()
                .orElse(Double.NaN)));
    json.set("deliveries_per_s", number((deliveries.count() - deliveries.infinite()) / seconds));
    json.set("signatures_per_message", ratio((double) totals.signatures, totals.saved));
    json.set(
        "signatures_per_race_message", ratio((double) totals.raceSignatures, totals.racesSaved));
    json.put("refused", totals.refused);
    json.put(
        "reading_failures", results.tallies().stream().mapToLong(Tally::getReadingFailures).sum());
    json.put("hostile_offers", results.tallies().stream().mapToLong(Tally::getHostileOffers).sum());
    json.putObject("left_out")
        .put("sender_dropped", totals.senderDropped)
        .put("not_a_member", totals.notAMember)
        .put("joiner_removed", results.tallies().stream().mapToInt(Tally::getJoinersRemoved).sum())
        .put("nobody_online", results.tallies().getFirst().getUnsendable());
  }

  private void addCosts() {
    Results.Servers servers = results.servers();
    json.set("relay_cores", number(servers.relayUsage().cores()));
    ObjectNode byNode = json.putObject("relay_cores_by_node");
    servers.relayUsage().coresByServer().forEach((node, cores) -> byNode.set(node, number(cores)));
    json.set("witness_cores", number(servers.witnessUsage().cores()));
    double generatorCores = results.tallies().stream().mapToDouble(Tally::getCores).sum();
    json.set("generator_cores", number(generatorCores));
    json.set(
        "generator_us_per_delivery",
        ratio(
            generatorCores * workload.measuredSeconds() * 1e6,
            figures.get(Figures.DELIVERY).count()));
    json.set(
        "generator_heap_kb_per_device",
        ratio(
            results.tallies().stream().mapToDouble(Tally::getHeapBytes).sum() / 1e3,
            results.run().population().devices()));
    servers.behindAtStart().forEach(json.putArray("behind_at_start")::add);
    json.put("set_up_s", results.setUp().toSeconds());
    json.set(
        "generator_busiest_thread",
        number(
            results.tallies().stream().mapToDouble(Tally::getBusiestThread).max().orElseThrow()));
    json.set("largest_node_resident_mib", number(servers.largestResidentBytes() / (1 << 20)));
    long uncertainty =
        results.tallies().stream().mapToLong(Tally::getClockUncertaintyMicros).max().orElse(0);
    json.set("clock_uncertainty_ms", number(uncertainty / 1e3));
  }

  private void addFrames() {
    ObjectNode byKind = json.putObject("frames");
    results.tallies().stream()
        .flatMap(tally -> tally.getFramesList().stream())
        .sorted(Comparator.comparing(FrameCount::getKind))
        .forEach(
            count -> {
              ObjectNode sum = byKind.withObjectProperty(count.getKind());
              sum.put("frames", sum.path("frames").asLong() + count.getFrames());
              sum.put("bytes", sum.path("bytes").asLong() + count.getBytes());
            });
  }

  private void addChecks() {
    ObjectNode violations = json.putObject("violations");
    for (Violation violation : Violation.values()) {
      violations.put(violation.key(), results.count(violation));
    }
    ArrayNode examples = json.putArray("violation_examples");
    results.tallies().stream()
        .flatMap(tally -> tally.getExamplesList().stream())
        .limit(EXAMPLES)
        .forEach(examples::add);
    ObjectNode undelivered = json.putObject("undelivered");
    results
        .tallies()
        .forEach(
            tally ->
                tally
                    .getUndeliveredMap()
                    .forEach(
                        (cause, count) ->
                            undelivered.put(cause, undelivered.path(cause).asLong() + count)));
    ArrayNode stragglers = json.putArray("unfinished_examples");
    results.tallies().stream()
        .flatMap(tally -> tally.getStragglersList().stream())
        .limit(EXAMPLES)
        .forEach(stragglers::add);
    json.putObject("checked")
        .put("saved", results.book().savedCount())
        .put("audited", results.tallies().stream().mapToLong(Tally::getAudited).sum())
        .put("removals", results.tallies().stream().mapToLong(Tally::getRemovalsChecked).sum());
  }

  private void addMethod() {
    ArrayNode method = json.putArray("method");
    METHOD.forEach(method::add);
    method.add(
        results.run().assignment().getLight()
            ? "This run was light: at time 0 the relay held no wraps, and the witness no heads."
            : "At time 0 the relay held a wrap for each device, and the witness each head.");
    results.run().assignment().getConditionsList().forEach(method::add);
    if (results.run().assignment().getRehearsed()) {
      method.add(
          "An untimed rehearsal with other users came first, on the same workers and servers.");
    }
  }

  private void addTimeline() {
    List<Victim> victims = results.run().assignment().getVictimsList();
    ArrayNode timeline = json.putArray("timeline");
    int[] saves = results.book().savesBySecond(workload.wholeSeconds());
    for (int second = 0; second < saves.length; second++) {
      Latencies deliveries = figures.deliveryInSecond(second);
      ObjectNode row = timeline.addObject().put("second", second);
      row.put("sends", figures.savedInSecond(second).count()).put("saves", saves[second]);
      row.set("saved_p99_ms", millis(figures.savedInSecond(second), 99));
      row.set("delivery_p50_ms", millis(deliveries, 50));
      row.set("delivery_p99_ms", millis(deliveries, 99));
      row.set("delivery_max_ms", millis(deliveries, 100));
      ObjectNode byVictim = row.putObject("hit_delivery_p99_ms");
      for (int i = 0; i < victims.size(); i++) {
        byVictim.set(victims.get(i).getName(), millis(figures.hitInSecond(i, second), 99));
      }
      row.set("relay_cores", number(results.servers().relayUsage().coresInSecond(second)));
      results.servers().relayUsage().explain(second, row);
      row.set("witness_cores", number(results.servers().witnessUsage().coresInSecond(second)));
      row.set("generator_busiest_thread", number(busiestThreadIn(second)));
      row.set("generator_lateness_p99_ms", millis(figures.latenessInSecond(second), 99));
    }
  }

  private double busiestThreadIn(int second) {
    return results.tallies().stream()
        .mapToDouble(tally -> tally.getBusiestThreadInSecond(second))
        .max()
        .orElseThrow();
  }

  private void addPhases() {
    ArrayNode rows = json.putArray("phases");
    int[] saves = results.book().savesBySecond(workload.wholeSeconds());
    for (int i = 0; i < workload.phases().size(); i++) {
      int phase = i;
      Supplier<IntStream> seconds =
          () ->
              IntStream.range(0, saves.length)
                  .filter(second -> workload.phaseAt(second * 1_000_000L + 500_000) == phase);
      ObjectNode row = rows.addObject().put("name", workload.phases().get(phase).name());
      row.set("saves_per_s", mean(seconds.get().mapToDouble(second -> saves[second])));
      row.put("fewest_saves", seconds.get().map(second -> saves[second]).min().orElse(0));
      row.set("saved_p99_ms", millis(figures.savedInPhase(phase), 99));
      row.set("delivery_p99_ms", millis(figures.deliveryInPhase(phase), 99));
      row.set(
          "relay_cores",
          mean(seconds.get().mapToDouble(results.servers().relayUsage()::coresInSecond)));
      row.set("generator_lateness_p99_ms", millis(figures.latenessInPhase(phase), 99));
      row.put(
          "generator_saturated_s",
          seconds.get().filter(s -> busiestThreadIn(s) >= GeneratorStrain.SATURATED).count());
    }
  }

  private static JsonNode mean(DoubleStream values) {
    return number(values.average().orElse(Double.NaN));
  }

  static ObjectNode times(Latencies samples) {
    ObjectNode node = JsonNodeFactory.instance.objectNode().put("count", samples.count());
    node.set("p50_ms", millis(samples, 50));
    node.set("p99_ms", millis(samples, 99));
    node.set("p999_ms", millis(samples, 99.9));
    node.set("max_ms", millis(samples, 100));
    return node.put("unfinished", samples.infinite());
  }

  static JsonNode millis(Latencies samples, double percent) {
    return number(samples.percentile(percent) / 1e3);
  }

  private static JsonNode ratio(double amount, long per) {
    return number(per == 0 ? Double.NaN : amount / per);
  }

  static JsonNode number(double value) {
    if (Double.isNaN(value)) {
      return NullNode.instance;
    }
    return new DecimalNode(
        Double.isInfinite(value)
            ? INFINITY
            : BigDecimal.valueOf(value).setScale(2, RoundingMode.HALF_UP));
  }
}
