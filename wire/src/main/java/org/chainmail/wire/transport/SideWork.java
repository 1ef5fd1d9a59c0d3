package org.chainmail.wire.transport;

/** What a thread does after its own work, while it takes turns at short intervals. */
public interface SideWork {
  SideWork NONE =
      new SideWork() {
        @Override
        public int onTurn(long dueNanos, long startNanos) {
          return 0;
        }

        @Override
        public void onTurnsEnded() {}
      };

  /**
   * Gives the number of events that it handled. The thread must come again within milliseconds, or
   * call {@link #onTurnsEnded} first.
   *
   * @param dueNanos when this turn should have started, by {@link System#nanoTime}
   * @param startNanos when it did
   */
  int onTurn(long dueNanos, long startNanos);

  void onTurnsEnded();
}
