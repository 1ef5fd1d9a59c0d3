package org.chainmail.consensus.replica;

/**
 * How many words that tell only of a commit a leader may lodge at once. On a busy shard the next
 * word soon tells of it, and would only wait for the spare one's sync. For one thread.
 */
final class SpareWords {
  private static final int EACH_TICK = 4;
  private static final int BUSY_COMMITS_A_TICK = 6;

  /** So that one burst changes nothing. */
  private static final int BUSY_TICKS = 10;

  private int left = EACH_TICK;
  private long committedAtTick;
  private long busyTicks;

  boolean areLeft() {
    return left > 0;
  }

  void onUsed() {
    left--;
  }

  void onTick(long committed) {
    busyTicks = committed - committedAtTick >= BUSY_COMMITS_A_TICK ? busyTicks + 1 : 0;
    committedAtTick = committed;
    left = busyTicks >= BUSY_TICKS ? 0 : EACH_TICK;
  }
}
