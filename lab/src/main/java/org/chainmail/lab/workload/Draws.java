package org.chainmail.lab.workload;

import java.util.SplittableRandom;

/**
 * The separate streams of chance in a workload. Each numbered thing has its own, so a process can
 * derive one conversation or message without deriving those before it.
 */
public enum Draws {
  DEVICES,
  MEMBERS,
  SENDS,
  RACES,
  JOINS,
  MEMBERSHIP,
  CHURN,
  STORMS,
  HISTORY,
  CONTENT,
  LINKS,
  MISBEHAVIOUR,
  READING,
  BROWSERS,
  REGIONS,
  NOISE;

  @SuppressWarnings("EnumOrdinal") // Add new streams at the end, or every schedule changes.
  public SplittableRandom of(long seed, long number) {
    return new SplittableRandom(mix(mix(mix(seed) + ordinal()) + number));
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
