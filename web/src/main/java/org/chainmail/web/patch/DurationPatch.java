package org.chainmail.web.patch;

import java.time.Duration;
import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks. */
@Patch("java.time.Duration")
public final class DurationPatch {
  private DurationPatch() {}

  @SuppressWarnings("JavaDurationGetSecondsToToSeconds") // This is what supplies it.
  public static long toSeconds(Duration duration) {
    return duration.getSeconds();
  }

  public static boolean isPositive(Duration duration) {
    return !duration.isZero() && !duration.isNegative();
  }
}
