package org.chainmail.authority.push;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.TestCall;

/** Rings a user's own phones by the way of a real call, when they ask. Thread-safe. */
public final class TestCalls {
  /** Time to lock the phone, whose page could not then ask for it. */
  private static final Duration DELAY = Duration.ofSeconds(10);

  private record Test(long dueNanos, List<Recipient> phones) {}

  private final PushQueue queue;
  private final Function<UserId, List<Recipient>> devicesOf;
  private final Consumer<UserId> wake;
  private final ScheduledExecutorService timer;
  private final Cache<UserId, Test> tests =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  TestCalls(
      PushQueue queue,
      Function<UserId, List<Recipient>> devicesOf,
      Consumer<UserId> wake,
      ScheduledExecutorService timer) {
    this.queue = queue;
    this.devicesOf = devicesOf;
    this.wake = wake;
    this.timer = timer;
  }

  /** While one has yet to ring, no other starts. */
  public synchronized TestCall answer(Certificate device, boolean starts) {
    UserId user = device.subject();
    Test test = tests.getIfPresent(user);
    long now = System.nanoTime();
    if (starts && (test == null || test.phones.isEmpty() || now - test.dueNanos > 0)) {
      List<Recipient> phones = queue.wakeable(devicesOf.apply(user));
      test = new Test(now + DELAY.toNanos(), phones);
      tests.put(user, test);
      if (!phones.isEmpty()) {
        var _ = timer.schedule(() -> wake.accept(user), DELAY.toMillis(), TimeUnit.MILLISECONDS);
      }
    }
    return test == null ? TestCall.newBuilder().setLost(true).build() : report(test, device);
  }

  private TestCall report(Test test, Certificate asker) {
    List<Boolean> results =
        test.phones.stream()
            .flatMap(it -> queue.wasTakenSince(it, test.dueNanos).stream())
            .toList();
    return TestCall.newBuilder()
        .setPhones(test.phones.size())
        .setTaken(Collections.frequency(results, true))
        .setFailed(Collections.frequency(results, false))
        .setAsker(test.phones.contains(Recipient.of(asker)))
        .build();
  }
}
