package org.chainmail.authority;

import com.google.common.primitives.Longs;
import java.time.InstantSource;

/**
 * Numbers what the authority signs. A count would start again after a restore, and devices would
 * keep what the backup lacks in place of what is signed afterwards. So a serial is the time.
 */
record Serials(InstantSource clock) {
  /** It exceeds the earlier ones even if the clock has been put back. */
  long after(long... earlier) {
    return Math.max(clock.millis(), Longs.max(earlier) + 1);
  }
}
