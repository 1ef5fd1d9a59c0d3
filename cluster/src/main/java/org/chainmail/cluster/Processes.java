package org.chainmail.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for processes, and ends them. Java's {@code onExit} and {@code descendants} go by the id
 * alone, and so reach a stranger once the process has ended and its id has been given out again.
 */
public final class Processes {
  private static final Duration KILL_GRACE = Duration.ofSeconds(60);

  private Processes() {}

  /** Kills the process, and throws, if it has not ended in time. */
  public static int exitStatus(Process child, Duration limit) {
    if (!endsWithin(child, limit)) {
      killWithDescendants(child);
      throw new ClusterException(
          "Process %d did not end within %d s.".formatted(child.pid(), limit.toSeconds()));
    }
    return child.exitValue();
  }

  /** Completes with the exit status. */
  public static CompletableFuture<Integer> whenEnded(Process child) {
    var status = new CompletableFuture<Integer>();
    Thread.startVirtualThread(
        () -> {
          try {
            status.complete(child.waitFor());
          } catch (InterruptedException e) {
            status.completeExceptionally(e);
          }
        });
    return status;
  }

  /** Returns once it has ended. */
  public static void kill(Process child) {
    child.destroyForcibly();
    if (!endsWithin(child, KILL_GRACE)) {
      throw survived(child.pid());
    }
  }

  /** Returns once it has ended. A handle knows when its process began, so it spares a stranger. */
  public static void kill(ProcessHandle process) {
    process.destroyForcibly();
    if (!Waiting.until(KILL_GRACE, () -> hasEnded(process))) {
      throw survived(process.pid());
    }
  }

  public static void killWithDescendants(Process child) {
    List<ProcessHandle> descendants = child.descendants().toList();
    if (child.isAlive()) {
      descendants.forEach(Processes::kill);
    }
    kill(child);
  }

  static boolean hasEnded(ProcessHandle process) {
    return !process.isAlive() || isZombie(process);
  }

  private static boolean endsWithin(Process child, Duration limit) {
    return Waiting.until(limit, () -> !child.isAlive());
  }

  /** In a container nobody may ever collect an orphan, and Java then counts it as alive. */
  private static boolean isZombie(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException e) {
      return false;
    }
  }

  private static ClusterException survived(long pid) {
    return new ClusterException(
        "Process %d did not end. Does it belong to another user?".formatted(pid));
  }
}
