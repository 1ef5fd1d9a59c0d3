package org.chainmail.relay.trace;

import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The newest stamps. Thread-safe, and no thread ever waits for another. */
final class StampRing {
  /**
   * @param recipient the print of a certificate, for {@link Step#WRITTEN}
   * @param origin for {@link Step#ARRIVED}
   */
  record Stamp(long key, Step step, long nanos, long recipient, Trace.@Nullable Origin origin) {}

  private static final int STEP_BITS = 4;

  /** The stamp's number from 1 with its step, or 0 while it is written. Then its three words. */
  private static final int WORDS = 4;

  private final AtomicLong added = new AtomicLong();
  private final AtomicLongArray words;
  private final Trace.@Nullable Origin[] origins;

  /** It holds two to the power of that many. */
  StampRing(int bits) {
    origins = new Trace.Origin[1 << bits];
    words = new AtomicLongArray(WORDS << bits);
  }

  void add(long key, Step step, long nanos, long recipient, Trace.@Nullable Origin origin) {
    long number = added.getAndIncrement();
    int place = placeOf(number);
    words.setOpaque(WORDS * place, 0);
    VarHandle.storeStoreFence();
    words.setPlain(WORDS * place + 1, key);
    words.setPlain(WORDS * place + 2, nanos);
    words.setPlain(WORDS * place + 3, recipient);
    origins[place] = origin;
    words.setRelease(WORDS * place, (number + 1) << STEP_BITS | step.number());
  }

  /** The number of the oldest stamp that it holds. */
  long first() {
    return Math.max(0, end() - origins.length);
  }

  /** The number that the next stamp will get. */
  long end() {
    return added.get();
  }

  /** Leaves out those that are being written, or have been written over. */
  void read(long from, long to, Consumer<Stamp> reader) {
    for (long number = from; number < to; number++) {
      int place = placeOf(number);
      long mark = words.getAcquire(WORDS * place);
      Stamp stamp =
          new Stamp(
              words.getPlain(WORDS * place + 1),
              Objects.requireNonNull(Step.of((int) mark & ((1 << STEP_BITS) - 1))),
              words.getPlain(WORDS * place + 2),
              words.getPlain(WORDS * place + 3),
              origins[place]);
      VarHandle.loadLoadFence();
      if (mark >>> STEP_BITS == number + 1 && words.getOpaque(WORDS * place) == mark) {
        reader.accept(stamp);
      }
    }
  }

  private int placeOf(long number) {
    return (int) number & (origins.length - 1);
  }
}
