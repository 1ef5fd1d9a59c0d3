package org.chainmail.lab.bench;

import java.net.http.HttpClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.chainmail.cluster.Server;
import org.chainmail.lab.workload.Workload;

/** What a group of servers uses during a run. */
final class ServerUsage implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<ServerGauge> gauges;
  private final ScheduledExecutorService readers;

  ServerUsage(List<Server> servers, Workload workload) {
    gauges = servers.stream().map(server -> new ServerGauge(server, http, workload)).toList();
    // A thread each, so that a frozen server delays no other's readings.
    readers = Executors.newScheduledThreadPool(gauges.size(), Thread.ofVirtual().factory());
  }

  /** Reads CPU time at each whole second of the run, until {@link #stop}. */
  void start(LongSupplier nowMicros) {
    for (ServerGauge gauge : gauges) {
      long untilZero = -nowMicros.getAsLong();
      var _ =
          readers.scheduleAtFixedRate(
              () -> gauge.readCpu(nowMicros), untilZero, 1_000_000, TimeUnit.MICROSECONDS);
    }
  }

  void stop(LongSupplier nowMicros) {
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

  double diskBytes() {
    return sum(ServerGauge::diskBytes);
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
