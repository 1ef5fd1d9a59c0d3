package org.chainmail.device.directory;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The times that the authority's clock was lately set while this device ran. No time passed in
 * them, so they age no call.
 */
final class ClockLeaps {
  private static final long LEAST_MILLIS = Duration.ofMinutes(10).toMillis();

  /** By then whatever was dated before a leap is a shift old in any case. */
  private static final long KEPT_MILLIS = Duration.ofHours(12).toMillis();

  private static final int MOST_KEPT = 64;

  /** How far apart the dates of devices that follow one authority may be. */
  private static final long SLACK_MILLIS = 120_000;

  record Reading(long hospitalMillis, long wallMillis, long steadyMillis) {}

  private record Leap(long steadyMillis, long millis) {}

  private final List<Leap> newestFirst = new ArrayList<>(0);
  private @Nullable Reading last;

  /**
   * A sleep stops the device's steady clock, and a setting moves its wall clock, so a leap is only
   * what neither of them bears out.
   *
   * @param isChecked whether the hospital's time is known, and not just taken from the wall clock
   */
  void note(Reading now, boolean isChecked) {
    boolean leapt = false;
    if (last != null) {
      long passed = now.hospitalMillis - last.hospitalMillis;
      long byWall = passed - (now.wallMillis - last.wallMillis);
      long bySteady = passed - (now.steadyMillis - last.steadyMillis);
      long leap = Math.abs(byWall) < Math.abs(bySteady) ? byWall : bySteady;
      leapt = Math.abs(leap) > LEAST_MILLIS;
      if (leapt) {
        newestFirst.addFirst(new Leap(now.steadyMillis, leap));
      }
    }
    if (newestFirst.size() > MOST_KEPT) {
      newestFirst.removeLast();
    }
    if (isChecked || leapt) {
      last = now;
    }
  }

  /** The most that the hospital's time is ahead of what it would be without some of the leaps. */
  long aheadMillis(long steadyMillis) {
    return newestFirst.isEmpty() ? 0 : sums(steadyMillis).max().orElseThrow();
  }

  /** The least that an age can be, since a date does not say which leaps came after it. */
  long leastAge(long apparentMillis, long steadyMillis) {
    long least =
        sums(steadyMillis)
            .map(leapt -> apparentMillis - leapt)
            .filter(age -> age >= -SLACK_MILLIS)
            .min()
            .orElse(0);
    return Math.max(0, least);
  }

  /** Of no leap, of the newest, of the two newest, and so on. */
  private LongStream sums(long steadyMillis) {
    newestFirst.removeIf(it -> steadyMillis - it.steadyMillis > KEPT_MILLIS);
    long[] sums = new long[newestFirst.size() + 1];
    for (int i = 0; i < newestFirst.size(); i++) {
      sums[i + 1] = sums[i] + newestFirst.get(i).millis;
    }
    return LongStream.of(sums);
  }
}
