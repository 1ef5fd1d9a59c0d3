package org.chainmail.authority.push;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the hospital's SMS or paging gateway whom to call, signed as the Standard Webhooks
 * specification says. Thread-safe.
 */
final class PagingGateway implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PagingGateway.class);
  private static final int SENT_AT_ONCE = 16;

  /** Standard Webhooks recommends 15 to 30 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Page(Hash id, UserId user, Consumer<Boolean> onAnswer) {}

  private final PagingConfig.Webhook webhook;
  private final PushConnections connections;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Turns<Page> turns =
      new Turns<>(SENT_AT_ONCE, threads, page -> page.onAnswer.accept(post(page)));
  private final AtomicLong failures = new AtomicLong();

  PagingGateway(PagingConfig.Webhook webhook) throws IOException {
    this.webhook = webhook;
    connections = new PushConnections(WebTrust.ofThisMachine(), PATIENCE);
  }

  long failures() {
    return failures.get();
  }

  /** A repeat has the same id. {@code onAnswer} hears whether the gateway took it. */
  void page(UserId caller, UserId user, Hash id, Consumer<Boolean> onAnswer) {
    turns.add(caller.name(), new Page(id, user, onAnswer));
  }

  private boolean post(Page page) {
    HttpClient http = connections.current();
    CompletableFuture<HttpResponse<Void>> response =
        http.sendAsync(request(page), HttpResponse.BodyHandlers.discarding());
    String why;
    try {
      int status = response.get(PATIENCE.toSeconds(), TimeUnit.SECONDS).statusCode();
      if (status / 100 == 2) {
        return true;
      }
      why = "it answered " + status;
    } catch (ExecutionException | TimeoutException e) {
      response.cancel(true);
      if (e instanceof TimeoutException) {
        connections.replace(http);
      }
      why = WebTrust.explain(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The authority is stopping.
      return false;
    }
    failures.incrementAndGet();
    LOG.warn("The paging gateway has yet to take the call for {}: {}", page.user, why);
    return false;
  }

  private HttpRequest request(Page page) {
    // No character of a login needs escaping.
    String body = "{\"type\":\"call\",\"user\":\"" + page.user.name() + "\"}";
    return webhook.secret().request(webhook.url(), page.id.toString(), body);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    connections.close();
  }
}
