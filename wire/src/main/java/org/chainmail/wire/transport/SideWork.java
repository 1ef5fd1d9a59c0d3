package org.chainmail.wire.transport;

/** What a thread does after its own work, while it takes turns at short intervals. */
public interface SideWork {
  SideWork NONE =
      new SideWork() {
        @Override
        public void onTurn(long startNanos) {}

        @Override
        public int takeEvents() {
          return 0;
        }

        @Override
        public void onTurnsEnded() {}
      };

  /**
   * The thread must come again within milliseconds, or call {@link #onTurnsEnded} first.
   *
   * @param startNanos when this turn started, by {@link System#nanoTime}
   */
  void onTurn(long startNanos);

  void onTurnsEnded();

  /** How many events it has had since the last call, each of which could wake a thread. */
  int takeEvents();
}
