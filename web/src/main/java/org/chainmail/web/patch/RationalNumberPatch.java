package org.chainmail.web.patch;

import org.apache.commons.imaging.common.RationalNumber;
import org.chainmail.web.compiler.Patch;

/** Its own words, which nobody reads, would bring every locale's numbers into the download. */
@Patch("org.apache.commons.imaging.common.RationalNumber")
public final class RationalNumberPatch {
  private RationalNumberPatch() {}

  public static String toString(RationalNumber number) {
    return number.numerator + "/" + number.divisor;
  }
}
