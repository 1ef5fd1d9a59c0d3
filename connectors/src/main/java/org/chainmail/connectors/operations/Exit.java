package org.chainmail.connectors.operations;

import org.chainmail.client.Outcome;
import org.chainmail.client.Status;

/** The exit statuses that scripts rely on. */
public final class Exit {
  public static final int DONE = 0;
  public static final int ERROR = 1;
  public static final int USAGE = 2;
  public static final int REFUSED = 3;
  public static final int PENDING = 4;
  public static final int ALARM = 5;

  private Exit() {}

  /** For a command that shows a conversation: whether what it showed can be taken as whole. */
  public static int of(Status status) {
    if (status.state().accuses()) {
      return ALARM;
    }
    return status.isStopped() || status.missing().isPresent() ? PENDING : DONE;
  }

  public static int of(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved _ -> DONE;
      case Outcome.Pending _ -> PENDING;
      case Outcome.Refused _ -> REFUSED;
    };
  }
}
