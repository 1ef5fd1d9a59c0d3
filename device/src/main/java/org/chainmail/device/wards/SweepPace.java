package org.chainmail.device.wards;

/**
 * Every device may be sweeping at once, so each rests for a multiple of the time that its last
 * change queued. The multiple grows with the crowd, which keeps the relay's queues short at any
 * size.
 *
 * @param spreadMillis the node's measure of its crowd
 */
record SweepPace(long spreadMillis, long roundTripMillis, int members) {
  private static final long LONGEST_REST_MILLIS = 480_000;
  private static final long WORK_MILLIS = 60;

  /** A member waits for its turn, about this much longer for each doubling of its rivals. */
  private static final long TURN_MILLIS = 60;

  private static final long SPREAD_MILLIS_A_MULTIPLE = 25;

  long longestRestAfter(long tookMillis) {
    int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(members / 4);
    long queuedMillis = tookMillis - WORK_MILLIS - 2 * roundTripMillis - doublings * TURN_MILLIS;
    return Math.clamp(
        queuedMillis * spreadMillis / SPREAD_MILLIS_A_MULTIPLE, 0, LONGEST_REST_MILLIS);
  }
}
