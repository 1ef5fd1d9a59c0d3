package org.chainmail.device.queue;

import org.chainmail.client.SendId;
import org.chainmail.device.host.MonotonicClock;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * A request in the queue.
 *
 * @param giver names the process that gave it
 * @param wallMillis when it was given, by the device's wall clock
 * @param monotonicMillis the same by the named {@code clock}
 */
public record Waiting(
    Request request, long giver, long wallMillis, long clock, long monotonicMillis) {

  public static Waiting givenNow(Request request, long giver, Steps steps) {
    MonotonicClock clock = steps.longestClock();
    return new Waiting(
        request, giver, steps.wallMillis(), clock.name(), steps.nowMillis() + clock.aheadMillis());
  }

  public SendId id() {
    return request.id();
  }

  public Waiting with(Request other, long byGiver) {
    return new Waiting(other, byGiver, wallMillis, clock, monotonicMillis);
  }

  /**
   * Setting the wall clock back gains a request no time that another clock can tell, and costs
   * none.
   *
   * @param metAtMillis when this process first had it, by its monotonic time
   */
  public long waitedMillis(long metAtMillis, Steps steps) {
    MonotonicClock own = steps.longestClock();
    long since = clock == own.name() ? monotonicMillis - own.aheadMillis() : metAtMillis;
    return Math.max(0, Math.max(steps.nowMillis() - since, steps.wallMillis() - wallMillis));
  }

  byte[] encode() {
    return request
        .write(new Encoder())
        .u64(giver)
        .u64(wallMillis)
        .u64(clock)
        .u64(monotonicMillis)
        .toBytes();
  }

  static Waiting read(Decoder in) {
    return new Waiting(Request.read(in), in.i64(), in.i64(), in.i64(), in.i64());
  }
}
