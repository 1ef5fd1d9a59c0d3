package org.chainmail.device.step;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.MonotonicClock;
import org.jspecify.annotations.Nullable;

/**
 * Runs a device in steps. A step is one transaction of the store, and nothing that it sends or
 * reports leaves until that has committed. Events that arrive together share a step, and so one
 * sync of the disk.
 */
public final class Steps {
  /** The device as a whole. */
  public interface Hooks {
    default void beforeCommit() {}

    /** The store failed or an invariant broke, so the device must stop. */
    default void onFailure() {}
  }

  private final Host host;
  private final DeviceStore store;
  private final Hooks hooks;
  private final NavigableSet<Task> timed = new TreeSet<>(Task.BY_TIME);
  private final Queue<Task> queued = new ArrayDeque<>(4);
  private final Deque<Runnable> effects = new ArrayDeque<>(4);
  private long nowMillis;
  private long wallMillis;
  private long wakeAtMillis = Long.MAX_VALUE;

  /** No timer is due before this, so most steps need not look at them. */
  private long earliestMillis = Long.MAX_VALUE;

  private long timersSet;
  private @Nullable MonotonicClock longestClock;
  private boolean inStep;
  private boolean inEffects;
  private volatile @Nullable ChainmailException ended;

  public Steps(Host host, DeviceStore store, Hooks hooks) {
    this.host = host;
    this.store = store;
    this.hooks = hooks;
  }

  /**
   * Runs the events, then the timers that are due, then the tasks that either has queued. Within a
   * step, the events join that one.
   */
  public void run(long nowMillis, long wallMillis, Runnable events) {
    if (ended != null) {
      return;
    }
    setTime(nowMillis, wallMillis);
    if (inStep) {
      events.run();
      return;
    }
    inStep = true;
    try {
      store.begin();
      events.run();
      runTimers();
      runQueued();
      hooks.beforeCommit();
      store.commit();
      setHostTimer();
    } catch (RuntimeException | Error e) {
      host.report("The device has stopped", e);
      effects.clear();
      end(new ChainmailException("the device has stopped: " + e.getMessage(), e));
      hooks.onFailure();
    } finally {
      inStep = false;
    }
    runEffects();
  }

  public void setTime(long nowMillis, long wallMillis) {
    this.nowMillis = nowMillis;
    this.wallMillis = wallMillis;
  }

  /** Monotonic, for deadlines. */
  public long nowMillis() {
    return nowMillis;
  }

  /** By the device's own clock, which may be wrong. */
  public long wallMillis() {
    return wallMillis;
  }

  /** The machine's, or else one that ends with this process. */
  public MonotonicClock longestClock() {
    if (longestClock == null) {
      longestClock =
          host.machineClock().orElseGet(() -> new MonotonicClock(secrets().nextLong(), 0));
    }
    return longestClock;
  }

  public RandomGenerator secrets() {
    return host.secrets();
  }

  public RandomGenerator chance() {
    return host.chance();
  }

  /** From the given time to half as much again. */
  public long jittered(long millis) {
    return millis + chance().nextLong(millis / 2 + 1);
  }

  public <T> Stream<T> inBulk(List<T> items) {
    return host.inBulk(items);
  }

  public void report(String what, Throwable cause) {
    host.report(what, cause);
  }

  public Task task(Runnable work) {
    return new Task(this, work);
  }

  /** Passes on the first value that it is given, or {@code otherwise} if none comes in time. */
  public <T> Consumer<T> within(Duration patience, T otherwise, Consumer<T> then) {
    Task limit = task(() -> then.accept(otherwise));
    limit.in(patience.toMillis());
    return value -> {
      if (limit.isTimed()) {
        limit.cancel();
        then.accept(value);
      }
    };
  }

  public void afterCommit(Runnable effect) {
    effects.add(effect);
  }

  /** For frames, which no slow listener should hold up. */
  public void firstAfterCommit(Runnable effect) {
    effects.addFirst(effect);
  }

  /** Holds a caller's result back until the step that gives it has committed. */
  public <T> Callback<T> deferred(Callback<T> caller) {
    return Callback.of(
        value -> afterCommit(() -> caller.accept(value)),
        why -> afterCommit(() -> caller.fail(why)));
  }

  public void runQueued() {
    for (Task task = queued.poll(); task != null; task = queued.poll()) {
      task.runQueued();
    }
  }

  /** Why the device has ended, if it has. From any thread. */
  public Optional<ChainmailException> ending() {
    return Optional.ofNullable(ended);
  }

  /** No step runs after this. */
  public void end(ChainmailException why) {
    ended = why;
    timed.clear();
    queued.clear();
  }

  public void queue(Task task) {
    queued.add(task);
  }

  void addTimer(Task task) {
    task.order = ++timersSet;
    timed.add(task);
    earliestMillis = Math.min(earliestMillis, task.dueMillis());
  }

  void removeTimer(Task task) {
    timed.remove(task);
  }

  /** A timer that another of them sets waits for the next step, even if it is already due. */
  private void runTimers() {
    long setBefore = timersSet;
    while (hasTimerBefore(nowMillis + 1) && timed.first().order <= setBefore) {
      timed.first().runTimed();
    }
  }

  private void setHostTimer() {
    wakeAtMillis = wakeAtMillis <= nowMillis ? Long.MAX_VALUE : wakeAtMillis;
    if (hasTimerBefore(wakeAtMillis)) {
      wakeAtMillis = earliestMillis;
      host.wakeAt(wakeAtMillis);
    }
  }

  private boolean hasTimerBefore(long millis) {
    if (earliestMillis < millis) {
      earliestMillis = timed.isEmpty() ? Long.MAX_VALUE : timed.first().dueMillis();
    }
    return earliestMillis < millis;
  }

  private void runEffects() {
    if (inEffects) {
      return; // An effect started this step, and the loop around it keeps the order.
    }
    inEffects = true;
    for (Runnable effect = effects.poll(); effect != null; effect = effects.poll()) {
      try {
        effect.run();
      } catch (RuntimeException | Error e) {
        host.report("A listener failed", e);
      }
    }
    inEffects = false;
  }
}
