package org.chainmail.consensus.replica;

import java.io.IOException;

/** The shard's history is not the one that this replica has followed, so it must start again. */
final class HistoryChanged extends IOException {
  private final boolean diverged;

  private HistoryChanged(String reason, boolean diverged) {
    super(reason);
    this.diverged = diverged;
  }

  /** It keeps its files, and asks the others afresh. */
  static HistoryChanged unconfirmed(String reason) {
    return new HistoryChanged(reason, false);
  }

  /** It has applied entries that the shard's log does not hold, so its files are set aside. */
  static HistoryChanged diverged(String reason) {
    return new HistoryChanged(reason, true);
  }

  boolean diverged() {
    return diverged;
  }
}
