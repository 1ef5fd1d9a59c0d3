package org.chainmail.lab.bench.worker;

import org.chainmail.protocol.Hash;

/** Where a message stands, in one word: its index, then 32 bits of its hash. Never 0. */
final class Place {
  static final long UNKNOWN = 0;

  private Place() {}

  static long of(long index, Hash hash) {
    return index << 32 | hash.a() >>> 32;
  }

  /** A message that has not landed can only do so after all that has. */
  static long indexOrEnd(long place) {
    return place == UNKNOWN ? Memberships.END : index(place);
  }

  static long index(long place) {
    return place >>> 32;
  }
}
