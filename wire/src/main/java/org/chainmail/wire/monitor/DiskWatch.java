package org.chainmail.wire.monitor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a server's disk hangs. Such a server would go on answering probes, and so keep work
 * that it cannot do. It falls silent instead, which the others know how to handle. Thread-safe.
 */
public final class DiskWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration TICK = Duration.ofMillis(250);

  /** Ticks are counted, and not time, so that a pause of the process does not accuse its disk. */
  static final long MOST_TICKS = LIMIT.dividedBy(TICK);

  private static final String HUNG =
      "its disk has left a write unfinished for over " + LIMIT.toSeconds() + " s";

  /** One is for the sync, which may never return. */
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("disk-watch-", 0).factory());

  private final Map<Thread, Long> busySinceTick = new ConcurrentHashMap<>();
  private final LongSupplier syncingNanos;
  private final Runnable onHang;
  private volatile @Nullable FileChannel scratch;
  private volatile long ticks;
  private volatile boolean hung;
  private long syncingTicks;

  /** {@code syncingNanos} gives the age of the oldest sync that the server times itself, or 0. */
  public DiskWatch(LongSupplier syncingNanos, Runnable onHang) {
    this.syncingNanos = syncingNanos;
    this.onHang = onHang;
  }

  /** Also syncs a nameless file there once a second, so that an idle server finds out too. */
  public void start(Path folder) throws IOException {
    FileChannel file =
        FileChannel.open(folder.resolve(".disk-watch"), CREATE, WRITE, DELETE_ON_CLOSE);
    scratch = file;
    var _ = threads.scheduleWithFixedDelay(() -> time(() -> sync(file)), 1, 1, TimeUnit.SECONDS);
    var _ =
        threads.scheduleWithFixedDelay(
            this::tick, TICK.toMillis(), TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** For tasks that only a hung disk makes long. */
  public Executor timing(Executor disk) {
    return task -> disk.execute(() -> time(task));
  }

  public Optional<String> whyHung() {
    return hung ? Optional.of(HUNG) : Optional.empty();
  }

  private void time(Runnable task) {
    busySinceTick.put(Thread.currentThread(), ticks);
    try {
      task.run();
    } finally {
      busySinceTick.remove(Thread.currentThread());
    }
  }

  private static void sync(FileChannel file) {
    try {
      file.write(ByteBuffer.allocate(1), 0);
      file.force(false);
    } catch (IOException e) {
      LOG.debug("The disk fails, which is for the server's own writes to deal with", e);
    }
  }

  void tick() {
    long now = ticks + 1;
    ticks = now;
    syncingTicks = Math.min(syncingTicks + 1, syncingNanos.getAsLong() / TICK.toNanos());
    boolean was = hung;
    hung =
        syncingTicks > MOST_TICKS
            || busySinceTick.values().stream().anyMatch(since -> now - since > MOST_TICKS);
    if (hung && !was) {
      LOG.error("This server takes no part for now, because {}", HUNG);
      onHang.run();
    } else if (was && !hung) {
      LOG.info("The disk answers again");
    }
  }

  @Override
  public void close() {
    threads.shutdown();
    try {
      if (scratch != null) {
        scratch.close();
      }
    } catch (IOException e) {
      LOG.debug("The scratch file held nothing", e);
    }
  }
}
