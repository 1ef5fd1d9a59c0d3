package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.function.LongFunction;
import org.chainmail.wire.QueuedLog;

/** The process's own output or standard error. Writing waits for its reader, until it is queued. */
final class Terminal extends PrintWriter {
  Terminal(FileDescriptor stream) {
    super(writerOn(new FileOutputStream(stream)));
  }

  /** With what libraries log there. */
  static void queueErrors(PrintWriter errors) {
    if (errors instanceof Terminal terminal) {
      QueuedLog.install();
      terminal.moveTo(System.err);
    }
  }

  /** For output that is only a log. {@code notice} words how many bytes were dropped. */
  static void queue(PrintWriter output, LongFunction<String> notice) {
    if (output instanceof Terminal terminal) {
      terminal.moveTo(QueuedLog.over(new FileOutputStream(FileDescriptor.out), notice));
    }
  }

  private void moveTo(OutputStream queue) {
    synchronized (lock) {
      flush();
      out = writerOn(queue);
    }
  }

  private static Writer writerOn(OutputStream stream) {
    return new SafeWriter(new BufferedWriter(new OutputStreamWriter(stream, UTF_8)));
  }
}
