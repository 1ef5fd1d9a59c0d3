package org.chainmail.authority.push;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.chainmail.authority.web.WebTrust;

/**
 * The connections to push services. Java's client keeps one that a firewall has forgotten, and has
 * no way to close just that one. So the whole client is replaced. Thread-safe.
 */
final class PushConnections implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private final HttpClient.Builder settings;
  private HttpClient current;
  private boolean closed;

  PushConnections(SSLContext trust) {
    settings = WebTrust.client(trust).connectTimeout(PATIENCE);
    current = settings.build();
  }

  synchronized HttpClient current() {
    return current;
  }

  /** The pushes that it still carries have time to finish. */
  synchronized void replace(HttpClient silent) {
    if (!closed && silent.equals(current)) {
      current = settings.build();
      CompletableFuture.delayedExecutor(2 * PATIENCE.toSeconds(), TimeUnit.SECONDS)
          .execute(silent::shutdownNow);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    current.shutdownNow();
  }
}
