package org.chainmail.wire.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.Test;

class MonitorTest {
  @Test
  void reportsMetricsHealthAndWhyItIsNotReady() throws Exception {
    AtomicReference<Optional<String>> problem = new AtomicReference<>(Optional.of("no leader"));
    try (Monitor monitor =
        Monitor.start(Transport.address("127.0.0.1", 0), Monitor.newRegistry(), problem::get)) {
      assertThat(get(monitor, "/metrics")).startsWith("200").contains("process_cpu_time_ns_total");
      assertThat(get(monitor, "/health")).isEqualTo("200 ok");
      assertThat(get(monitor, "/ready")).isEqualTo("503 no leader");
      problem.set(Optional.empty());
      assertThat(get(monitor, "/ready")).isEqualTo("200 ready");
      assertThat(get(monitor, "/other")).startsWith("404");
    }
  }

  @Test
  void aServerCanBeReadyBeforeItHasCaughtUp() throws Exception {
    AtomicReference<Optional<String>> problem = new AtomicReference<>(Optional.empty());
    AtomicReference<Optional<String>> lag = new AtomicReference<>(Optional.of("behind"));
    try (Monitor monitor =
        Monitor.start(
            Transport.address("127.0.0.1", 0), Monitor.newRegistry(), problem::get, lag::get)) {
      assertThat(get(monitor, "/ready")).isEqualTo("200 ready");
      assertThat(get(monitor, "/caught-up")).isEqualTo("503 behind");
      lag.set(Optional.empty());
      assertThat(get(monitor, "/caught-up")).isEqualTo("200 ready");
      problem.set(Optional.of("no leader"));
      assertThat(get(monitor, "/caught-up")).isEqualTo("503 no leader");
    }
  }

  @Test
  void silentConnectionsMakeWayForAScrape() throws Exception {
    try (Monitor monitor = start(Duration.ofHours(1));
        Closer sockets = Closer.create()) {
      Socket first = sockets.register(connect(monitor));
      for (int i = 1; i < Monitor.MOST_CONNECTIONS; i++) {
        sockets.register(connect(monitor));
      }
      assertThat(get(monitor, "/health")).isEqualTo("200 ok");
      assertThat(first.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aRequestThatNeverEndsIsDropped() throws Exception {
    try (Monitor monitor = start(Duration.ofMillis(500));
        Socket socket = connect(monitor)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static Monitor start(Duration stay) throws IOException {
    return Monitor.start(
        Transport.address("127.0.0.1", 0),
        Monitor.newRegistry(),
        Optional::empty,
        Optional::empty,
        stay);
  }

  private static Socket connect(Monitor monitor) throws IOException {
    Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), monitor.port());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static String get(Monitor monitor, String path) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + monitor.port() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body().strip();
    }
  }
}
