package org.chainmail.lab.bench.worker;

import java.util.Arrays;
import org.chainmail.lab.bench.control.Violation;

/**
 * The deliveries on one event loop that have yet to reach the {@link DeliveryBook}. Loops that
 * wrote there themselves would all fight for the same cache lines, in the middle of what is timed.
 * Thread-safe.
 */
final class LoopDeliveries {
  private static final int WORDS = 4;

  private long[] words = new long[1024 * WORDS];
  private long[] spare = new long[1024 * WORDS];
  private int size;

  /** The arguments are those of {@link DeliveryBook#record}. */
  synchronized void add(int number, int device, long place, int turn, long nowMicros) {
    if (size == words.length) {
      words = Arrays.copyOf(words, 2 * size);
    }
    words[size++] = (long) number << 32 | device;
    words[size++] = place;
    words[size++] = turn;
    words[size++] = nowMicros;
  }

  /** For one thread at a time. */
  void moveTo(DeliveryBook ledger, Findings findings) {
    long[] taken;
    int end;
    synchronized (this) {
      taken = words;
      end = size;
      words = spare;
      size = 0;
    }
    spare = taken;
    for (int i = 0; i < end; i += WORDS) {
      int number = (int) (taken[i] >>> 32);
      int device = (int) taken[i];
      long place = taken[i + 1];
      Violation wrong = ledger.record(number, device, place, (int) taken[i + 2], taken[i + 3]);
      if (wrong != null) {
        findings.add(
            wrong,
            "device %d was shown send %d as entry %d"
                .formatted(device, number, Place.index(place)));
      }
    }
  }
}
