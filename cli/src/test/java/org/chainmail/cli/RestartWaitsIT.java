package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.relay.timing.Timings;
import org.chainmail.wire.Ports;
import org.chainmail.wire.monitor.Monitor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test serves the node's metrics in its place, so that it is behind without any load. */
@Tag("release")
class RestartWaitsIT {
  private static final int CROWD = 1000;

  @TempDir Path folder;

  private final PrometheusMeterRegistry meters = Monitor.newRegistry();
  private final AtomicInteger connections = new AtomicInteger(CROWD);

  /** One for each reading of the metrics. */
  private final Queue<Runnable> symptoms = new ConcurrentLinkedQueue<>();

  @Test
  void nothingMoreStopsUntilANodeThatFellBehindHasRecovered() throws IOException {
    meters.gauge("chainmail.connections", connections);
    Stream.<Runnable>of(
            () -> Timings.frameToWrite(meters).record(Duration.ofSeconds(40)),
            () -> meters.counter("chainmail.repeats").increment(50),
            () -> connections.set(CROWD / 2))
        .forEach(symptom -> symptoms.addAll(Collections.nCopies(3, symptom)));
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=1");
      LocalCluster cluster = LocalCluster.open(ward.dir());
      Server node = cluster.server("n1");
      Server witness = cluster.server("w1");
      String config = Files.readString(node.config());
      Files.writeString(
          node.config(),
          config.replaceFirst("metrics_port = .*", "metrics_port = " + Ports.freeBlock(1)));
      node.stop();
      Typed starting = ward.onCluster("cluster", "start", "n1");
      await().atMost(Typed.PATIENCE).until(node::isUp);
      ward.awaitSettled();
      OptionalLong firstNode = node.pid();
      OptionalLong firstWitness = witness.pid();

      HttpServer standIn =
          HttpServer.create(new InetSocketAddress(node.host(), node.metricsPort()), 0);
      BooleanSupplier behind = () -> !witness.pid().equals(firstWitness);
      standIn.createContext("/", exchange -> answer(exchange, behind));
      standIn.start();
      try {
        var _ = starting.exitStatus();
        ward.onCluster("cluster", "restart");
        await().atMost(Typed.PATIENCE).until(() -> !node.pid().equals(firstNode));
        assertThat(symptoms).isEmpty();
      } finally {
        ward.killCommands();
        standIn.stop(0);
      }
    }
  }

  private void answer(HttpExchange exchange, BooleanSupplier behind) throws IOException {
    connections.set(CROWD);
    if (behind.getAsBoolean() && !symptoms.isEmpty()) {
      symptoms.remove().run();
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(meters.scrape().getBytes(UTF_8));
    }
  }
}
