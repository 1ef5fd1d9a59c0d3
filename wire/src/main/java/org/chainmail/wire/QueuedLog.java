package org.chainmail.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * A long-running program's log, which one thread of its own writes out. If whatever collects the
 * log stops reading, lines are dropped and counted, and no other thread waits. Thread-safe.
 */
public final class QueuedLog extends OutputStream {
  private static final int MOST_BYTES = 4 << 20;
  private static final Duration LAST_WORDS = Duration.ofSeconds(2);

  private static final QueuedLog STANDARD_ERROR = new QueuedLog(System.err);

  private final OutputStream out;
  private final LongFunction<String> notice;
  private final Queue<byte[]> waiting = new ArrayDeque<>();
  private int waitingBytes;
  private long droppedBytes;

  QueuedLog(OutputStream out) {
    this(out, QueuedLog::noticeOf);
  }

  private QueuedLog(OutputStream out, LongFunction<String> notice) {
    this.out = out;
    this.notice = notice;
    Thread.ofPlatform().daemon().name("log-writer").start(this::writeOut);
  }

  /** Takes the place of standard error. */
  public static void install() {
    System.setErr(new PrintStream(STANDARD_ERROR, true, UTF_8));
    STANDARD_ERROR.drainAtExit();
  }

  /** For a log on another stream. {@code notice} words how many bytes were dropped. */
  public static QueuedLog over(OutputStream out, LongFunction<String> notice) {
    QueuedLog log = new QueuedLog(out, notice);
    log.drainAtExit();
    return log;
  }

  public static String noticeOf(long droppedBytes) {
    return droppedBytes + " bytes of this log were dropped, because it was not being read";
  }

  private void drainAtExit() {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> drain(LAST_WORDS), "log-drain"));
  }

  /** Waits, briefly, until all that has been logged is written. */
  public static void beforeExit() {
    STANDARD_ERROR.drain(LAST_WORDS);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || waitingBytes + length > MOST_BYTES) {
      droppedBytes += length;
    } else {
      waiting.add(Arrays.copyOfRange(bytes, offset, offset + length));
      waitingBytes += length;
    }
    notifyAll();
  }

  synchronized void drain(Duration limit) {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    try {
      while ((waitingBytes > 0 || droppedBytes > 0) && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeOut() {
    try {
      while (true) {
        byte[] bytes = next();
        out.write(bytes);
        out.flush();
        onWritten(bytes.length);
      }
    } catch (InterruptedException | IOException _) {
      // There is nowhere left to say so.
    }
  }

  private synchronized byte[] next() throws InterruptedException {
    while (waiting.isEmpty() && droppedBytes == 0) {
      wait();
    }
    if (!waiting.isEmpty()) {
      return waiting.remove();
    }
    byte[] line = "%n%s%n".formatted(notice.apply(droppedBytes)).getBytes(UTF_8);
    droppedBytes = 0;
    waitingBytes += line.length;
    return line;
  }

  private synchronized void onWritten(int bytes) {
    waitingBytes -= bytes;
    notifyAll();
  }
}
