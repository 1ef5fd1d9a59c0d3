package org.chainmail.cluster.trace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Puts another machine's times on this one's clock, by round trips as NTP does. */
final class NodeClock {
  /** Clocks are taken to drift by up to one part in this many. */
  private static final long DRIFT = 10_000;

  private record Reading(long remoteNanos, long offsetNanos, long errorNanos) {
    long errorAt(long nanos) {
      return errorNanos + Math.abs(nanos - remoteNanos) / DRIFT;
    }
  }

  private final List<Reading> readings = new ArrayList<>();

  /** The other clock was read between the question and its answer. */
  void add(long askedNanos, long remoteNanos, long answeredNanos) {
    long error = (answeredNanos - askedNanos) / 2;
    readings.add(new Reading(remoteNanos, askedNanos + error - remoteNanos, error));
  }

  long toLocal(long remoteNanos) {
    return remoteNanos + bestFor(remoteNanos).offsetNanos;
  }

  long errorNanos(long remoteNanos) {
    return bestFor(remoteNanos).errorAt(remoteNanos);
  }

  private Reading bestFor(long remoteNanos) {
    return Collections.min(readings, Comparator.comparingLong(it -> it.errorAt(remoteNanos)));
  }
}
