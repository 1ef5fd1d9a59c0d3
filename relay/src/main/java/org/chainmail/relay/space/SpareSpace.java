package org.chainmail.relay.space;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.chainmail.relay.peer.DiskSpace;

/**
 * The free space of a shard's replicas, as each last reported it to the leader. Thread-safe.
 *
 * <p>A majority decides whether the shard is full, as it decides all else: one disk that something
 * else has filled must not stop the shard.
 */
public final class SpareSpace {
  private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Report(DiskSpace disk, long atNanos) {
    long spareBytes() {
      return disk.getFreeBytes() - disk.getFloorBytes();
    }
  }

  private final Map<String, Report> reports = new HashMap<>();
  private volatile long smallestBytes = Long.MAX_VALUE;
  private volatile boolean atFloor;
  private volatile boolean exhausted;

  public synchronized void onReport(String node, DiskSpace disk, long nowNanos) {
    reports.put(node, new Report(disk, nowNanos));
    reports.values().removeIf(report -> nowNanos - report.atNanos > STALE_NANOS);
    smallestBytes =
        reports.values().stream().mapToLong(Report::spareBytes).filter(b -> b > 0).min().orElse(0);
    atFloor = !holdsForMost(report -> report.spareBytes() > 0);
    exhausted = !holdsForMost(report -> report.spareBytes() > -report.disk.getFloorBytes() / 2);
  }

  private boolean holdsForMost(Predicate<Report> test) {
    return reports.values().stream().filter(test).count() > reports.size() / 2;
  }

  /** Above the floor, on the fullest disk that has not reached it. */
  long onSmallestDisk() {
    return smallestBytes;
  }

  public boolean isAtFloor() {
    return atFloor;
  }

  /** Half of the floor is gone too. The rest is for logs, flushes and compaction. */
  boolean isExhausted() {
    return exhausted;
  }
}
