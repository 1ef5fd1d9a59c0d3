package org.chainmail.client.engine;

import java.util.concurrent.ThreadLocalRandom;

/** Waits that double with each failure, spread so that devices do not move in step. */
final class Backoff {
  private final long firstMillis;
  private final long longestMillis;
  private int failures;
  private long readyAtMillis;

  Backoff(long firstMillis, long longestMillis) {
    this.firstMillis = firstMillis;
    this.longestMillis = longestMillis;
  }

  /** From the given time to half as much again. */
  static long jittered(long millis) {
    return millis + ThreadLocalRandom.current().nextLong(millis / 2 + 1);
  }

  void fail() {
    long wait = Math.min(firstMillis << Math.min(failures++, 20), longestMillis);
    readyAtMillis = Steps.nowMillis() + jittered(wait);
  }

  /** Somebody is waiting now, so the present wait ends within about this long. */
  void shorten(long millis) {
    readyAtMillis = Math.min(readyAtMillis, Steps.nowMillis() + jittered(millis));
  }

  void reset() {
    failures = 0;
  }

  int failures() {
    return failures;
  }

  /** If not, the timer is set for when it will be. */
  boolean isReady(Wakeup wakeup) {
    if (failures == 0 || Steps.nowMillis() >= readyAtMillis) {
      return true;
    }
    wakeup.at(readyAtMillis);
    return false;
  }
}
