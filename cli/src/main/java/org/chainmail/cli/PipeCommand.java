package org.chainmail.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.chainmail.client.Device;
import org.chainmail.client.Notice;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.pipe.Answers;
import org.chainmail.connectors.pipe.Operations;
import org.chainmail.connectors.pipe.Order;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.Limits;
import picocli.CommandLine.Command;

/**
 * A device for a program in any language, which starts this as its child. There is no port and no
 * token to guard, and it ends when its parent does.
 */
@Command(
    name = "pipe",
    description = "Take JSON requests on standard input, and answer on standard output.")
final class PipeCommand extends DeviceAction {
  /** Room for a message in which every byte is escaped. */
  private static final int LINE_BYTES = 8 * Limits.TEXT_BYTES;

  private static final Duration TROUBLE_INTERVAL = Duration.ofMillis(200);

  /** The device's thread must never wait for the program. */
  private final Executor notices = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  /** Nothing settles before the listener is there. */
  @Override
  boolean opensOffline() {
    return true;
  }

  @Override
  boolean runsForLong() {
    return true;
  }

  @Override
  int run(Device device) throws Exception {
    Answers answers = new Answers(this, device, Order.AS_GIVEN, this::write);
    device.listen(answers);
    var _ = device.alerts().follow(answers::onAlert);
    device.resume();
    Operations operations = new Operations(this, device, answers);
    CompletableFuture<Boolean> served = new CompletableFuture<>();
    Thread.ofPlatform().name("input").daemon().start(() -> serve(operations, served));
    // Only a new process can open the device again, so this one must not stay up without it.
    CompletableFuture<Boolean> ended = served.exceptionally(_ -> false);
    while (!ended.isDone() && canGoOn()) {
      boolean _ = finishes(ended, TROUBLE_INTERVAL);
    }
    Optional<String> trouble = lastingTrouble();
    boolean leftPending = answers.end(trouble.orElse(null));
    if (trouble.isPresent()) {
      throw new CommandFailure(trouble.get());
    }
    return served.getNow(false) && !leftPending ? Exit.DONE : Exit.PENDING;
  }

  private synchronized void write(JsonObject event) {
    out().println(event);
    out().flush();
  }

  private boolean canGoOn() {
    return lastingTrouble().isEmpty() && !isUnheard();
  }

  /** The result is whether all that was asked for has ended in time. */
  private void serve(Operations operations, CompletableFuture<Boolean> result) {
    try {
      Lines lines = new Lines(System.in, LINE_BYTES);
      boolean open = true;
      while (open && canGoOn()) {
        open = takeNext(lines, operations);
      }
      result.complete(operations.awaitOutcomes());
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }

  /** False at the end of the input. */
  private static boolean takeNext(Lines lines, Operations operations)
      throws IOException, InterruptedException {
    try {
      String line = lines.next();
      if (line != null && !line.isBlank()) {
        operations.take(line);
      }
      return line != null;
    } catch (Lines.BadLine bad) {
      operations.reject(bad.start(), bad.getMessage());
      return true;
    }
  }

  @Override
  void show(Notice notice) {
    notices.execute(
        () ->
            write(
                new JsonObject()
                    .put("event", "notice")
                    .put("kind", Wording.name(notice.kind()))
                    .put("text", notice.text())));
  }
}
