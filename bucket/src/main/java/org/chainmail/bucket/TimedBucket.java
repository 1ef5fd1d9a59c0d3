package org.chainmail.bucket;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives up on calls to a share that hangs. Nothing can end such a call, so each runs on one of a
 * few threads that serve nothing else.
 */
final class TimedBucket implements Bucket {
  private static final int THREADS = 64;

  /** A folder may hold a week of pieces. */
  private static final int CALLS_A_LISTING = 15;

  private final Bucket bucket;
  private final Duration limit;
  private final Set<Future<?>> overdue = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("bucket-", 0).factory());

  TimedBucket(Bucket bucket, Duration limit) {
    this.bucket = bucket;
    this.limit = limit;
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    run(limit, () -> bucket.put(key, content));
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return call(limit, () -> bucket.get(key));
  }

  @Override
  public boolean has(String key) throws IOException {
    return call(limit, () -> bucket.has(key));
  }

  @Override
  public void delete(String key) throws IOException {
    run(limit, () -> bucket.delete(key));
  }

  @Override
  public void list(String folder, Visitor visitor) throws IOException {
    AtomicBoolean isAwaited = new AtomicBoolean(true);
    try {
      run(
          limit.multipliedBy(CALLS_A_LISTING),
          () -> bucket.list(folder, item -> isAwaited.get() && visitor.visit(item)));
    } finally {
      isAwaited.set(false);
    }
  }

  @Override
  public Optional<String> whyHung() {
    overdue.removeIf(Future::isDone);
    return overdue.isEmpty() ? Optional.empty() : Optional.of(complaint());
  }

  private interface Task {
    void run() throws IOException;
  }

  private void run(Duration patience, Task task) throws IOException {
    var _ =
        call(
            patience,
            () -> {
              task.run();
              return true;
            });
  }

  private <T> T call(Duration patience, Callable<T> call) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    threads.execute(task);
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task, patience));
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(task.exceptionNow(), IOException.class);
      Throwables.throwIfUnchecked(task.exceptionNow());
      throw new IOException(e);
    } catch (TimeoutException e) {
      if (!threads.remove(task)) {
        overdue.add(task);
      }
      throw new IOException(complaint(), e);
    }
  }

  private String complaint() {
    return "%s hangs: a call has had no answer for %d s".formatted(bucket, limit.toSeconds());
  }

  @Override
  public String toString() {
    return bucket.toString();
  }
}
