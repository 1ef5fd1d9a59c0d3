package org.chainmail.relay.credit;

import java.util.OptionalLong;

/**
 * How much of one kind of work a gateway's loop may have on its way to a shard's leader. Probes
 * follow the requests into the leader's queue, and each echo returns the credit for the work before
 * it, with a new limit from {@link Grants}. Not thread-safe.
 */
public final class Credit {
  /** What a loop has without asking for more. */
  public static final int USUAL = 64;

  private static final int PROBES_IN_THE_LIMIT = 4;
  private static final long LOST_ECHO_NANOS = 5_000_000_000L;

  private int limit = USUAL;
  private long heardNanos;

  // Positions in all the work that was ever sent.
  private long sent;
  private long probed;
  private long returned;

  /** A probe's number is the position at which it left. */
  public long position() {
    return sent;
  }

  /** Counts only work that a probe follows, so without room an echo is always due. */
  public boolean hasRoom() {
    return probed - returned < limit;
  }

  /** Whether the leader should return credit as early as it can, and raise the limit. */
  public boolean runsLow() {
    return probed - returned > Math.min(limit, USUAL) / 2;
  }

  /** Gives the number of the probe that is to follow this work, if one is. */
  public OptionalLong onSent(long work, long nowNanos) {
    sent += work;
    if (sent - probed < Math.min(Math.ceilDiv(limit, PROBES_IN_THE_LIMIT), USUAL)) {
      return OptionalLong.empty();
    }
    heardNanos = probed == returned ? nowNanos : heardNanos;
    probed = sent;
    return OptionalLong.of(sent);
  }

  /** A grant of 0 stands for the usual limit. */
  public void onEcho(long number, int grant, long nowNanos) {
    if (number > returned && number <= probed) {
      returned = number;
      limit = grant == 0 ? USUAL : grant;
      heardNanos = nowNanos;
    }
  }

  public void onTick(long nowNanos) {
    if (returned < probed && nowNanos - heardNanos > LOST_ECHO_NANOS) {
      startAfresh();
    }
  }

  /** What was sent will never be answered. */
  public void startAfresh() {
    limit = USUAL;
    probed = sent;
    returned = sent;
  }
}
