package org.chainmail.app.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.chainmail.page.Problem;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the page to anyone on this machine, and its calls only to the holder of the link. */
public final class LoopbackServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(LoopbackServer.class);
  private static final String API = "/api/";

  /** Runs on a thread of its own, so it may block. It may also reply later, from any thread. */
  public interface Handler {
    void handle(Request request, Reply reply) throws IOException;
  }

  static {
    // Headers and body are written apart, so Nagle's algorithm would hold each answer for 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // Any user of the machine can connect, and must not be able to use up the process's files.
    System.setProperty("jdk.httpserver.maxConnections", "1000");
    System.setProperty("sun.net.httpserver.maxReqTime", "120");
  }

  private final HttpServer server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Guard guard;
  private final Renewal renewal;
  private final Map<String, Handler> routes = new ConcurrentHashMap<>();

  /**
   * Takes the port, but answers nothing until {@link #start}.
   *
   * @param renewalKey pages of an earlier server with this port and key will carry on with this one
   */
  public LoopbackServer(int port, byte[] renewalKey) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0);
    guard = new Guard(server.getAddress().getPort());
    renewal = new Renewal(renewalKey, guard.token());
    route("GET renewal-key", renewal::giveKey);
  }

  /** A route is as {@link Request#route} gives it. */
  public void route(String route, Handler handler) {
    routes.put(route, handler);
  }

  /** {@code otherwise} takes every call that has no route of its own. */
  public void start(Handler otherwise) {
    server.setExecutor(threads);
    server.createContext("/", exchange -> serve(exchange, otherwise));
    server.start();
  }

  public URI link() {
    return URI.create(
        "http://127.0.0.1:%d/#token=%s".formatted(server.getAddress().getPort(), guard.token()));
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void serve(HttpExchange exchange, Handler otherwise) throws IOException {
    Guard.harden(exchange.getResponseHeaders());
    HttpReply reply = new HttpReply(exchange);
    try {
      dispatch(exchange, reply, otherwise);
    } catch (RuntimeException e) {
      reply.refuse(Problem.of(e, log::error));
    }
    reply.writeAll();
  }

  private void dispatch(HttpExchange exchange, Reply reply, Handler otherwise) throws IOException {
    guard.requireOwnOrigin(exchange.getRequestHeaders());
    String method = exchange.getRequestMethod();
    String path = exchange.getRequestURI().getRawPath();
    String query = "?" + Objects.toString(exchange.getRequestURI().getRawQuery(), "");
    if (path.equals("/token-renewal")) {
      renewal.giveSealedToken(new Request(method, query, new byte[0]), reply);
    } else if (path.startsWith(API)) {
      guard.requireToken(exchange.getRequestHeaders());
      byte[] body = exchange.getRequestBody().readNBytes(Request.MOST_BYTES + 1);
      Request request = new Request(method, path.substring(API.length()) + query, body);
      routes.getOrDefault(request.route(), otherwise).handle(request, reply);
    } else {
      PageFiles.serve(path, reply);
    }
  }
}
