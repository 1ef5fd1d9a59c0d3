package org.chainmail.connectors.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.client.Device;
import org.chainmail.client.events.Position;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.pipe.EventLines;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.http.WebhookSecret;
import org.jspecify.annotations.Nullable;

/**
 * Posts a device's events to one address, at least once and in each conversation's order. Its
 * position is stored only once the receiver has taken all that lies before it.
 */
public final class Webhook {
  private static final int BATCH = 256;
  private static final int POSTS_AT_ONCE = 16;

  /** Standard Webhooks recommends 15 to 30 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final int LONGEST_RETRY_AFTER_SECONDS = 300;
  private static final int GONE = 410;

  private record Failure(String why, int status, Duration retryAfter) {
    Failure(String why) {
      this(why, 0, Duration.ZERO);
    }
  }

  private final Caller action;
  private final Device device;
  private final EventLines events;
  private final URI url;
  private final WebhookSecret secret;
  private final String note;
  private final HttpClient.Builder connections;

  /** The events after the position that the receiver has taken. */
  private final Set<Position> taken = ConcurrentHashMap.newKeySet();

  private HttpClient http;
  private volatile Position position;
  private volatile @Nullable String problem;

  /** An address that has no stored position begins after {@code first}. */
  public Webhook(Caller action, Device device, URI url, WebhookSecret secret, Position first)
      throws IOException, InterruptedException, ExecutionException {
    this.action = action;
    this.device = device;
    this.url = url;
    this.secret = secret;
    events = new EventLines(device);
    note = "serve.webhook." + Hash.digest(url.toString().getBytes(UTF_8));
    Optional<byte[]> stored = device.note(note).get();
    if (stored.isEmpty() && !device.thread().call(core -> core.events().knows(first)).get()) {
      throw new Position.Unknown();
    }
    position = stored.map(it -> Position.parse(new String(it, UTF_8))).orElse(first);
    connections = WebTrust.client(WebTrust.ofThisMachine());
    http = connections.build();
  }

  Position position() {
    return position;
  }

  /** Why the last attempt failed, until one succeeds. */
  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** Returns only if the receiver says that it is gone. */
  public void run() throws InterruptedException {
    WebhookPauses pauses = new WebhookPauses();
    while (true) {
      int takenBefore = taken.size();
      Failure failure = deliverMore().orElse(null);
      if (failure == null) {
        pauses.onSuccess();
        report(null, "The webhook takes events again.");
      } else if (failure.status == GONE) {
        report(failure.why, "The webhook answered 410, so nothing is posted until the next start.");
        return;
      } else {
        // Java's client would keep a connection that a firewall has forgotten.
        http.shutdownNow();
        http = connections.build();
        long pauseMillis = pauses.afterFailure(taken.size() > takenBefore, failure.status != 0);
        if (pauseMillis > 0) {
          report(
              failure.why, "The webhook has yet to take an event, which is kept: " + failure.why);
          long jittered = ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis);
          Thread.sleep(Math.max(jittered, failure.retryAfter.toMillis()));
        }
      }
    }
  }

  private void report(@Nullable String now, String words) {
    if (!problem().equals(Optional.ofNullable(now))) {
      problem = now;
      action.tell(words);
    }
  }

  /** Each attempt reads its events afresh, so that a message comes with its latest marks. */
  private Optional<Failure> deliverMore() throws InterruptedException {
    try {
      EventLines.Lines lines = events.after(position, BATCH, Duration.ofHours(1));
      AtomicReference<@Nullable Failure> failure = new AtomicReference<>();
      try (ExecutorService posters =
          Executors.newFixedThreadPool(POSTS_AT_ONCE, Thread.ofVirtual().factory())) {
        lanes(lines.all()).forEach(lane -> posters.execute(() -> postInOrder(lane, failure)));
      }
      if (failure.get() == null) {
        moveTo(lines.next());
      }
      return Optional.ofNullable(failure.get());
    } catch (ExecutionException e) {
      if (Throwables.getRootCause(e) instanceof Position.Unknown) {
        action.tell("The webhook's position is not of this store, so all events are posted again.");
        moveTo(Position.START);
        return Optional.empty();
      }
      return Optional.of(new Failure(action.explain(e)));
    }
  }

  /** If a crash comes before the note is on disk, the events are only posted again. */
  private void moveTo(Position next) {
    position = next;
    taken.clear();
    var _ = device.putNote(note, next.toString().getBytes(UTF_8));
  }

  /** One for each conversation, with those that it goes on in after a restore. */
  private static Collection<List<EventLines.Line>> lanes(List<EventLines.Line> lines) {
    Map<ConversationId, List<EventLines.Line>> lanes = new LinkedHashMap<>();
    Map<ConversationId, ConversationId> firstParts = new HashMap<>();
    for (EventLines.Line line : lines) {
      ConversationId part = line.event().conversation();
      ConversationId first = firstParts.computeIfAbsent(part, _ -> part);
      line.event().successor().ifPresent(next -> firstParts.putIfAbsent(next, first));
      lanes.computeIfAbsent(first, _ -> new ArrayList<>()).add(line);
    }
    return lanes.values();
  }

  private void postInOrder(List<EventLines.Line> lane, AtomicReference<@Nullable Failure> first) {
    for (EventLines.Line line : lane) {
      // A receiver that refuses one event may still take other conversations'.
      Failure known = first.get();
      if (known != null && known.status == 0) {
        return;
      }
      if (!taken.contains(line.event().position())) {
        Optional<Failure> failure = post(line);
        if (failure.isPresent()) {
          first.compareAndSet(null, failure.get());
          return;
        }
        taken.add(line.event().position());
      }
    }
  }

  private Optional<Failure> post(EventLines.Line line) {
    String id = line.event().id();
    try {
      CompletableFuture<HttpResponse<Void>> answer =
          http.sendAsync(
              secret.request(url, id, EventJson.of(line).toString()),
              HttpResponse.BodyHandlers.discarding());
      HttpResponse<Void> response = answer.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
      int status = response.statusCode();
      int seconds = response.headers().firstValue("Retry-After").map(Ints::tryParse).orElse(0);
      Duration retryAfter = Duration.ofSeconds(Math.clamp(seconds, 0, LONGEST_RETRY_AFTER_SECONDS));
      return status / 100 == 2
          ? Optional.empty()
          : Optional.of(new Failure("it answered " + status + " to " + id, status, retryAfter));
    } catch (InterruptedException | ExecutionException | TimeoutException | RuntimeException e) {
      return Optional.of(new Failure(WebTrust.explain(e)));
    }
  }
}
