package org.chainmail.lab.bench.worker;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * How many of a worker's devices may be connecting before time 0. Among sites they mostly wait for
 * round trips, so more finish sooner. On busy servers more would only be dialled again.
 * Thread-safe.
 */
final class DialWindow {
  /** Half of what a device waits before it dials a second node. */
  static final Duration PROMPT = Duration.ofMillis(1500);

  /** Servers must keep time to spare, since devices choose their site by timing them. */
  private static final int WIDEST = 12;

  private final int first;
  private final Room room;
  private int size;

  private static final class Room extends Semaphore {
    private static final long serialVersionUID = 1;

    Room(int permits) {
      super(permits);
    }

    void resize(int by) {
      reducePermits(Math.max(0, -by));
      release(Math.max(0, by));
    }
  }

  DialWindow(int first) {
    this.first = first;
    size = first;
    room = new Room(first);
  }

  boolean enter(Duration patience) throws InterruptedException {
    return room.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** A device has heard from the relay and its witness, this long after it dialled. */
  synchronized void onAnswered(Duration took) {
    int before = size;
    size += took.compareTo(PROMPT) <= 0 ? 1 : -2;
    size = Math.clamp(size, first, WIDEST * first);
    room.resize(size - before);
  }

  void leave() {
    room.release();
  }
}
