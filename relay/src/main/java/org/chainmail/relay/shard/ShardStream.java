package org.chainmail.relay.shard;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The newest changes that a replica has applied, numbered in the order of the log. Every replica
 * keeps them, so a reader who has come to a position with one leader can go on with the next.
 * Thread-safe.
 */
final class ShardStream {
  private final LongSupplier mostBytes;
  private Change[] ring = new Change[16];
  private long start;
  private long end;
  private long bytes;
  private long forgottenThrough;

  ShardStream(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** The replica's state is now that of a position, and it knows nothing of how it got there. */
  synchronized void restartAt(long position) {
    ring = new Change[16];
    start = end;
    bytes = 0;
    forgottenThrough = position;
  }

  /** The number of the oldest change that is kept. */
  synchronized long start() {
    return start;
  }

  /** The number of the next change. */
  synchronized long end() {
    return end;
  }

  /** They must be numbered from {@link #end} on. */
  synchronized void addAll(List<Change> changes) {
    for (Change change : changes) {
      if (end - start == ring.length) {
        Change[] larger = new Change[2 * ring.length];
        slice(start, end).forEach(each -> larger[placeOf(each.number, larger)] = each);
        ring = larger;
      }
      ring[placeOf(end++, ring)] = change;
      bytes += change.memoryBytes();
    }
    for (long most = mostBytes.getAsLong(); bytes > most; start++) {
      Change oldest = at(start);
      ring[placeOf(start, ring)] = null;
      bytes -= oldest.memoryBytes();
      forgottenThrough = oldest.position;
    }
  }

  /** Null if it has been forgotten. */
  synchronized @Nullable Change get(long number) {
    return number < start ? null : at(number);
  }

  /** Those of a range of numbers that are kept. */
  synchronized List<Change> slice(long from, long to) {
    return LongStream.range(Math.max(from, start), Math.min(to, end)).mapToObj(this::at).toList();
  }

  /** The number from which the changes after a position begin, unless some are forgotten. */
  synchronized OptionalLong firstAfter(long position) {
    if (position < forgottenThrough) {
      return OptionalLong.empty();
    }
    long low = start;
    for (long high = end; low < high; ) {
      long middle = (low + high) >>> 1;
      if (at(middle).position > position) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return OptionalLong.of(low);
  }

  private Change at(long number) {
    return ring[placeOf(number, ring)];
  }

  private static int placeOf(long number, Change[] ring) {
    return (int) number & (ring.length - 1);
  }
}
