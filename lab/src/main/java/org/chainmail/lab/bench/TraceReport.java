package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.probe.MachineTime;
import org.chainmail.lab.bench.probe.Prober.Trip;
import org.chainmail.lab.bench.trace.Breakdown;
import org.chainmail.lab.bench.trace.Sampled;
import org.chainmail.lab.bench.trace.Stages;

/** The part of a {@link Report} that says where the time went. */
final class TraceReport {
  private static final int MOST_CULPRITS = 50;
  private static final int MOST_DELAYS = 3;

  private final Tracing.Findings found;
  private final Latencies headline;
  private final Map<String, MachineTime> timeByProcess = new HashMap<>();

  TraceReport(Tracing.Findings found, Latencies headline) {
    this.found = found;
    this.headline = headline;
    for (Tracing.Party process : found.processes()) {
      MachineTime time = found.machines().get(process.host());
      if (time != null && time.cores() > 0) {
        timeByProcess.put(process.name(), time);
      }
    }
  }

  /** The probes do not pass the proxies that part one machine into sites. */
  void addTo(ObjectNode report, boolean hasEmulatedSites) {
    report.set("delivery_traced", Report.times(withUnfinished(Sampled::micros)));
    report.set("delivery_less_generator", Report.times(withUnfinished(Sampled::relayMicros)));
    ObjectNode trace = report.putObject("trace");
    trace.set("clock_uncertainty_ms", millis((double) found.clockErrorMicros()));
    ArrayNode stages = trace.putArray("stages");
    ArrayNode culprits = trace.putArray("slowest_waited_for");
    ObjectNode bySecond = trace.putObject("seconds");
    if (!found.deliveries().isEmpty()) {
      Breakdown breakdown = new Breakdown(found.deliveries());
      Stages.IN_ORDER.forEach(stage -> addStage(stages, stage, breakdown));
      breakdown.culprits().stream().limit(MOST_CULPRITS).forEach(it -> addCulprit(culprits, it));
      breakdown.bySecond().forEach((at, it) -> addSecond(bySecond.putObject(at.toString()), it));
    }
    addLimit(report, hasEmulatedSites ? List.of() : found.trips());
    addMachines(report.putArray("machine_time"));
  }

  /** A delivery that never came has no trace, so the sample is given its share of those. */
  private Latencies withUnfinished(ToLongFunction<Sampled> micros) {
    Latencies times = new Latencies();
    found.deliveries().forEach(it -> times.record(Latencies.between(0, micros.applyAsLong(it))));
    long finished = Math.max(1, headline.count() - headline.infinite());
    for (long i = Math.ceilDiv(times.count() * headline.infinite(), finished); i > 0; i--) {
      times.record(Latencies.INFINITE);
    }
    return times;
  }

  private void addStage(ArrayNode stages, String stage, Breakdown breakdown) {
    List<Breakdown.OnMachine> machines = breakdown.machines(stage);
    if (machines.isEmpty()) {
      return;
    }
    ObjectNode row = stages.addObject().put("stage", stage);
    row.set("typical_ms", millis(breakdown.typicalMicros(stage)));
    row.set("slowest_ms", millis(breakdown.slowestMicros(stage)));
    int count = machines.size();
    row.set("half_ms", millis(machines.get(Math.ceilDiv(count, 2) - 1).meanMicros()));
    row.set("p90_ms", millis(machines.get(Math.ceilDiv(count * 9, 10) - 1).meanMicros()));
    Breakdown.OnMachine last = machines.getLast();
    row.set("last_ms", millis(last.meanMicros()));
    double usual =
        machines.stream().mapToLong(Breakdown.OnMachine::deliveries).sum() / (1.0 * count);
    row.set("last_work", Report.number((double) last.deliveries() / usual));
    describe(row, last.machine());
  }

  private void addCulprit(ArrayNode culprits, Breakdown.Culprit culprit) {
    ObjectNode row = culprits.addObject().put("stage", culprit.stage());
    row.set("percent", Report.number(100 * culprit.share()));
    row.set("mean_ms", millis(culprit.meanMicros()));
    describe(row, culprit.machine());
  }

  private static void addSecond(ObjectNode json, Breakdown.Second second) {
    ObjectNode typical = json.putObject("typical_ms");
    second.typicalMicros().forEach((stage, micros) -> typical.set(stage, millis(micros)));
    ArrayNode rows = json.putArray("slowest_waited_for");
    for (Breakdown.Delay delay : Iterables.limit(second.delays(), MOST_DELAYS)) {
      ObjectNode row = rows.addObject().put("stage", delay.stage());
      row.set("percent", Report.number(100 * delay.share()));
      row.set("mean_ms", millis(delay.meanMicros()));
      row.put("machine", delay.worst()).put("machines", delay.machines());
    }
  }

  private void describe(ObjectNode row, String process) {
    MachineTime time = timeByProcess.getOrDefault(process, MachineTime.NONE);
    row.put("machine", process);
    row.set("stolen_percent", Report.number(time.percentOf(time.stolen())));
    row.set("idle_percent", Report.number(time.percentOf(time.idle())));
  }

  /** Each traced delivery keeps its links and races, and is given a probe of its own second. */
  private void addLimit(ObjectNode report, List<Trip> trips) {
    Latencies probes = new Latencies();
    trips.forEach(trip -> probes.record(Latencies.between(0, trip.micros())));
    Map<Long, List<Trip>> bySecond =
        trips.stream().collect(Collectors.groupingBy(trip -> trip.atMicros() / 1_000_000));
    Random random = new Random(0);
    Latencies limit = new Latencies();
    for (Sampled delivery : trips.isEmpty() ? List.<Sampled>of() : found.deliveries()) {
      List<Trip> then = bySecond.getOrDefault(delivery.scheduledMicros() / 1_000_000, trips);
      Trip trip = then.get(random.nextInt(then.size()));
      limit.record(Latencies.between(0, delivery.limitMicros(trip.micros(), trip.raceMicros())));
    }
    report.set("bare_probe", Report.times(probes).put("lost", found.lostProbes()));
    report.set("limit", Report.times(limit));
    ObjectNode ratio = report.putObject("delivery_over_limit");
    ratio.set("p50", Report.number(headline.percentile(50) / limit.percentile(50)));
    ratio.set("p99", Report.number(headline.percentile(99) / limit.percentile(99)));
  }

  /** One row for the machines of each job, or of each mix of jobs. */
  private void addMachines(ArrayNode rows) {
    Map<InetAddress, List<Tracing.Party>> byHost =
        found.processes().stream()
            .filter(process -> timeByProcess.containsKey(process.name()))
            .collect(
                Collectors.groupingBy(
                    Tracing.Party::host, LinkedHashMap::new, Collectors.toList()));
    Map<String, MachineTime> byJobs = new LinkedHashMap<>();
    byHost.forEach(
        (host, own) ->
            byJobs.merge(
                own.stream().map(Tracing.Party::job).distinct().collect(Collectors.joining(", ")),
                found.machines().getOrDefault(host, MachineTime.NONE),
                MachineTime::beside));
    byJobs.forEach(
        (jobs, time) -> {
          ObjectNode row = rows.addObject().put("of", jobs).put("cores", time.cores());
          row.set("computing", Report.number(time.percentOf(time.computing())));
          row.set("kernel", Report.number(time.percentOf(time.kernel())));
          row.set("others", Report.number(time.percentOf(time.others())));
          row.set("disk_wait", Report.number(time.percentOf(time.diskWait())));
          row.set("stolen", Report.number(time.percentOf(time.stolen())));
          row.set("idle", Report.number(time.percentOf(time.idle())));
        });
  }

  private static JsonNode millis(double micros) {
    return Report.number(micros / 1e3);
  }
}
