package org.chainmail.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.chainmail.cluster.Server;

/** Takes time from a server on this machine, as a busy host would. */
final class Pauser {
  /**
   * One shell sends every signal, and lets the server go on when its input ends, however it does.
   */
  private static final String SIGNALLER =
      "trap '' INT; while read -r signal; do kill -s $signal $0; done; kill -s CONT $0";

  private Pauser() {}

  /** Makes the pauses, which must be in order, on one of the threads until those are shut down. */
  static void start(
      Server server, Stream<Pause> pauses, LongSupplier nowMicros, ExecutorService threads) {
    long pid = server.pid().orElseThrow();
    threads.execute(() -> make(pauses.iterator(), pid, nowMicros));
  }

  private static void make(Iterator<Pause> pauses, long pid, LongSupplier nowMicros) {
    try (Writer signals =
        new ProcessBuilder("sh", "-c", SIGNALLER, Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .outputWriter(StandardCharsets.US_ASCII)) {
      while (pauses.hasNext()) {
        Pause pause = pauses.next();
        TimeUnit.MICROSECONDS.sleep(pause.fromMicros() - nowMicros.getAsLong());
        signals.append("STOP\n").flush();
        TimeUnit.MICROSECONDS.sleep(pause.untilMicros() - nowMicros.getAsLong());
        signals.append("CONT\n").flush();
      }
    } catch (InterruptedException _) {
      // The run is over.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
