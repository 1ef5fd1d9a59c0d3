package org.chainmail.cluster;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The one process that runs in a folder, which any later command finds again by its pid file. */
public final class TrackedProcess {
  private static final int LOG_TAIL_BYTES = 2000;
  private static final Duration STOP_GRACE = Duration.ofSeconds(30);

  private static final Set<Process> ATTACHED = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> ATTACHED.forEach(Process::destroyForcibly)));
  }

  private final Path folder;
  private volatile @Nullable Process child;

  public TrackedProcess(Path folder) {
    this.folder = folder;
  }

  /** Goes on the command line, so that a stranger who was given the same pid is left alone. */
  private String marker() {
    return "-Dchainmail.process=" + folder + "/";
  }

  public Optional<ProcessHandle> handle() {
    Process own = child;
    if (own != null && own.isAlive()) {
      return Optional.of(own.toHandle());
    }
    return recordedPid()
        .flatMap(ProcessHandle::of)
        .filter(process -> process.info().commandLine().orElse("").contains(marker()));
  }

  /** Standard output and error, kept across restarts. */
  public Path log() {
    return folder.resolve("log");
  }

  /** Does nothing if the process is running. */
  public synchronized void start(String mainClass, List<String> arguments, Launch launch) {
    try (FileChannel lock = FileChannel.open(folder.resolve("start.lock"), CREATE, WRITE);
        var _ = lock.lock()) {
      if (handle().isPresent()) {
        return;
      }
      Process process = prepare(mainClass, arguments, launch).start();
      process.getOutputStream().close();
      child = process;
      Files.writeString(folder.resolve("pid"), process.pid() + "\n");
      if (!launch.detached()) {
        ATTACHED.add(process);
        var _ = Processes.whenEnded(process).thenRun(() -> ATTACHED.remove(process));
      }
    } catch (IOException e) {
      throw new ClusterException("Could not start the process in %s: %s".formatted(folder, e), e);
    }
  }

  /** Completes when the process that this object started has ended. */
  public CompletableFuture<Integer> exitStatus() {
    return Processes.whenEnded(Objects.requireNonNull(child));
  }

  /** An error that ends with what the process last logged. */
  public ClusterException failure(String what) {
    return new ClusterException(
        "%s %s. The end of %s:\n%s".formatted(folder.getFileName(), what, log(), logTail()));
  }

  /** Asks the process to end, and kills it if it has not after {@link #STOP_GRACE}. */
  public void stop() {
    handle()
        .ifPresent(
            process -> {
              process.destroy();
              signal("CONT");
              if (!Waiting.until(STOP_GRACE, () -> hasEnded(process))) {
                kill();
              }
            });
  }

  void kill() {
    Process own = child;
    if (own != null && own.isAlive()) {
      Processes.kill(own);
    } else {
      handle().ifPresent(Processes::kill);
    }
  }

  /** Java itself can send only TERM and KILL. */
  void signal(String name) {
    handle()
        .ifPresent(
            process -> {
              try {
                Processes.exitStatus(
                    new ProcessBuilder("sh", "-c", "kill -s " + name + " " + process.pid())
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start(),
                    STOP_GRACE);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  static void makeEmpty(Path folder) throws IOException {
    MoreFiles.deleteDirectoryContents(Files.createDirectories(folder), ALLOW_INSECURE);
  }

  private ProcessBuilder prepare(String mainClass, List<String> arguments, Launch launch)
      throws IOException {
    // A killed JVM leaves its unpacked native libraries behind, tens of megabytes each time.
    Path scratch = folder.resolve("tmp");
    makeEmpty(scratch);
    List<String> command =
        JavaCommand.of(mainClass, launch, List.of(marker(), "-Djava.io.tmpdir=" + scratch));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
    builder.environment().putAll(launch.environment());
    return builder;
  }

  private String logTail() {
    try (RandomAccessFile file = new RandomAccessFile(log().toFile(), "r")) {
      byte[] end = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - end.length);
      file.readFully(end);
      return new String(end, UTF_8).stripTrailing();
    } catch (IOException e) {
      return "(unreadable)";
    }
  }

  private boolean hasEnded(ProcessHandle process) {
    Process own = child;
    if (own != null && own.pid() == process.pid()) {
      return !own.isAlive();
    }
    return Processes.hasEnded(process);
  }

  private Optional<Long> recordedPid() {
    try {
      return Optional.ofNullable(Longs.tryParse(Files.readString(folder.resolve("pid")).strip()));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
