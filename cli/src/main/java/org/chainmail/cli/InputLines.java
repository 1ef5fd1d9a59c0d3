package org.chainmail.cli;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.chainmail.client.Requests;
import org.chainmail.client.SendId;
import org.jspecify.annotations.Nullable;

/** Reads lines while their conversation is being looked up, and keeps each its place meanwhile. */
final class InputLines {
  private static final int READ_AHEAD = 256;

  /** With neither text nor failure, it is the end of the input. */
  record Line(@Nullable String text, @Nullable SendId place, @Nullable IOException failure) {}

  private final BlockingQueue<Line> read = new LinkedBlockingQueue<>(READ_AHEAD);
  private volatile boolean isLookingUp = true;

  InputLines(Lines lines, Requests requests, String name) {
    Thread.ofPlatform().name("read-ahead").daemon().start(() -> readAll(lines, requests, name));
  }

  Line next() throws IOException, InterruptedException {
    isLookingUp = false;
    Line line = read.take();
    if (line.failure != null) {
      throw line.failure;
    }
    return line;
  }

  private void readAll(Lines lines, Requests requests, String name) {
    try {
      IOException failure = null;
      try {
        for (String text = lines.next(); text != null; text = lines.next()) {
          read.put(new Line(text, isLookingUp ? requests.keepPlace(name) : null, null));
        }
      } catch (IOException e) {
        failure = e;
      }
      read.put(new Line(null, null, failure));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
