package org.chainmail.connectors.operations;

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

  public int status() {
    return status;
  }
}
