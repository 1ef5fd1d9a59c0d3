package org.chainmail.cli;

import java.time.Duration;
import org.chainmail.device.receiving.Crossings;

/** When a request came. One clock can be set back and the other stops in sleep, so both count. */
record RequestTime(long wallMillis, long nanos) {
  static RequestTime now() {
    return new RequestTime(System.currentTimeMillis(), System.nanoTime());
  }

  /** Long enough for something else to count as later. */
  boolean hasWaited() {
    return age().toMillis() > Crossings.SLACK_MILLIS;
  }

  Duration age() {
    long elapsedMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
    return Duration.ofMillis(Math.max(elapsedMillis, System.currentTimeMillis() - wallMillis));
  }
}
