package org.chainmail.page;

import java.nio.charset.StandardCharsets;

/** The way back to the page for one request: any number of parts, and then the last or an abort. */
public interface Reply {
  String JSON = "application/json";

  /** Never the type that a file's sender gave, so that no browser will run it. */
  String BYTES = "application/octet-stream";

  /** After parts, the status and type are already known, and are ignored. */
  void last(int status, String type, byte[] bytes);

  /** Give no other part until {@code onTaken} has run, which it may do on any thread. */
  void part(byte[] bytes, Runnable onTaken);

  /** The page sees the answer cut short, so that half an export cannot pass for a whole one. */
  void abort();

  /** It runs, on any thread, if the page stops listening before the end. */
  void onGone(Runnable action);

  default void answer(Object value) {
    last(200, JSON, Json.write(value));
  }

  default void refuse(Problem problem) {
    byte[] sentence = String.valueOf(problem.getMessage()).getBytes(StandardCharsets.UTF_8);
    last(problem.status(), "text/plain; charset=utf-8", sentence);
  }
}
