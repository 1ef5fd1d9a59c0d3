package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;

/** AssertJ's own words for a value name most of the JDK. */
@Patch("org.assertj.core.presentation.StandardRepresentation")
public final class StandardRepresentationPatch {
  private StandardRepresentationPatch() {}

  public static String toStringOf(Object representation, Object value) {
    return String.valueOf(value);
  }

  public static String unambiguousToStringOf(Object representation, Object value) {
    return String.valueOf(value);
  }
}
