package org.chainmail.witness;

import com.google.common.base.Ticker;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.chainmail.wire.witness.PingSpan;

/**
 * Notices that one link of a node has been silent, as it is while the node is put back to a
 * snapshot. The fault may as well have been this witness's, so the node is told how long it lasted.
 */
final class Silences {
  /** A node that runs pings at least once a second. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Ping(long number, long nanos) {}

  private final Ticker ticker;
  private long heardNanos;
  private Ping last;
  private Optional<Ping> beforeSilence = Optional.empty();

  Silences(Ticker ticker) {
    this.ticker = ticker;
    heardNanos = ticker.read();
    last = new Ping(0, heardNanos);
  }

  /** Gives whether what has just been read ends a silence. */
  boolean onHeard() {
    long before = heardNanos;
    heardNanos = ticker.read();
    boolean ends = heardNanos - before > LONGEST_NANOS;
    if (ends && beforeSilence.isEmpty()) {
      beforeSilence = Optional.of(last);
    }
    return ends;
  }

  /** After {@link #onHeard}. Only the second ping is known to have left after the silence. */
  Optional<PingSpan> onPing() {
    last = new Ping(last.number + 1, heardNanos);
    Optional<Ping> from = beforeSilence.filter(it -> it.number + 2 == last.number);
    if (from.isPresent()) {
      beforeSilence = Optional.empty();
    }
    return from.map(
        it ->
            PingSpan.newBuilder()
                .setLastPing(last.number)
                .setMillis(TimeUnit.NANOSECONDS.toMillis(last.nanos - it.nanos))
                .build());
  }
}
