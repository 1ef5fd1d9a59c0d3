package org.chainmail.lab.link;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds what travels one way on one connection, and lets it out in order when it is due. */
abstract class DelayLine<T> implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(DelayLine.class);

  /** A shorter wait than this is skipped, since a tick would stretch it tenfold. */
  private static final long NEGLIGIBLE_NANOS = Ticker.TICK_NANOS / 10;

  /** Linked by hand: a line is mostly empty, and a queue of its own would be cold memory. */
  private static final class Held<T> {
    final long dueNanos;
    final int bytes;
    final T item;
    @Nullable Held<T> next;

    Held(long dueNanos, int bytes, T item) {
      this.dueNanos = dueNanos;
      this.bytes = bytes;
      this.item = item;
    }
  }

  private final Ticker ticker;
  private @Nullable Held<T> first;
  private @Nullable Held<T> last;
  private int heldBytes;
  private boolean waking;
  private boolean awaitingTurn;

  DelayLine(Ticker ticker) {
    this.ticker = ticker;
  }

  abstract Turn turnFor(int bytesDue);

  abstract void release(T item);

  abstract void afterBatch();

  /** Whether something that is due at this time need not be held at all. */
  boolean isClear(long dueNanos, long nowNanos) {
    return !waking && dueNanos - nowNanos < NEGLIGIBLE_NANOS;
  }

  /** Whether something is due, and only the loop's other work holds it up. */
  boolean isAwaitingTurn() {
    return awaitingTurn;
  }

  int heldBytes() {
    return heldBytes;
  }

  void hold(long dueNanos, T item) {
    hold(dueNanos, 0, item);
  }

  void hold(long dueNanos, int bytes, T item) {
    Held<T> added = new Held<>(dueNanos, bytes, item);
    if (last == null) {
      first = added;
    } else {
      last.next = added;
    }
    last = added;
    heldBytes += bytes;
    if (!waking) {
      waking = true;
      ticker.at(dueNanos, this);
    }
  }

  @Override
  public void run() {
    long now = System.nanoTime();
    int bytesDue = 0;
    for (Held<T> next = first; next != null && next.dueNanos - now <= 0; next = next.next) {
      bytesDue += next.bytes;
    }
    awaitingTurn = true;
    ticker.inTurn(turnFor(bytesDue), this::releaseDue);
  }

  private void releaseDue() {
    awaitingTurn = false;
    long now = System.nanoTime();
    while (first != null && first.dueNanos - now <= 0) {
      releaseFirst();
    }
    afterBatch();
    waking = first != null;
    if (first != null) {
      ticker.at(first.dueNanos, this);
    }
  }

  /** Other lines are waiting in the same tick, and would never wake again if this one threw. */
  private void releaseFirst() {
    try {
      release(removeFirst());
    } catch (RuntimeException e) {
      LOG.error("An emulated link dropped something", e);
    }
  }

  private T removeFirst() {
    Held<T> removed = Objects.requireNonNull(first);
    first = removed.next;
    last = first == null ? null : last;
    heldBytes -= removed.bytes;
    return removed.item;
  }

  /** Empties the line at once. */
  void drainTo(Consumer<T> sink) {
    while (first != null) {
      sink.accept(removeFirst());
    }
  }
}
