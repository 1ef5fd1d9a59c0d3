package org.chainmail.lab.chaos.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.chainmail.cluster.Processes;

/** Until it is closed, no sync of a running process returns. Its other threads run on. */
public final class HungDisk implements AutoCloseable {
  private final Process tracer;

  private HungDisk(Process tracer) {
    this.tracer = tracer;
  }

  /** Empty if this system has no {@code strace}, or does not let it attach. */
  public static Optional<HungDisk> of(long pid) {
    try {
      Process tracer =
          new ProcessBuilder(
                  "strace",
                  "--follow-forks",
                  "--output=/dev/null",
                  "--trace=fsync,fdatasync",
                  "--inject=fsync,fdatasync:delay_enter=1000s",
                  "--attach=" + pid)
              .start();
      HungDisk disk = new HungDisk(tracer);
      if (String.valueOf(tracer.errorReader().readLine()).contains(" attached")) {
        return Optional.of(disk);
      }
      disk.close();
      return Optional.empty();
    } catch (IOException notInstalled) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    var _ = Processes.exitStatus(tracer.destroyForcibly(), Duration.ofMinutes(1));
  }
}
