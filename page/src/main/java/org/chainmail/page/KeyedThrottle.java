package org.chainmail.page;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Does a job for one key at a time, with a pause after each. Requests that wait are merged. */
final class KeyedThrottle<K> {
  interface Job<K> {
    /** {@code onDone} must be run once, whether or not the job succeeds. */
    void start(K key, Runnable onDone);
  }

  private final BiConsumer<Duration, Runnable> timers;
  private final Duration pause;
  private final Job<K> job;
  private final Backlog<K> waiting = new Backlog<>();
  private final List<Runnable> flushes = new ArrayList<>();
  private int running;
  private boolean busy;
  private boolean closed;

  KeyedThrottle(BiConsumer<Duration, Runnable> timers, Duration pause, Job<K> job) {
    this.timers = timers;
    this.pause = pause;
    this.job = job;
  }

  void request(K key) {
    waiting.add(key);
    if (!busy) {
      busy = true;
      timers.accept(Duration.ZERO, this::next);
    }
  }

  /** Starts every job that waits, with no pause, and goes on once none is under way. */
  void flush(Runnable then) {
    flushes.add(then);
    List<K> keys = new ArrayList<>();
    while (!waiting.isEmpty()) {
      keys.add(waiting.take());
    }
    running += keys.size() + 1;
    keys.forEach(key -> job.start(key, this::onEnded));
    onEnded();
  }

  private void onEnded() {
    if (--running == 0) {
      List<Runnable> due = List.copyOf(flushes);
      flushes.clear();
      due.forEach(Runnable::run);
    }
  }

  void close() {
    closed = true;
  }

  private void next() {
    busy = !closed && !waiting.isEmpty();
    if (busy) {
      running++;
      job.start(
          waiting.take(),
          () -> {
            timers.accept(pause, this::next);
            onEnded();
          });
    }
  }
}
