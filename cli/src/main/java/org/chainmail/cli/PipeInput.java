package org.chainmail.cli;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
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
  private @Nullable String served;

  /** How many of those that wait are known to have the address of the one that is served. */
  private int alike;

  static PipeInput reading(Lines lines, PipeSights sights) {
    PipeInput input = new PipeInput();
    Thread.ofPlatform().name("read-ahead").daemon().start(() -> input.readAll(lines, sights));
    return input;
  }

  /** Fails as {@link Lines#next} does. */
  Line next() throws IOException, InterruptedException {
    Line line = waiting.take();
    served = line.text;
    alike = 0;
    if (line.failure != null) {
      throw line.failure;
    }
    return line;
  }

  /** Whether the end of the input, or a request with another address, may be waiting. */
  boolean holdsUpOthers() {
    List<Line> lines = List.copyOf(waiting);
    for (; alike < lines.size(); alike++) {
      if (!addressIn(lines.get(alike).text).equals(addressIn(served))) {
        return true;
      }
    }
    return alike == READ_AHEAD;
  }

  private static List<@Nullable String> addressIn(@Nullable String line) {
    try {
      PipeRequest request = PipeRequest.parse(Strings.nullToEmpty(line));
      return Arrays.asList(request.conversation(), request.user(), request.role());
    } catch (RuntimeException _) {
      return List.of();
    }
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
