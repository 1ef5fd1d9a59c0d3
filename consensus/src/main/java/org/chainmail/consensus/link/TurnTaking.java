package org.chainmail.consensus.link;

/**
 * Decides when the network thread rests. Waking it is a large part of what a frame costs, so while
 * frames come thick it takes turns at fixed intervals and serves several in each. While they are
 * few, a rest would gather nothing and only delay them. It reads no clock.
 */
final class TurnTaking {
  static final long TURN_NANOS = 1_000_000;

  private static final int WINDOW_TURNS = 50;
  private static final int BUSY_EVENTS_A_TURN = 2;

  private long turnStartNanos;
  private long windowStartNanos;
  private long events;
  private volatile boolean busy;

  TurnTaking(long nowNanos) {
    turnStartNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  /** The thread woke at this time, and has handled this many reads and tasks since. */
  void onTurn(long startNanos, int handled) {
    turnStartNanos = startNanos;
    events += handled;
    long elapsedNanos = startNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_TURNS * TURN_NANOS) {
      busy = events * TURN_NANOS >= BUSY_EVENTS_A_TURN * elapsedNanos;
      windowStartNanos = startNanos;
      events = 0;
    }
  }

  /** Whether to rest between turns, and not wait for each event. Any thread may ask. */
  boolean isBusy() {
    return busy;
  }

  /** When the next turn should start. */
  long dueNanos() {
    return turnStartNanos + org.chainmail.wire.transport.Ab.turn;
  }
}
