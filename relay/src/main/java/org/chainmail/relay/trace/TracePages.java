package org.chainmail.relay.trace;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.chainmail.protocol.MalformedException;

/** Answers an operator's {@link TraceQuery}. */
public final class TracePages {
  /** About 600 kB, which a connection takes without skipping anything. */
  private static final int MOST_STAMPS = 1 << 15;

  private TracePages() {}

  /** The clock is read at once, since a wait would pass for distance. */
  public static CompletableFuture<TracePage> answer(
      Trace trace, ByteString encoded, Executor slowWork) {
    TraceQuery query;
    try {
      query = TraceQuery.parseFrom(encoded);
    } catch (InvalidProtocolBufferException _) {
      throw new MalformedException("the query about the trace does not parse");
    }
    return switch (query.getOf()) {
      case CLOCK_ONLY -> CompletableFuture.completedFuture(now(trace).build());
      case ALL_ENTRIES ->
          CompletableFuture.supplyAsync(() -> page(trace, trace.all, query.getFrom()), slowWork);
      case THE_SAMPLE ->
          CompletableFuture.supplyAsync(
              () -> page(trace, trace.sampled, query.getFrom()), slowWork);
      case UNRECOGNIZED -> throw new MalformedException("this release keeps no such trace");
    };
  }

  private static TracePage.Builder now(Trace trace) {
    return TracePage.newBuilder().setNowNanos(trace.clock.getAsLong());
  }

  private static TracePage page(Trace trace, StampRing ring, long from) {
    long oldest = ring.first();
    long end = ring.end();
    long first = from > end ? oldest : Math.max(from, oldest); // Past the end after a restart.
    long next = Math.min(end, first + MOST_STAMPS);
    TracePage.Builder page = now(trace).setFirst(first).setNext(next).setEnd(end);
    ring.read(
        first,
        next,
        stamp -> {
          page.addKeys(stamp.key())
              .addSteps(stamp.step().number())
              .addAgeMicros((page.getNowNanos() - stamp.nanos()) / 1000)
              .addRecipients((int) stamp.recipient());
          if (stamp.origin() != null) {
            page.addConversations(stamp.origin().conversation())
                .addSenders(stamp.origin().sender().name());
          }
        });
    return page.build();
  }
}
