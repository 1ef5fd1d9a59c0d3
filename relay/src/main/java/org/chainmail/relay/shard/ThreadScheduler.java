package org.chainmail.relay.shard;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The machine's own clock and threads. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  /**
   * After a storm every device syncs with the leader, whose cores are then its limit. Each reader
   * can add a megabyte to a link that has just filled, so more would double the link's bound.
   */
  private static final int READERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 4, 7);

  private static final int QUEUED_READS = 16_384;

  private final ExecutorService readers =
      new ThreadPoolExecutor(
          READERS,
          READERS,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUED_READS),
          Thread.ofPlatform().daemon().name("reader-", 0).factory());

  private record OwnThread(ScheduledExecutorService executor) implements Worker {
    @Override
    public void schedule(Runnable task, long delayNanos) {
      var _ = executor.schedule(() -> runLoudly(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** The executor would keep a failure in a future that nobody reads. */
    private static void runLoudly(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        Thread.currentThread()
            .getUncaughtExceptionHandler()
            .uncaughtException(Thread.currentThread(), e);
      }
    }

    @Override
    public void close() {
      executor.shutdownNow();
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Worker newWorker(String name) {
    return new OwnThread(
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name(name).factory(),
            new ThreadPoolExecutor.DiscardPolicy()));
  }

  @Override
  public void read(Runnable task) {
    readers.execute(task);
  }

  @Override
  public void spawn(Runnable task) {
    Thread.startVirtualThread(task);
  }

  @Override
  public void close() {
    readers.shutdownNow();
  }
}
