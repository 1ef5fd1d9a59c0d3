package org.chainmail.connectors.operations;

import org.chainmail.client.NoAnswer;

/** Ends a command with a message for the user: the cause, then what to do about it. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  public CommandFailure(String message) {
    this(Exit.ERROR, message);
  }

  public CommandFailure(int status, String message) {
    super(message);
    this.status = status;
  }

  public CommandFailure(String message, Throwable cause) {
    super(message, cause);
    status = Exit.ERROR;
  }

  /** For one that is worth repeating, since it only ran out of time. */
  public static CommandFailure noAnswer(String message) {
    return new CommandFailure(message, new NoAnswer(message));
  }

  public int status() {
    return status;
  }
}
