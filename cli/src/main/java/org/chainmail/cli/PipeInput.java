package org.chainmail.cli;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.chainmail.cli.PipeSights.AsItCame;
import org.jspecify.annotations.Nullable;

/** Reads a pipe's requests as they come, so that one which waits its turn is known to be old. */
final class PipeInput {
  /** Past this many, the program has to wait. */
  private static final int READ_AHEAD = 1024;

  /** With neither text nor failure, it is the end of the input. */
  record Line(
      @Nullable String text, @Nullable IOException failure, RequestTime came, AsItCame then) {}

  private final BlockingQueue<Line> waiting = new LinkedBlockingQueue<>(READ_AHEAD);

  static PipeInput reading(Lines lines, PipeSights sights) {
    PipeInput input = new PipeInput();
    Thread.ofPlatform().name("read-ahead").daemon().start(() -> input.readAll(lines, sights));
    return input;
  }

  /** Fails as {@link Lines#next} does. */
  Line next() throws IOException, InterruptedException {
    Line line = waiting.take();
    if (line.failure != null) {
      throw line.failure;
    }
    return line;
  }

  private void readAll(Lines lines, PipeSights sights) {
    try {
      Line line;
      do {
        line = read(lines, sights);
        waiting.put(line);
      } while (line.text != null || line.failure instanceof Lines.BadLine);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static Line read(Lines lines, PipeSights sights) throws InterruptedException {
    try {
      String text = lines.next();
      RequestTime came = RequestTime.now();
      return new Line(
          text, null, came, text == null || text.isBlank() ? AsItCame.NOTHING : sights.take(text));
    } catch (IOException e) {
      return new Line(null, e, RequestTime.now(), AsItCame.NOTHING);
    }
  }
}
