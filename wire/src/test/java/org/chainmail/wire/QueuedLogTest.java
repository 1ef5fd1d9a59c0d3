package org.chainmail.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedLogTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLogThatNobodyReadsHoldsUpNoWriterAndSaysWhatItDropped() {
    CompletableFuture<Void> readAgain = new CompletableFuture<>();
    ByteArrayOutputStream collected =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            readAgain.join();
          }
        };
    QueuedLog queue = new QueuedLog(collected);
    PrintStream log = new PrintStream(queue, true, UTF_8);

    log.println("first");
    for (int i = 0; i < 10_000; i++) {
      log.println("x".repeat(1_000));
    }
    readAgain.complete(null);
    queue.drain(Duration.ofMinutes(1));
    log.println("last");
    queue.drain(Duration.ofMinutes(1));

    assertThat(collected.toString(UTF_8))
        .startsWith("first")
        .contains("bytes of this log were dropped")
        .endsWith("last\n");
  }
}
