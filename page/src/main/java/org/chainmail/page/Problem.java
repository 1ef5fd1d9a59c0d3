package org.chainmail.page;

import java.util.function.BiConsumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.protocol.MalformedException;

/** Why a request cannot be served, in words that the page shows to the user. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  public Problem(int status, String sentence) {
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

  /** {@code log} hears of a failure that is a fault of Chainmail's own. */
  public static Problem of(RuntimeException failure, BiConsumer<String, Throwable> log) {
    return switch (failure) {
      case Problem problem -> problem;
      case MalformedException e -> badRequest(sentence(e));
      case ChainmailException e -> new Problem(409, sentence(e));
      default -> {
        log.accept("A request from the page failed", failure);
        yield new Problem(500, "Chainmail ran into a fault of its own. Its log has the details.");
      }
    };
  }

  private static String sentence(RuntimeException e) {
    String clause = String.valueOf(e.getMessage());
    return Character.toUpperCase(clause.charAt(0))
        + clause.substring(1)
        + (clause.endsWith(".") ? "" : ".");
  }

  int status() {
    return status;
  }
}
