package org.chainmail.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.chainmail.cluster.Server;
import org.chainmail.lab.bench.control.CpuMeter;
import org.chainmail.lab.workload.Workload;

/**
 * Reads what one server uses: from its metrics endpoint, or CPU time from the system if it runs
 * here.
 */
final class ServerGauge {
  private static final String CPU = "process_cpu_time_ns";
  private static final String RESIDENT = "process_resident_memory_bytes";
  private static final String DISK = "chainmail_disk_bytes";
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final Server server;
  private final HttpClient http;
  private final CpuMeter cpu;

  ServerGauge(Server server, HttpClient http, Workload workload) {
    this.server = server;
    this.http = http;
    this.cpu = new CpuMeter(workload);
  }

  String name() {
    return server.name();
  }

  CpuMeter cpu() {
    return cpu;
  }

  /** A server that is down gives no reading, and uses no CPU. */
  void readCpu(LongSupplier nowMicros) {
    double nanos = server.isUp() ? (double) server.cpuTime().toNanos() : scrape(CPU);
    if (nanos > 0) {
      cpu.read(nowMicros.getAsLong(), (long) nanos);
    }
  }

  /** NaN if it is not known, as for the other readings. */
  double residentBytes() {
    return scrape(RESIDENT);
  }

  double diskBytes() {
    return scrape(DISK);
  }

  private double scrape(String metric) {
    URI uri =
        URI.create(
            "http://" + server.host() + ":" + server.metricsPort() + "/metrics?name=" + metric);
    try {
      return http.send(
              HttpRequest.newBuilder(uri).timeout(LIMIT).build(),
              HttpResponse.BodyHandlers.ofString())
          .body()
          .lines()
          .filter(line -> line.startsWith(metric))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Double.NaN;
    }
  }
}
