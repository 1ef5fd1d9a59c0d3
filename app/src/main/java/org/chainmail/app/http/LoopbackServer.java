package org.chainmail.app.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.client.ChainmailException;
import org.chainmail.protocol.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the page to anyone on this machine, and its calls only to the holder of the link. */
public final class LoopbackServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(LoopbackServer.class);
  private static final String API = "/api/";
  private static final Pattern WITH_ID = Pattern.compile("([^/]+)/([^/]+)/([^/]+)");

  /** Runs on a thread of its own, so it may block. */
  public interface Handler {
    void handle(Call call) throws IOException, InterruptedException;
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

  /** Routes are like "GET people" or "POST conversations/{id}/send". */
  public void route(String route, Handler handler) {
    routes.put(route, handler);
  }

  public void start() {
    server.setExecutor(threads);
    server.createContext("/", this::serve);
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

  private void serve(HttpExchange exchange) throws IOException {
    Guard.harden(exchange.getResponseHeaders());
    try {
      dispatch(exchange);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      Problem problem = explain(e);
      if (exchange.getResponseCode() != -1) {
        // Closing the exchange would end the answer properly, and half an export would look whole.
        throw new IOException("the answer was cut short", problem);
      }
      byte[] sentence = String.valueOf(problem.getMessage()).getBytes(StandardCharsets.UTF_8);
      new Call(exchange, "").answer(problem.status(), "text/plain; charset=utf-8", sentence);
    }
    exchange.close();
  }

  private void dispatch(HttpExchange exchange) throws IOException, InterruptedException {
    guard.requireOwnOrigin(exchange.getRequestHeaders());
    String path = exchange.getRequestURI().getRawPath();
    if (path.equals("/renewal")) {
      renewal.giveSealedToken(new Call(exchange, ""));
      return;
    }
    if (!path.startsWith(API)) {
      PageFiles.serve(path, new Call(exchange, ""));
      return;
    }
    guard.requireToken(exchange.getRequestHeaders());
    Matcher parts = WITH_ID.matcher(path.substring(API.length()));
    boolean hasId = parts.matches();
    String route =
        hasId ? parts.group(1) + "/{id}/" + parts.group(3) : path.substring(API.length());
    Handler handler = routes.get(exchange.getRequestMethod() + " " + route);
    if (handler == null) {
      throw Problem.notFound("There is no such call.");
    }
    handler.handle(new Call(exchange, hasId ? parts.group(2) : ""));
  }

  private static Problem explain(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return explain(failure.getCause());
    }
    return switch (failure) {
      case Problem problem -> problem;
      case MalformedException e -> Problem.badRequest(sentence(e));
      case ChainmailException e -> new Problem(409, sentence(e));
      case TimeoutException _ ->
          Problem.unavailable("The hospital's servers did not answer. Try again shortly.");
      default -> {
        log.error("A request from the page failed", failure);
        yield new Problem(500, "Chainmail ran into a fault of its own. Its log has the details.");
      }
    };
  }

  private static String sentence(RuntimeException e) {
    String clause = String.valueOf(e.getMessage());
    return Character.toUpperCase(clause.charAt(0))
        + clause.substring(1)
        + (clause.endsWith(".") ? "" : ".");
  }
}
