package org.chainmail.web.standin.java.util;

import java.util.random.RandomGenerator;

/** Seeded, which TeaVM's Random is not. */
public final class SplittableRandom implements RandomGenerator {
  private long state;

  public SplittableRandom(long seed) {
    state = seed;
  }

  /** SplitMix64. */
  @Override
  public long nextLong() {
    state += 0x9e3779b97f4a7c15L;
    long mixed = (state ^ state >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }
}
