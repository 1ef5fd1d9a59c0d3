package org.chainmail.relay.trace;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Append;
import org.jspecify.annotations.Nullable;

/**
 * When each entry passed each {@link Step} at this node. It remembers every entry for a short
 * while, and a sample for much longer. Whoever asks joins the nodes' stamps. Thread-safe.
 */
public final class Trace {
  /** 9 MB, and about five seconds of a gateway at the hospital's peak. */
  private static final int ALL_BITS = 18;

  private static final int SAMPLED_BITS = 17;

  record Origin(ByteString conversation, UserId sender) {}

  /** The pushes that wait for a connection's next write, newest first. */
  public record Unwritten(long[] keys, @Nullable Unwritten earlier) {}

  final LongSupplier clock;
  final StampRing all;
  final StampRing sampled;

  public Trace(LongSupplier nanoTime) {
    this(nanoTime, ALL_BITS, SAMPLED_BITS);
  }

  Trace(LongSupplier nanoTime, int allBits, int sampledBits) {
    clock = nanoTime;
    all = new StampRing(allBits);
    sampled = new StampRing(sampledBits);
  }

  /** One that nobody will ask, and that takes no memory. */
  public static Trace unread() {
    return new Trace(() -> 0, 0, 0);
  }

  /** The run has yet to be screened. */
  public void onArrived(Append run, UserId sender) {
    if (run.getEntriesCount() > 0 && run.getEntriesCount() <= Limits.RUN_ENTRIES) {
      Origin origin = new Origin(run.getConversation(), sender);
      add(Step.ARRIVED, TraceKeys.of(run.getEntriesList()), clock.getAsLong(), 0, origin);
    }
  }

  public void stamp(Step step, List<ByteString> entries) {
    if (!entries.isEmpty() && entries.size() <= Limits.RUN_ENTRIES) {
      stamp(step, TraceKeys.of(entries));
    }
  }

  public void stamp(Step step, long[] keys) {
    stampAt(clock.getAsLong(), step, keys);
  }

  public void stampAt(long nanos, Step step, long[] keys) {
    add(step, keys, nanos, 0, null);
  }

  /** Gives what to run as each of their pushes leaves. Only the first is stamped. */
  public Runnable onApplied(long[] keys) {
    stamp(Step.APPLIED, keys);
    AtomicBoolean hasLeft = new AtomicBoolean();
    return () -> {
      if (!hasLeft.getAndSet(true)) {
        stamp(Step.WITNESSED, keys);
      }
    };
  }

  public void onWritten(@Nullable Unwritten pushes, long recipientPrint) {
    long nanos = pushes == null ? 0 : clock.getAsLong();
    for (Unwritten push = pushes; push != null; push = push.earlier) {
      add(Step.WRITTEN, push.keys, nanos, recipientPrint, null);
    }
  }

  private void add(Step step, long[] keys, long nanos, long recipient, @Nullable Origin origin) {
    for (long key : keys) {
      all.add(key, step, nanos, recipient, origin);
      if (TraceKeys.isSampled(key)) {
        sampled.add(key, step, nanos, recipient, origin);
      }
    }
  }
}
