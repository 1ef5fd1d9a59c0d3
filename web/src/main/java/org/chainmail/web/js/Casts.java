package org.chainmail.web.js;

/** Casts as a JVM makes them, for {@link org.chainmail.web.compiler.SaturatingCasts}. */
public final class Casts {
  private Casts() {}

  public static int toInt(double value) {
    return value >= 0x1p31 ? Integer.MAX_VALUE : (int) Math.max(value, -0x1p31);
  }

  public static long toLong(double value) {
    if (Double.isNaN(value)) {
      return 0;
    }
    return value >= 0x1p63 ? Long.MAX_VALUE : (long) Math.max(value, -0x1p63);
  }
}
