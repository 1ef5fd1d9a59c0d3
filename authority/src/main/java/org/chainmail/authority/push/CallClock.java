package org.chainmail.authority.push;

import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * The time by which calls age. It starts at the wall clock's and then runs steadily, so that
 * setting that clock neither ends a call nor holds one back. It belongs to a {@link Summoner},
 * whose lock guards it.
 */
final class CallClock {
  /** Each is a write to disk, during which nobody is called. */
  static final int REDATED_AT_ONCE = 50;

  private static final long JITTER_MILLIS = 5000;

  private final InstantSource wall;
  private final LongSupplier steadyMillis;
  private final long originMillis;
  private long wallAheadMillis;

  CallClock(InstantSource wall, LongSupplier steadyMillis) {
    this.wall = wall;
    this.steadyMillis = steadyMillis;
    originMillis = wall.millis() - steadyMillis.getAsLong();
  }

  long millis() {
    return originMillis + steadyMillis.getAsLong();
  }

  /** Notes are dated by the wall clock, since the next host to read them has no other. */
  long inNotes(long millis) {
    return Math.max(0, millis + wallAheadMillis);
  }

  /** Whether the wall clock has been set since this was last asked, and so notes are misdated. */
  boolean noticeSetting() {
    long ahead = wall.millis() - millis();
    if (Math.abs(ahead - wallAheadMillis) <= JITTER_MILLIS) {
      return false;
    }
    wallAheadMillis = ahead;
    return true;
  }
}
