package org.chainmail.authority.push;

import com.google.common.base.Ascii;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.chainmail.authority.push.PushSender.Answer;
import org.chainmail.authority.push.PushSender.Result;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Ring;
import org.chainmail.wire.authority.Rung;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.waking.Phones;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends pushes that are not urgent, with a rest after each for its phone. One that keeps failing is
 * left to its asker. Thread-safe.
 */
public final class Ringer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Ringer.class);

  /**
   * To each service. One takes about 100 pushes at once, and Java's client fails those beyond. So
   * many carry 5,000 a second at a round trip of 100 ms.
   */
  private static final int CONNECTIONS = 8;

  private static final int ATTEMPTS = 6;
  private static final Duration ASK_AGAIN = Duration.ofSeconds(3);

  private final PushSetup setup;
  private final PushKind kind;
  private final Duration rest;
  private final Optional<OwedPushes> owed;
  private final Subscriptions subscriptions;
  private final List<PushSender> senders;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Lane, Turns<Attempt>> turnsByLane = new ConcurrentHashMap<>();
  private final Map<Hash, Long> restedAtNanos = new HashMap<>();
  private final Set<Hash> underWay = new HashSet<>();
  private final Map<Hash, Long> goneAtNanos = new HashMap<>();

  /** Those that get a push as their rest ends. */
  private final Set<Hash> held = new HashSet<>();

  private final Multiset<Result> results = ConcurrentHashMultiset.create();

  /**
   * A service that refuses every ordinary push could fill the log with thousands of lines a second.
   */
  private final RateLimiter logPace = RateLimiter.create(10);

  /** Only the leading host's notes last. */
  private final Set<PushSubscription> ended = ConcurrentHashMap.newKeySet();

  private record Lane(String service, PushSender sender) {}

  private record Attempt(Hash device, PushSubscription subscription, int number) {}

  /** With {@code owed}, a push is stored from when it is asked for until it has gone. */
  Ringer(
      PushSetup setup, PushSender sender, PushKind kind, Duration rest, Optional<OwedPushes> owed)
      throws IOException {
    this.owed = owed;
    this.setup = setup;
    senders = Stream.iterate(sender, PushSender::another).limit(CONNECTIONS).toList();
    this.kind = kind;
    this.rest = rest;
    subscriptions = setup.subscriptions();
  }

  /** For whatever lands while a phone is closed. Each of the authority's hosts has one. */
  public static Ringer forEveryMessage(PushSetup setup) throws IOException {
    return new Ringer(
        setup, setup.newSender(), PushKind.ORDINARY, Duration.ofMinutes(1), Optional.empty());
  }

  public void bindTo(MeterRegistry registry) {
    for (Result result : Result.values()) {
      FunctionCounter.builder("chainmail.web.pushes.ordinary", results, it -> it.count(result))
          .tag("result", Ascii.toLowerCase(result.name()))
          .register(registry);
    }
  }

  public Rung ring(Ring asked) {
    Rung.Builder rung = Rung.newBuilder();
    Phones phones = setup.directory().phones();
    asked.getOpenedList().forEach(tag -> phones.tagged(tag).ifPresent(this::release));
    for (int i = 0; i < asked.getPhonesCount(); i++) {
      Hash device = phones.tagged(asked.getPhones(i)).orElse(null);
      Duration wait = Duration.ZERO;
      if (device != null) {
        wait =
            i < asked.getAgeMsCount()
                ? ringFor(device, Duration.ofMillis(asked.getAgeMs(i)))
                : ring(device); // A node of 0.5.0.
      }
      rung.addWaitMs((int) Math.ceilDiv(wait.toNanos(), 1_000_000));
    }
    return rung.build();
  }

  /** Gives zero once a push has gone since the news, and until then when to ask again. */
  private synchronized Duration ringFor(Hash device, Duration ageOfNews) {
    Long gone = goneAtNanos.get(device);
    if (!underWay.contains(device)
        && !held.contains(device)
        && gone != null
        && System.nanoTime() - gone <= ageOfNews.toNanos()) {
      return Duration.ZERO;
    }
    Duration left = ring(device);
    if (left.isZero()) {
      held.remove(device);
      return underWay.contains(device) ? ASK_AGAIN : Duration.ZERO;
    }
    if (held.add(device)) {
      CompletableFuture.delayedExecutor(left.toNanos(), TimeUnit.NANOSECONDS, threads)
          .execute(() -> onRested(device));
    }
    return left.plus(ASK_AGAIN);
  }

  private synchronized void onRested(Hash device) {
    if (held.contains(device) && ring(device).isZero()) {
      held.remove(device);
    }
  }

  private synchronized void release(Hash device) {
    held.remove(device);
  }

  /** Gives zero if the device is seen to, and otherwise how long it still rests. */
  Duration ring(Hash device) {
    synchronized (this) {
      owed.ifPresent(it -> it.add(device));
      long now = System.nanoTime();
      long left = restedAtNanos.getOrDefault(device, now) - now;
      if (left > 0 || !underWay.add(device)) {
        return Duration.ofNanos(Math.max(0, left));
      }
    }
    line(device, 1);
    return Duration.ZERO;
  }

  private boolean isOfSomeoneSuspended(Hash device) {
    DirectoryState directory = setup.directory();
    return directory.phones().userOf(device).filter(directory::isSuspended).isPresent();
  }

  private void line(Hash device, int number) {
    Optional<PushSubscription> subscription =
        subscriptions
            .of(device)
            .filter(
                it ->
                    !ended.contains(it)
                        && !setup.directory().isRevoked(device)
                        && !isOfSomeoneSuspended(device)
                        && it.getEveryMessage());
    Optional<String> service =
        subscription.flatMap(it -> setup.services().matching(it.getEndpoint()));
    if (service.isEmpty()) {
      finish(device, Duration.ZERO);
      return;
    }
    PushSender sender = senders.get(Math.floorMod(device.b(), CONNECTIONS));
    turnsByLane
        .computeIfAbsent(
            new Lane(service.get(), sender),
            _ -> new Turns<>(PushQueue.SENT_AT_ONCE, threads, it -> send(it, sender)))
        .add("", new Attempt(device, subscription.orElseThrow(), number));
  }

  private void send(Attempt attempt, PushSender sender) {
    try {
      Answer answer = sender.send(attempt.subscription, kind);
      boolean mayPass = answer.result() == Result.TRY_AGAIN;
      if (mayPass && attempt.number < ATTEMPTS) {
        long millis = Math.max(1000L << attempt.number, answer.rest().toMillis());
        CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, threads)
            .execute(() -> line(attempt.device, attempt.number + 1));
        results.add(Result.TRY_AGAIN);
        return;
      }
      if (answer.result() != Result.TAKEN && (owed.isPresent() || logPace.tryAcquire())) {
        LOG.warn("Could not wake {}: {}", attempt.device, answer.why());
      }
      if (answer.result() == Result.GONE) {
        ended.add(attempt.subscription);
        subscriptions.markEnded(attempt.device, attempt.subscription);
      }
      onEnded(attempt.device, !mayPass);
      finish(attempt.device, rest);
      results.add(mayPass ? Result.GIVEN_UP : answer.result());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The authority is stopping.
    } catch (IOException e) {
      LOG.warn("Could not record that the subscription of {} has ended", attempt.device, e);
      finish(attempt.device, rest);
    }
  }

  private synchronized void onEnded(Hash device, boolean hasGone) {
    goneAtNanos.compute(device, (_, _) -> hasGone ? System.nanoTime() : null);
  }

  private synchronized void finish(Hash device, Duration thenRest) {
    underWay.remove(device);
    owed.ifPresent(it -> it.remove(device));
    restedAtNanos.put(device, System.nanoTime() + thenRest.toNanos());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    senders.forEach(PushSender::close);
  }
}
