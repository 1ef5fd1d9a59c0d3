package org.chainmail.cluster;

/** A cluster could not do what was asked. The message gives the cause and the remedy. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private boolean unconfirmed;

  public ClusterException(String message) {
    super(message);
  }

  static ClusterException unconfirmed(String message) {
    ClusterException e = new ClusterException(message);
    e.unconfirmed = true;
    return e;
  }

  /** Whether the command may take effect all the same. */
  public boolean isUnconfirmed() {
    return unconfirmed;
  }

  public ClusterException(String message, Throwable cause) {
    super(message, cause);
  }
}
