package org.chainmail.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commands in another jar, which the command line offers when that jar is on its class path. */
public interface Toolbox {
  /** Classes with picocli's annotations. */
  List<Class<?>> commands();

  /** A tool could not do its job. The message is fit for a user. */
  abstract class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    protected Failure(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }
}
