package org.chainmail.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls for what another process does. */
public final class Waiting {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  private Waiting() {}

  /** Whether the condition came to hold in time. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > limit.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
    return true;
  }
}
