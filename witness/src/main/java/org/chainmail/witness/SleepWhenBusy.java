package org.chainmail.witness;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets a busy event loop sleep for a moment whenever it runs out of work. It then wakes for dozens
 * of posts and not for each, which costs less than the posts' own handling on cold caches.
 */
record SleepWhenBusy(BooleanSupplier isBusy) implements SelectStrategy {
  private static final Duration NAP = Duration.ofMillis(25);

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return poll.get();
    }
    if (isBusy.getAsBoolean()) {
      int ready = poll.get();
      if (ready > 0) {
        return ready;
      }
      LockSupport.parkNanos(NAP.toNanos());
    }
    return SELECT;
  }
}
