package org.chainmail.authority.push;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.AuthorityRefusal;
import org.chainmail.wire.directory.Roster;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes people's phones for the sender of an urgent message. It cannot check that there is one, but
 * any colleague could send one anyway. Thread-safe.
 */
public final class Waker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Waker.class);
  private static final int REQUESTS_A_MINUTE = 60;
  private static final int SENT_AT_ONCE = 64;
  private static final Duration BETWEEN_PUSHES = Duration.ofSeconds(2);
  private static final int ATTEMPTS = 8;

  private final PushServices services;
  private final Roster directory;
  private final Endpoints endpoints;
  private final PushSender sender;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final BackupCalls calls;
  private final Semaphore sending = new Semaphore(SENT_AT_ONCE);
  private final Map<PushSender.Result, AtomicLong> results = new EnumMap<>(PushSender.Result.class);

  /** The devices that are being woken, and whether each is to be woken once more after that. */
  private final Map<Hash, Boolean> waking = new ConcurrentHashMap<>();

  private final LoadingCache<UserId, AtomicInteger> requests =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build(_ -> new AtomicInteger());

  /** The contact serves unless the services name one. */
  public Waker(PushServices services, String contact, byte[] secret, Roster directory, Path folder)
      throws IOException {
    this.services = services;
    this.directory = directory;
    this.endpoints = new Endpoints(folder.resolve("push"));
    this.sender = new PushSender(services, services.contact().orElse(contact), secret);
    Arrays.stream(PushSender.Result.values()).forEach(it -> results.put(it, new AtomicLong()));
    calls = new BackupCalls(folder.resolve("calls"), directory.decrees(), timer, this::wakeAll);
    calls.resume();
  }

  public byte[] publicKey() {
    return sender.publicKey();
  }

  public void bindTo(MeterRegistry registry) {
    results.forEach(
        (result, count) ->
            FunctionCounter.builder("chainmail.web.pushes", count, AtomicLong::get)
                .tag("result", Ascii.toLowerCase(result.name()))
                .register(registry));
  }

  /** An empty endpoint ends the device's subscription. */
  public void subscribe(Certificate device, String endpoint) throws IOException {
    if (endpoint.isEmpty()) {
      endpoints.remove(device.id(), endpoints.of(device.id()).orElse(""));
    } else if (services.allows(endpoint)) {
      endpoints.put(device.id(), endpoint);
    } else {
      throw new AuthorityRefusal("this hospital does not use that browser's push service");
    }
  }

  /** Does not wait for the pushes. */
  public void wake(UserId asker, Wake asked) throws IOException {
    MalformedException.requireAtMost(
        Math.max(asked.getUsersCount(), asked.getCallsCount()),
        Limits.MEMBERS,
        "the number of people to wake");
    if (requests.get(asker).incrementAndGet() > REQUESTS_A_MINUTE) {
      throw new AuthorityRefusal(
          "one person may wake others " + REQUESTS_A_MINUTE + " times a minute");
    }
    wakeAll(asked.getUsersList().stream().distinct().map(UserId::new).toList());
    for (Wake.Call call : asked.getCallsList()) {
      calls.take(asker, call);
    }
  }

  private void wakeAll(List<UserId> users) {
    for (UserId user : users) {
      for (Certificate device : directory.devices(user)) {
        if (endpoints.of(device.id()).isPresent()
            && !waking.merge(device.id(), false, (_, _) -> true)) {
          threads.execute(() -> keepWaking(device.id()));
        }
      }
    }
  }

  private void keepWaking(Hash device) {
    try {
      do {
        push(device);
        Thread.sleep(BETWEEN_PUSHES);
      } while (waking.computeIfPresent(device, (_, again) -> again ? false : null) != null);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The authority is stopping.
    } catch (IOException | RuntimeException e) {
      waking.remove(device);
      LOG.warn("Could not wake device {}", device, e);
    }
  }

  private void push(Hash device) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < ATTEMPTS && !directory.isRevoked(device); attempt++) {
      Optional<String> endpoint = endpoints.of(device);
      if (endpoint.isEmpty()) {
        return;
      }
      PushSender.Result result = send(endpoint.get());
      if (result == PushSender.Result.GONE) {
        endpoints.remove(device, endpoint.get());
      }
      if (result != PushSender.Result.TRY_AGAIN) {
        return;
      }
      Thread.sleep(Duration.ofMillis(500L << attempt));
    }
  }

  private PushSender.Result send(String endpoint) throws InterruptedException {
    sending.acquire();
    try {
      PushSender.Result result = sender.send(endpoint);
      Objects.requireNonNull(results.get(result)).incrementAndGet();
      return result;
    } finally {
      sending.release();
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    threads.shutdownNow();
    sender.close();
  }
}
