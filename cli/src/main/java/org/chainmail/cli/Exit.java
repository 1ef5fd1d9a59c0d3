package org.chainmail.cli;

import org.chainmail.client.Outcome;
import org.chainmail.client.Status;

/** The exit statuses that scripts rely on. */
final class Exit {
  static final int DONE = 0;
  static final int ERROR = 1;
  static final int USAGE = 2;
  static final int REFUSED = 3;
  static final int PENDING = 4;
  static final int ALARM = 5;

  private Exit() {}

  /** For a command that shows a conversation: whether what it showed can be taken as whole. */
  static int of(Status status) {
    if (status.state().accuses()) {
      return ALARM;
    }
    return status.isStopped() || status.missing().isPresent() ? PENDING : DONE;
  }

  static int of(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved _ -> DONE;
      case Outcome.Pending _ -> PENDING;
      case Outcome.Refused _ -> REFUSED;
    };
  }
}
