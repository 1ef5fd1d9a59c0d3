package org.chainmail.authority.push;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.chainmail.protocol.UserId;

/**
 * Merges the wakings of someone who asks very often. None is refused, since its sender may have
 * ended before it could ask again. Thread-safe.
 */
final class WakingPace {
  private static final int AT_ONCE_A_MINUTE = 60;
  private static final Duration WAIT = Duration.ofSeconds(5);

  private final ScheduledExecutorService timer;
  private final BiConsumer<UserId, List<UserId>> wake;
  private final Consumer<List<UserId>> store;
  private final SetMultimap<UserId, UserId> waiting = LinkedHashMultimap.create();
  private final LoadingCache<UserId, AtomicInteger> requests =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build(_ -> new AtomicInteger());

  /**
   * {@code wake} is given who asks, and whom to wake. {@code store} keeps those who wait through a
   * restart.
   */
  WakingPace(
      ScheduledExecutorService timer,
      BiConsumer<UserId, List<UserId>> wake,
      Consumer<List<UserId>> store) {
    this.store = store;
    this.timer = timer;
    this.wake = wake;
  }

  void wake(UserId asker, List<UserId> users) {
    if (users.isEmpty()) {
      return;
    }
    if (requests.get(asker).incrementAndGet() <= AT_ONCE_A_MINUTE) {
      wake.accept(asker, users);
    } else {
      store.accept(users);
      putOff(asker, users);
    }
  }

  private synchronized void putOff(UserId asker, List<UserId> users) {
    if (!waiting.containsKey(asker)) {
      Runnable due = () -> wake.accept(asker, take(asker));
      var _ = timer.schedule(due, WAIT.toMillis(), TimeUnit.MILLISECONDS);
    }
    waiting.putAll(asker, users);
  }

  private synchronized List<UserId> take(UserId asker) {
    return List.copyOf(waiting.removeAll(asker));
  }
}
