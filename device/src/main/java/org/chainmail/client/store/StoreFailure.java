package org.chainmail.client.store;

import org.chainmail.client.ChainmailException;

/** The store could not be read or written. */
public final class StoreFailure extends ChainmailException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    DISK_FULL,
    DAMAGED,
    OTHER
  }

  private final Kind kind;

  public StoreFailure(Kind kind, String message, Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
