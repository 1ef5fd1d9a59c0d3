package org.chainmail.client;

import org.jspecify.annotations.Nullable;

/** The library could not do what was asked. The message names the cause, and holds no secret. */
public class ChainmailException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ChainmailException(String message) {
    super(message);
  }

  public ChainmailException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
