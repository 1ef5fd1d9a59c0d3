package org.chainmail.relay.shard;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Runs everything on the caller's thread, in simulated time. */
final class SimulatedScheduler implements Scheduler {
  private record Task(long dueNanos, long order, Runnable run) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final Random random;
  private long nowNanos;
  private long scheduled;

  SimulatedScheduler(long seed) {
    random = new Random(seed);
  }

  void after(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, scheduled++, task));
  }

  void runFor(Duration time) {
    long endNanos = nowNanos + time.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos <= endNanos) {
      Task next = tasks.poll();
      nowNanos = next.dueNanos;
      next.run.run();
    }
    nowNanos = endNanos;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long wallMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Worker newWorker(String name) {
    return new Worker() {
      private boolean closed;

      @Override
      public void schedule(Runnable task, long delayNanos) {
        after(
            delayNanos,
            () -> {
              if (!closed) {
                task.run();
              }
            });
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  @Override
  public void read(Runnable task) {
    after(random.nextLong(200_000), task);
  }

  @Override
  public void spawn(Runnable task) {
    after(0, task);
  }
}
