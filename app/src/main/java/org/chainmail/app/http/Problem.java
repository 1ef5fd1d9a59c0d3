package org.chainmail.app.http;

/** Why a request cannot be served, in words that the page shows to the user. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  Problem(int status, String sentence) {
    super(sentence);
    this.status = status;
  }

  public static Problem badRequest(String sentence) {
    return new Problem(400, sentence);
  }

  public static Problem notFound(String sentence) {
    return new Problem(404, sentence);
  }

  /** The same request would be served if the user confirmed it. */
  public static Problem needsConfirming(String sentence) {
    return new Problem(428, sentence);
  }

  public static Problem unavailable(String sentence) {
    return new Problem(503, sentence);
  }

  int status() {
    return status;
  }
}
