package org.chainmail.authority.push;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.authority.push.PushSender.Answer;
import org.chainmail.authority.push.PushSender.Result;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.PushSubscription;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when each push goes. Askers take turns, and each push service has turns of its own, so
 * neither a flood nor a service that hangs holds up the rest. Thread-safe.
 */
final class PushQueue implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PushQueue.class);
  static final int SENT_AT_ONCE = 64;
  private static final Duration BETWEEN_PUSHES = Duration.ofSeconds(2);
  private static final int ATTEMPTS = 9;
  private static final Duration LONG_REST = Duration.ofMinutes(1);

  /** A device that is owed a push, or has just had one. One push serves all of its askers. */
  private static final class Phone {
    final Set<String> askers = new HashSet<>();

    /** From the start of a push until the next may go. */
    boolean busy;

    /** How often it has been tried since it was last asked for. */
    int tries;

    /** Only the worker that has made it busy uses this. */
    int failuresInARow;
  }

  /**
   * @param least what the push service has asked for, which nothing cuts short
   * @param backoff ends early if the phone is asked for anew
   */
  private record Retry(Duration least, Duration backoff) {}

  private record Push(long atNanos, boolean wasTaken) {}

  private final PushServices services;
  private final Subscriptions subscriptions;
  private final OwedPushes owed;
  private final PushSender sender;
  private final Predicate<Hash> isRevoked;
  private final ScheduledExecutorService timer;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Turns<Recipient>> turnsByService = new HashMap<>();
  private final Map<Recipient, Phone> phones = new HashMap<>();
  private final Set<Recipient> putOff = new HashSet<>();
  private final Map<Result, AtomicLong> results = new EnumMap<>(Result.class);
  private final Map<Recipient, Push> lastPushes = new ConcurrentHashMap<>();
  private final AtomicLong overdue = new AtomicLong();

  PushQueue(
      PushServices services,
      Subscriptions subscriptions,
      OwedPushes owed,
      PushSender sender,
      Predicate<Hash> isRevoked,
      ScheduledExecutorService timer) {
    this.services = services;
    this.subscriptions = subscriptions;
    this.owed = owed;
    this.sender = sender;
    this.isRevoked = isRevoked;
    this.timer = timer;
    for (Result result : Result.values()) {
      results.put(result, new AtomicLong());
    }
  }

  void bindTo(MeterRegistry registry) {
    results.forEach(
        (result, count) ->
            FunctionCounter.builder("chainmail.web.pushes", count, AtomicLong::get)
                .tag("result", Ascii.toLowerCase(result.name()))
                .register(registry));
    FunctionCounter.builder("chainmail.web.pushes.overdue", overdue, AtomicLong::get)
        .register(registry);
  }

  void resume(String asker) {
    Set<Hash> ids = owed.all();
    List<Recipient> due = wakeable(ids.stream().map(Recipient::of).toList());
    Sets.difference(ids, due.stream().map(Recipient::id).collect(toSet())).forEach(owed::remove);
    add(asker, due);
  }

  /** Stores pushes that will be added later. */
  void putOff(List<Recipient> devices) {
    store(devices, putOff::add);
  }

  void add(String asker, List<Recipient> devices) {
    store(
        devices,
        device -> {
          putOff.remove(device);
          Phone phone = phones.get(device);
          if (phone != null) {
            phone.tries = 0;
          }
          line(asker, device);
        });
  }

  /** For a push that need not outlast a restart, since another will follow it. */
  void repeat(String asker, List<Recipient> devices) {
    devices.forEach(device -> line(asker, device));
  }

  /** False if it has no subscription, or its service did not take the last push. */
  boolean canWake(Recipient device) {
    Push last = lastPushes.get(device);
    return (last == null || last.wasTaken) && subscriptionOf(device).isPresent();
  }

  /** Empty if no push has been tried since then, and one still can be. */
  Optional<Boolean> wasTakenSince(Recipient device, long nanos) {
    return Optional.ofNullable(lastPushes.get(device))
        .filter(it -> it.atNanos - nanos >= 0)
        .map(Push::wasTaken)
        .or(() -> Optional.of(false).filter(_ -> subscriptionOf(device).isEmpty()));
  }

  private void store(List<Recipient> devices, Consumer<Recipient> then) {
    for (Recipient device : wakeable(devices)) {
      synchronized (this) {
        owed.add(device.id());
        then.accept(device);
      }
    }
  }

  List<Recipient> wakeable(List<Recipient> devices) {
    return devices.stream().filter(it -> subscriptionOf(it).isPresent()).toList();
  }

  private synchronized void line(String asker, Recipient device) {
    Optional<String> service = subscriptionOf(device).flatMap(this::serviceOf);
    if (service.isPresent()) {
      Phone phone = phones.computeIfAbsent(device, _ -> new Phone());
      phone.askers.add(asker);
      if (!phone.busy) {
        turnsByService
            .computeIfAbsent(service.get(), _ -> new Turns<>(SENT_AT_ONCE, threads, this::onTurn))
            .add(asker, device);
      }
    }
  }

  /** The list of services may have changed since the subscription was stored. */
  private Optional<PushSubscription> subscriptionOf(Recipient device) {
    return subscriptions
        .of(device.id())
        .filter(it -> !isRevoked.test(device.id()) && serviceOf(it).isPresent());
  }

  private Optional<String> serviceOf(PushSubscription subscription) {
    return services.matching(subscription.getEndpoint());
  }

  private void onTurn(Recipient device) {
    Phone phone;
    Set<String> served;
    int failures;
    synchronized (this) {
      phone = phones.get(device);
      if (phone == null || phone.busy) {
        return; // Another asker's turn came first.
      }
      phone.busy = true;
      served = Set.copyOf(phone.askers);
      phone.askers.clear();
      failures = phone.tries++;
    }
    try {
      Optional<Retry> retry = push(device, phone, failures);
      synchronized (this) {
        if (retry.isPresent()) {
          phone.askers.addAll(served);
        } else {
          phone.tries = 0;
        }
        if (phone.askers.isEmpty() && !putOff.contains(device)) {
          owed.remove(device.id());
        }
      }
      rest(device, phone, retry.orElse(new Retry(BETWEEN_PUSHES, Duration.ZERO)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The authority is stopping.
    }
  }

  private void rest(Recipient device, Phone phone, Retry wait) {
    Duration step = Comparators.max(wait.least, Comparators.min(wait.backoff, BETWEEN_PUSHES));
    Runnable then = () -> onRested(device, phone, wait.backoff.minus(step));
    var _ = timer.schedule(then, step.toMillis(), TimeUnit.MILLISECONDS);
  }

  private synchronized void onRested(Recipient device, Phone phone, Duration backoffLeft) {
    if (backoffLeft.isPositive() && phone.tries > 0) {
      rest(device, phone, new Retry(Duration.ZERO, backoffLeft));
      return;
    }
    phone.busy = false;
    if (phone.askers.isEmpty() || subscriptionOf(device).isEmpty()) {
      phones.remove(device);
    } else {
      Set.copyOf(phone.askers).forEach(asker -> line(asker, device));
    }
  }

  /** Gives the time after which to try again, if it should. */
  private Optional<Retry> push(Recipient device, Phone phone, int failures)
      throws InterruptedException {
    PushSubscription subscription = subscriptionOf(device).orElse(null);
    if (subscription == null) {
      return Optional.empty();
    }
    PushKind kind = owed.has(device.id()) ? PushKind.URGENT : PushKind.URGENT_AGAIN;
    Answer answer = sender.send(subscription, kind);
    lastPushes.put(device, new Push(System.nanoTime(), answer.result() == Result.TAKEN));
    boolean givenUp = answer.result() == Result.TRY_AGAIN && failures + 1 == ATTEMPTS;
    Result result = givenUp ? Result.GIVEN_UP : answer.result();
    Objects.requireNonNull(results.get(result)).incrementAndGet();
    switch (result) {
      case TAKEN -> {}
      case GONE -> forget(device, subscription);
      case REFUSED, GIVEN_UP -> LOG.warn("Could not wake {}: {}", device, answer.why());
      case TRY_AGAIN -> {
        reportIfOverdue(device, phone, answer);
        return Optional.of(new Retry(answer.rest(), Duration.ofMillis(500L << failures)));
      }
    }
    phone.failuresInARow = 0;
    return Optional.empty();
  }

  /** A phone that people keep asking for, or whose service asks for long rests, is not given up. */
  private void reportIfOverdue(Recipient device, Phone phone, Answer answer) {
    if (++phone.failuresInARow % ATTEMPTS == 0 || answer.rest().compareTo(LONG_REST) > 0) {
      overdue.incrementAndGet();
      LOG.warn("Still cannot wake {}: {}", device, answer.why());
    }
  }

  private void forget(Recipient device, PushSubscription ended) {
    LOG.info("{} cannot be woken until it opens the page: its subscription has ended", device);
    try {
      subscriptions.markEnded(device.id(), ended);
    } catch (IOException e) {
      LOG.warn("Could not record that the subscription of {} has ended", device, e);
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
    sender.close();
  }
}
