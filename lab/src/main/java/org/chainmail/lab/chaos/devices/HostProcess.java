package org.chainmail.lab.chaos.devices;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.chainmail.cluster.Processes;
import org.chainmail.lab.checker.RecordFile;

/**
 * One life of a {@link HostMain}. Its events come through a pipe, which keeps what was written even
 * if the writer is killed an instant later.
 */
final class HostProcess {
  private final String name;
  private final Recording recording;
  private final Process process;
  private final Thread reader;
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private volatile boolean killed;

  HostProcess(String name, Path log, List<String> command, Recording recording) throws IOException {
    this.name = name;
    this.recording = recording;
    process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    reader = Thread.ofPlatform().name(name + "-events").daemon().start(this::recordEvents);
  }

  /** Never blocks, so that a slow host cannot hold up the others' workload. */
  void tell(Order order) {
    writer.execute(
        () -> {
          try {
            BufferedWriter orders = process.outputWriter(StandardCharsets.UTF_8);
            orders.append(Order.JSON.writeValueAsString(order)).append('\n').flush();
          } catch (IOException hostIsDead) {
            // If nobody killed it, the reader reports that.
          }
        });
  }

  /** Sends SIGKILL, and returns once all that the process wrote is on record. */
  void kill() {
    killed = true;
    process.toHandle().destroyForcibly(); // Process.destroyForcibly would close the pipe unread.
    writer.shutdownNow();
    Uninterruptibles.joinUninterruptibly(reader);
    Processes.kill(process);
  }

  private void recordEvents() {
    try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        try {
          recording.add(RecordFile.parse(line));
        } catch (JsonProcessingException e) {
          recording.trouble(name, "printed something that is not an event: " + line);
        }
      }
      if (!killed) {
        recording.trouble(name, "exited");
      }
    } catch (IOException e) {
      recording.trouble(name, "cannot be read: " + e.getMessage());
    }
  }
}
