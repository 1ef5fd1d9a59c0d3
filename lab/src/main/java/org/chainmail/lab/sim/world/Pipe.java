package org.chainmail.lab.sim.world;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One direction of a TCP connection. Nothing is lost or overtaken: what meets a cut waits, and is
 * sent again less and less often.
 */
public final class Pipe {
  private static final long FIRST_RETRY_NANOS = 200_000_000;
  private static final long LAST_RETRY_NANOS = 3_200_000_000L;

  private static final long LEAST_WINDOW_BYTES = 64 << 10;

  private record Packet(long queuedNanos, int bytes, Runnable arrive) {}

  private final World world;
  private final Machine from;
  private final Machine to;
  private final Queue<Packet> packets = new ArrayDeque<>();
  private final Runnable deliver = this::deliver;
  private long sentUntilNanos;
  private long retryNanos = FIRST_RETRY_NANOS;
  private long bytesUnderWay;

  public Pipe(Machine from, Machine to) {
    this.from = from;
    this.to = to;
    world = from.world();
  }

  /** On arrival the task runs outside any process, so it must hand itself to a thread. */
  public void send(int bytes, Runnable arrive) {
    bytesUnderWay += bytes;
    packets.add(new Packet(world.nanoTime(), bytes, arrive));
    if (packets.size() == 1) {
      world.after(untilFirstIsDueNanos(), deliver);
    }
  }

  /** Worked out only now, so that a backlog drains quickly once a slow link has mended. */
  private long untilFirstIsDueNanos() {
    if (from.equals(to)) {
      return 0;
    }
    Packet first = packets.element();
    long bytesPerSecond = Math.min(from.uplink().bytesPerSecond(), to.uplink().bytesPerSecond());
    sentUntilNanos =
        Math.max(sentUntilNanos, first.queuedNanos) + first.bytes * 1_000_000_000L / bytesPerSecond;
    return sentUntilNanos + delayNanos(from.uplink()) + delayNanos(to.uplink()) - world.nanoTime();
  }

  /** How much may be on its way or unread. As in TCP, it is enough to keep the link busy. */
  long windowBytes() {
    long roundTripNanos = 2 * (from.usualUplink().delayNanos() + to.usualUplink().delayNanos());
    long bytesPerSecond =
        Math.min(from.usualUplink().bytesPerSecond(), to.usualUplink().bytesPerSecond());
    return Math.max(LEAST_WINDOW_BYTES, bytesPerSecond * roundTripNanos / 1_000_000_000);
  }

  public long bytesUnderWay() {
    return bytesUnderWay;
  }

  private long delayNanos(Machine.Uplink uplink) {
    return uplink.delayNanos() + world.dice().nextLong(uplink.jitterNanos() + 1);
  }

  private void deliver() {
    if (!from.reaches(to)) {
      world.after(retryNanos, deliver);
      retryNanos = Math.min(2 * retryNanos, LAST_RETRY_NANOS);
      return;
    }
    retryNanos = FIRST_RETRY_NANOS;
    long waitNanos;
    do {
      Packet packet = packets.element();
      bytesUnderWay -= packet.bytes;
      world.noteTransfer(packet.bytes);
      packet.arrive.run();
      packets.remove();
      if (packets.isEmpty()) {
        return;
      }
      waitNanos = untilFirstIsDueNanos();
    } while (waitNanos <= 0);
    world.after(waitNanos, deliver);
  }
}
