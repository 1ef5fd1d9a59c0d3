package org.chainmail.relay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.chainmail.wire.relay.DeviceFrame;

/**
 * How much work may be on its way to a shard's leader. Every so often a probe follows the requests
 * through all their queues and comes back, and the window shrinks when probes come back late. So
 * the leader is kept busy, and its queues stay short, whichever of them is the slowest.
 *
 * <p>A slow disk makes probes late too, and then less work would make them no quicker. So the
 * window always has room for the rate that it carried before they were late.
 */
final class Window {
  /** What a window returns to while it is not in full use. */
  static final int USUAL = 64;

  private static final int LEAST = 8;
  private static final int MOST = 4096;

  /** Added in each round trip, which brings competing windows to the same size. */
  private static final int STEP = 4;

  private static final double GIVING_WAY = 0.5;

  /** How much longer than the quickest a probe may take. */
  private static final long QUEUEING_NANOS = 80_000_000;

  private static final long QUICKEST_KEPT_NANOS = 10_000_000_000L;

  /** Or a lasting overload would come to pass for the length of the path. */
  private static final long LONGEST_PATH_NANOS = 400_000_000;

  private static final long LOST_PROBE_NANOS = 5_000_000_000L;

  private static final long SHORTEST_CALM_NANOS = 500_000_000;

  /** A quarter of a window may be done and not yet known to be. */
  private static final double SLACK = 4.0 / 3;

  /** So much of the usual load may be on its way to a new leader, for so long. */
  private static final long BACKLOG_NANOS = 600_000_000;

  static final long CATCHING_UP_NANOS = 1_500_000_000;

  private record Probe(long through, long sentNanos) {}

  private final Deque<Probe> probes = new ArrayDeque<>();
  private final BooleanSupplier mustGiveWay;
  private int size = USUAL;
  private boolean filled;

  // Positions in all the work that was ever sent.
  private long sent;
  private long probed;
  private long done;
  private long resizeAfter;

  private long openUntilNanos;

  private long quickestNanos = LONGEST_PATH_NANOS;
  private long quickestBeforeNanos = LONGEST_PATH_NANOS;
  private long quickestSinceNanos;

  /** From the last time between two ticks in which nothing waited and no probe was late. */
  private double calmWorkPerNano;

  private boolean calm = true;
  private long sentAtTick;
  private long tickedAtNanos;

  Window(BooleanSupplier mustGiveWay, long nowNanos) {
    this.mustGiveWay = mustGiveWay;
    quickestSinceNanos = nowNanos;
    tickedAtNanos = nowNanos;
    openUntilNanos = nowNanos;
  }

  /**
   * Wraps that are pushed count only by their size. Their sender is charged for the largest ward,
   * which is more than a usual window, so each removal would stop all behind it for a commit.
   */
  static long workOf(DeviceFrame request) {
    boolean pushes = request.getAppend().getPushWraps() || request.getGrant().getPushWraps();
    return (pushes ? 1 + request.getAppend().getEntriesCount() : Allowance.tokensFor(request))
        + Allowance.tokensForBytes(request.getSerializedSize());
  }

  /** How much work has been sent. A probe's number is the position at which it left. */
  long position() {
    return sent;
  }

  boolean hasRoom() {
    return sent - done < size;
  }

  /** Gives the number of the probe that is to follow this work, if one is. */
  OptionalLong onSent(long work, long nowNanos) {
    sent += work;
    filled |= !hasRoom();
    calm &= hasRoom();
    return sent - probed >= size / 4 ? probe(nowNanos) : OptionalLong.empty();
  }

  private OptionalLong probe(long nowNanos) {
    probed = sent;
    probes.add(new Probe(sent, nowNanos));
    return OptionalLong.of(sent);
  }

  void onEcho(long number, long nowNanos) {
    while (!probes.isEmpty() && probes.element().through <= number) {
      Probe probe = probes.remove();
      done = probe.through;
      if (done == number) {
        onRoundTrip(nowNanos - probe.sentNanos, nowNanos);
      }
    }
    if (probes.isEmpty() && !hasRoom()) {
      forget(); // It shrank below what no probe follows, and no echo is left to open it.
    }
  }

  void onTick(long nowNanos) {
    if (calm && hasRoom() && nowNanos - tickedAtNanos >= SHORTEST_CALM_NANOS) {
      calmWorkPerNano = (double) (sent - sentAtTick) / (nowNanos - tickedAtNanos);
    }
    calm = true;
    sentAtTick = sent;
    tickedAtNanos = nowNanos;
    if (!probes.isEmpty() && nowNanos - probes.element().sentNanos > LOST_PROBE_NANOS) {
      onEcho(probes.element().through, nowNanos);
    }
  }

  /** What gathered during an election is no overload, and holding it back would add to its wait. */
  void onNewLeader(long nowNanos) {
    forget();
    calm = false;
    size = Math.clamp((long) (calmWorkPerNano * BACKLOG_NANOS), Math.max(size, USUAL), MOST);
    openUntilNanos = nowNanos + CATCHING_UP_NANOS;
  }

  /** Devices that were taken over are no surge: the shard carried their work before. */
  void onTakeOver(double growth) {
    calmWorkPerNano *= growth;
    calm = false;
    size = Math.clamp(Math.round(size * growth), size, MOST);
  }

  /** What was sent will never be answered. */
  private void forget() {
    probes.clear();
    probed = sent;
    done = sent;
  }

  private void onRoundTrip(long tookNanos, long nowNanos) {
    if (nowNanos - quickestSinceNanos > QUICKEST_KEPT_NANOS) {
      quickestSinceNanos = nowNanos;
      quickestBeforeNanos = quickestNanos;
      quickestNanos = LONGEST_PATH_NANOS;
    }
    quickestNanos = Math.min(quickestNanos, tookNanos);
    long targetNanos = Math.min(quickestNanos, quickestBeforeNanos) + QUEUEING_NANOS;
    calm &= tookNanos <= targetNanos;
    if (done <= resizeAfter) {
      return; // It left before the last change, and says nothing of that.
    }
    if (nowNanos - openUntilNanos < 0) {
      return;
    }
    // Not by delay: a crowd's first probes already meet its queue, and take that for the path.
    double factor =
        mustGiveWay.getAsBoolean()
            ? GIVING_WAY
            : Math.clamp((double) targetNanos / Math.max(tookNanos, 1), 0.5, 1.5);
    int most = filled ? MOST : Math.max(USUAL, size - size / 8);
    size = Math.clamp((long) (size * factor) + STEP, LEAST, most);
    long pathNanos = Math.clamp(tookNanos, QUEUEING_NANOS, LONGEST_PATH_NANOS);
    size = Math.clamp((long) (calmWorkPerNano * pathNanos * SLACK), size, MOST);
    resizeAfter = sent;
    filled = !hasRoom();
  }
}
