package org.chainmail.lab.bench;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.chainmail.cluster.Scrape;
import org.chainmail.cluster.Server;
import org.chainmail.lab.bench.control.CpuMeter;
import org.chainmail.lab.bench.control.HostFigures;
import org.chainmail.lab.bench.control.HostMeter;
import org.chainmail.lab.workload.Workload;
import org.chainmail.wire.StolenTime;
import org.chainmail.wire.transport.Transport;

/**
 * Reads what one server uses: from its metrics endpoint, or CPU time from the system if it runs
 * here.
 */
final class ServerGauge {
  private static final String CPU = "process_cpu_time_ns";
  private static final String RESIDENT = "process_resident_memory_bytes";
  private static final String STOLEN = "system_cpu_stolen_seconds";
  private static final String LAG = "chainmail_replica_lag_entries";

  /** A follower is this near its leader whenever anything is written. */
  private static final int USUAL_LAG = 16;

  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final Server server;
  private final HttpClient http;
  private final CpuMeter cpu;
  private final HostMeter host;
  private Scrape timings = Scrape.NOTHING;
  private volatile Scrape aSecondAgo = Scrape.NOTHING;

  ServerGauge(Server server, HttpClient http, Workload workload) {
    this.server = server;
    this.http = http;
    this.cpu = new CpuMeter(workload);
    this.host = new HostMeter(workload);
  }

  String name() {
    return server.name();
  }

  CpuMeter cpu() {
    return cpu;
  }

  /** A server that is down gives no reading, and uses no CPU. */
  void readCpu(LongSupplier nowMicros) {
    double nanos;
    if (server.isUp()) {
      nanos = (double) server.cpuTime().toNanos();
      host.readStolen(nowMicros.getAsLong(), StolenTime.secondsPerCpu());
    } else {
      Scrape usage = scrape(List.of(CPU, STOLEN));
      nanos = usage.value(CPU);
      host.readStolen(nowMicros.getAsLong(), usage.value(STOLEN));
    }
    if (nanos > 0) {
      cpu.read(nowMicros.getAsLong(), (long) nanos);
    }
  }

  /** The machine's kernel answers a dial, so this does not time the server's own threads. */
  void timeRoundTrip(LongSupplier nowMicros) {
    InetSocketAddress address = Transport.address(server.host(), server.metricsPort());
    try (Socket socket = new Socket()) {
      long dialled = System.nanoTime();
      socket.connect(address, (int) LIMIT.toMillis());
      host.addRoundTrip(nowMicros.getAsLong(), System.nanoTime() - dialled);
    } catch (IOException _) {
      // A server that is down has no round trip.
    }
  }

  HostFigures host() {
    InetSocketAddress address = Transport.address(server.host(), 0);
    return host.figures()
        .setProcess(name())
        .setAddress(address.isUnresolved() ? server.host() : address.getAddress().getHostAddress())
        .build();
  }

  /** Reads the histograms, and gives that with the reading before. */
  void readTimings(BiConsumer<Scrape, Scrape> sinceLast) {
    Scrape now = scrape(Budget.METRICS);
    synchronized (this) {
      sinceLast.accept(timings, now);
      timings = now;
    }
  }

  /** At each whole second. What a frozen server counted goes to the second in which it answers. */
  void readWaits(LongSupplier nowMicros, LongestWaits waits, Failovers failovers) {
    Scrape now = scrape(Iterables.concat(Budget.METRICS, Failovers.METRICS.values()));
    failovers.add(name(), now);
    if (!aSecondAgo.lines().isEmpty()) {
      waits.add((int) Math.round(nowMicros.getAsLong() / 1e6) - 1, name(), aSecondAgo, now);
    }
    aSecondAgo = now;
  }

  /** Whether a replica there has yet to apply what its leader has. False if it is down. */
  boolean isBehind() {
    return scrape(List.of(LAG)).value(LAG) > USUAL_LAG;
  }

  /** NaN if it is not known, as for the other readings. */
  double residentBytes() {
    return scrape(List.of(RESIDENT)).value(RESIDENT);
  }

  private Scrape scrape(Iterable<String> metrics) {
    URI uri =
        URI.create(
            "http://"
                + server.host()
                + ":"
                + server.metricsPort()
                + "/metrics?name="
                + String.join("&name=", metrics));
    try {
      return new Scrape(
          http.send(
                  HttpRequest.newBuilder(uri).timeout(LIMIT).build(),
                  HttpResponse.BodyHandlers.ofString())
              .body()
              .lines()
              .toList());
    } catch (IOException e) {
      return Scrape.NOTHING;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Scrape.NOTHING;
    }
  }
}
