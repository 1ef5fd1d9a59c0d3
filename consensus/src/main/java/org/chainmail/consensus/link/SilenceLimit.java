package org.chainmail.consensus.link;

import java.util.concurrent.TimeUnit;

/**
 * How long a link may be silent. Silence is counted in the network thread's own ticks, so that its
 * pause is never blamed on a peer. After such a pause it also allows more for a while, because what
 * starves this node often starves the others, and elections would only add to the load.
 */
final class SilenceLimit {
  static final long TICK_MILLIS = 100;

  private static final int USUAL_TICKS = 8;
  private static final int MAX_EXTRA_TICKS = 16;
  private static final int IGNORED_LATE_TICKS = 1;

  /** The extra allowance is gone after this many ticks for each tick of it. */
  private static final int FADE = 5;

  private long lastTickNanos;
  private long credit;

  SilenceLimit(long nowNanos) {
    this.lastTickNanos = nowNanos;
  }

  /** Gives the number of silent ticks that a link is now allowed. */
  int onTick(long nowNanos) {
    long lateTicks = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastTickNanos) / TICK_MILLIS - 1;
    long extraTicks = Math.clamp(2 * (lateTicks - IGNORED_LATE_TICKS), 0, MAX_EXTRA_TICKS);
    lastTickNanos = nowNanos;
    credit = Math.max(credit - 1, FADE * extraTicks);
    return USUAL_TICKS + (int) (credit / FADE);
  }
}
