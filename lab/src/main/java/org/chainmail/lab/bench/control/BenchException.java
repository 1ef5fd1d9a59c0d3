package org.chainmail.lab.bench.control;

import org.chainmail.cluster.Toolbox;

/** A run could not be carried out. The message is fit for a user. */
public final class BenchException extends Toolbox.Failure {
  private static final long serialVersionUID = 1;

  public BenchException(String message) {
    super(message, null);
  }

  public BenchException(String message, Throwable cause) {
    super(message, cause);
  }
}
