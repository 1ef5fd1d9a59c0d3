package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.ToIntFunction;
import org.chainmail.wire.Ports;

/** Checks signatures with the library of the specification's own authors. */
final class WebhookReceiver implements AutoCloseable {
  private final int port = Ports.free();
  private final Path secret;
  private final Queue<JsonNode> taken = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> faults = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  volatile ToIntFunction<JsonNode> status = _ -> 204;

  WebhookReceiver(Path secret) throws IOException {
    this.secret = secret;
    open();
  }

  String[] options() {
    return new String[] {
      "--webhook=http://127.0.0.1:" + port + "/hook", "--webhook-secret=" + secret
    };
  }

  void open() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 64);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/hook", this::take);
    server.start();
  }

  private void take(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    JsonNode event = Served.JSON.readTree(body);
    try {
      for (String each : Files.readAllLines(secret)) {
        new Webhook(each).verify(body, exchange.getRequestHeaders());
      }
      assertThat(exchange.getRequestHeaders().getFirst("webhook-id"))
          .isEqualTo(event.get("id").asText());
    } catch (Exception | AssertionError e) {
      faults.add(e);
    }
    int answer = status.applyAsInt(event);
    if (answer == 204) {
      taken.add(event);
    }
    exchange.sendResponseHeaders(answer, -1);
    exchange.close();
  }

  /** With repeats. */
  List<JsonNode> all() {
    assertThat(faults).isEmpty();
    return List.copyOf(taken);
  }

  /** Each once, as it first came. */
  List<JsonNode> events() {
    Map<JsonNode, JsonNode> byId = new LinkedHashMap<>();
    all().forEach(it -> byId.putIfAbsent(it.get("id"), it));
    return List.copyOf(byId.values());
  }

  List<String> bodies() {
    return events().stream()
        .filter(it -> it.has("message"))
        .map(it -> it.at("/message/body").asText())
        .toList();
  }

  void awaitBodies(List<String> wanted) {
    await().atMost(Typed.PATIENCE).untilAsserted(() -> assertThat(bodies()).containsAll(wanted));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
