package org.chainmail.lab.browser;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Slows the renderers of the browsers that this process started, by stopping them for most of every
 * millisecond. Chromium's own throttle leaves out workers, where the device runs. Linux only.
 */
final class SlowCpu implements AutoCloseable {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final long PERIOD_NANOS = 1_000_000;
  private static final Duration RESCAN = Duration.ofMillis(20);

  @SuppressWarnings("restricted")
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<ProcessHandle> slowed = new HashSet<>();
  private final int factor;

  /** A factor of 1 does nothing. */
  SlowCpu(int factor) {
    this.factor = factor;
    if (factor > 1) {
      threads.execute(this::findRenderers);
    }
  }

  private void findRenderers() {
    while (!Thread.currentThread().isInterrupted()) {
      ProcessHandle.current()
          .descendants()
          .filter(process -> !slowed.contains(process) && isRenderer(process))
          .forEach(
              process -> {
                slowed.add(process);
                threads.execute(() -> slow(process));
              });
      LockSupport.parkNanos(RESCAN.toNanos());
    }
  }

  private static boolean isRenderer(ProcessHandle process) {
    try {
      String command = Files.readString(Path.of("/proc", "" + process.pid(), "cmdline"));
      return command.contains("--type=renderer") && !command.contains("--top-chrome-webui");
    } catch (IOException ended) {
      return false;
    }
  }

  /** It spins, since a sleep this short would overshoot. */
  private void slow(ProcessHandle renderer) {
    while (!Thread.currentThread().isInterrupted() && signal(renderer, SIGSTOP)) {
      spin(PERIOD_NANOS - PERIOD_NANOS / factor);
      signal(renderer, SIGCONT);
      spin(PERIOD_NANOS / factor);
    }
  }

  private static void spin(long nanos) {
    for (long end = System.nanoTime() + nanos; System.nanoTime() - end < 0; ) {
      Thread.onSpinWait();
    }
  }

  private static boolean signal(ProcessHandle process, int signal) {
    try {
      return process.isAlive() && (int) KILL.invokeExact((int) process.pid(), signal) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
