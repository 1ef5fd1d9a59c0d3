package org.chainmail.authority.push;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.chainmail.authority.web.WebTrust;
import org.jspecify.annotations.Nullable;

/**
 * The connections to push services. Java's client keeps one that a firewall has forgotten, and has
 * no way to close just that one. So the whole client is replaced. Thread-safe.
 */
final class PushConnections implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private final HttpClient.Builder settings;
  private final Duration longestAnswer;
  private @Nullable HttpClient current;
  private boolean closed;

  PushConnections(SSLContext trust) {
    this(trust, PATIENCE);
  }

  PushConnections(SSLContext trust, Duration longestAnswer) {
    this.longestAnswer = longestAnswer;
    settings = WebTrust.client(trust).connectTimeout(PATIENCE);
  }

  /** It is made on first use, since it has a thread. */
  synchronized HttpClient current() {
    if (current == null) {
      current = settings.build();
      if (closed) {
        current.shutdownNow();
      }
    }
    return current;
  }

  /** The pushes that it still carries have time to finish. */
  synchronized void replace(HttpClient silent) {
    if (!closed && silent.equals(current)) {
      current = settings.build();
      CompletableFuture.delayedExecutor(2 * longestAnswer.toSeconds(), TimeUnit.SECONDS)
          .execute(silent::shutdownNow);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (current != null) {
      current.shutdownNow();
    }
  }
}
