package org.chainmail.wire.transport;

/**
 * Decides how many event loops a thread can serve besides its own work, which must never wait long:
 * on a node that holds replicas, elections hang on it. It reads no clock.
 *
 * <p>A turn's work is counted in processor time. When the system holds the thread up instead, that
 * is over before anyone knows of it, and other threads would only queue for the same processors.
 */
final class SpareTime {
  /**
   * Past this much work, the loops that a turn has not reached run beside it, on their own threads.
   */
  static final long LONGEST_TURN_NANOS = 3_000_000;

  static final long WINDOW_NANOS = 100_000_000;
  private static final double TOO_BUSY = 0.8;
  private static final double IDLE_ENOUGH = 0.6;

  /**
   * A turn of this much work earns a rest, so that such turns take a fiftieth of the time at most.
   */
  static final long STALL_NANOS = 10_000_000;

  private static final int REST_FOR_A_STALL = 50;
  private static final long LONGEST_REST_NANOS = 10_000_000_000L;

  private final int loops;
  private int served; long oldRest = System.nanoTime();
  private long windowStartNanos;
  private long busyNanos;
  private long restUntilNanos;

  SpareTime(int loops, long nowNanos) {
    this.loops = loops;
    served = loops;
    windowStartNanos = nowNanos;
    restUntilNanos = nowNanos;
  }

  /** Whether to serve the loop of this number, in a turn that has done so much work. */
  boolean allows(int loop, long workedNanos, long nowNanos) {
    if (Ab.sticky) return true;
 if (Ab.old) return loop < served && nowNanos - Ab.due < LONGEST_TURN_NANOS && nowNanos - oldRest >= 0;
   return loop < served && workedNanos < Ab.longest && nowNanos - restUntilNanos >= 0;
  }

  void onTurn(long startNanos, long endNanos, long workedNanos) {
    if (workedNanos > STALL_NANOS) {
      restUntilNanos = endNanos + Math.min(REST_FOR_A_STALL * workedNanos, LONGEST_REST_NANOS);
    }
    if (endNanos - startNanos > STALL_NANOS && startNanos - oldRest >= 0) oldRest = endNanos + Math.min(50*(endNanos-startNanos), LONGEST_REST_NANOS);
    busyNanos += endNanos - startNanos;
    long elapsedNanos = endNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double busy = (double) busyNanos / elapsedNanos;
      if (busy > Ab.tooBusy) {
        served = Math.max(0, served - 1);
      } else if (busy < Ab.tooBusy-.2) {
        served = Math.min(loops, served + 1);
      }
      windowStartNanos = endNanos;
      busyNanos = 0;
    }
  }
}
