package org.chainmail.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Futures;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.chainmail.cluster.Server;
import org.chainmail.lab.bench.control.HostFigures;
import org.chainmail.lab.workload.Workload;

/** What a group of servers uses during a run. */
final class ServerUsage implements AutoCloseable {
  private static final long ROUND_TRIP_MICROS = 200_000;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<ServerGauge> gauges;
  private final ScheduledExecutorService readers;
  private final Workload workload;
  private final List<Future<?>> timingReads = new ArrayList<>();
  private final Budget budget = new Budget();
  private final Failovers failovers = new Failovers();
  private final LongestWaits waits = new LongestWaits();

  ServerUsage(List<Server> servers, Workload workload) {
    gauges = servers.stream().map(server -> new ServerGauge(server, http, workload)).toList();
    this.workload = workload;
    // A thread for each of their four chores, so that a frozen server delays no other's readings.
    readers = Executors.newScheduledThreadPool(4 * gauges.size(), Thread.ofVirtual().factory());
  }

  /** Reads CPU time at each whole second of the run, until {@link #stop}. */
  void start(LongSupplier nowMicros) {
    for (ServerGauge gauge : gauges) {
      long untilZero = -nowMicros.getAsLong();
      var _ =
          readers.scheduleAtFixedRate(
              () -> gauge.readCpu(nowMicros), untilZero, 1_000_000, TimeUnit.MICROSECONDS);
      var _ =
          readers.scheduleAtFixedRate(
              () -> gauge.readWaits(nowMicros, waits, failovers),
              untilZero,
              1_000_000,
              TimeUnit.MICROSECONDS);
      var _ =
          readers.scheduleWithFixedDelay(
              () -> gauge.timeRoundTrip(nowMicros),
              untilZero,
              ROUND_TRIP_MICROS,
              TimeUnit.MICROSECONDS);
      for (int phase = 0; phase <= workload.phases().size(); phase++) {
        boolean endsMeasured = phase > 0 && workload.phases().get(phase - 1).measured();
        timingReads.add(
            readers.schedule(
                () -> gauge.readTimings(endsMeasured ? budget::add : (_, _) -> {}),
                untilZero + workload.phaseStartMicros(phase),
                TimeUnit.MICROSECONDS));
      }
    }
  }

  List<String> behind() {
    return gauges.parallelStream().filter(ServerGauge::isBehind).map(ServerGauge::name).toList();
  }

  Budget budget() {
    return budget;
  }

  /** Adds what may explain a bad second to its row. */
  void explain(int second, ObjectNode row) {
    ObjectNode cores = row.putObject("relay_cores_by_node");
    gauges.forEach(it -> cores.set(it.name(), Report.number(it.cpu().coresInSecond(second))));
    waits.writeTo(row.putObject("longest_waits"), second);
  }

  Failovers failovers() {
    return failovers;
  }

  Stream<HostFigures> hosts() {
    return gauges.stream().map(ServerGauge::host);
  }

  void stop(LongSupplier nowMicros) {
    timingReads.forEach(Futures::getUnchecked);
    readers.shutdownNow();
    gauges.parallelStream().forEach(gauge -> gauge.readCpu(nowMicros));
  }

  double cores() {
    return sum(gauge -> gauge.cpu().cores());
  }

  Map<String, Double> coresByServer() {
    Map<String, Double> cores = new LinkedHashMap<>();
    gauges.forEach(gauge -> cores.put(gauge.name(), gauge.cpu().cores()));
    return cores;
  }

  double coresInSecond(int second) {
    return sum(gauge -> gauge.cpu().coresInSecond(second));
  }

  double largestResidentBytes() {
    return gauges.parallelStream()
        .mapToDouble(ServerGauge::residentBytes)
        .filter(Double::isFinite)
        .max()
        .orElse(Double.NaN);
  }

  private double sum(ToDoubleFunction<ServerGauge> reading) {
    return gauges.stream().mapToDouble(reading).sum();
  }

  @Override
  public void close() {
    readers.shutdownNow();
    http.shutdownNow();
  }
}
