package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;

/** The defaults need no applying, which would load ByteBuddy. */
@Patch("org.assertj.core.configuration.Configuration")
public final class ConfigurationPatch {
  private ConfigurationPatch() {}

  public static void applyAndDisplay(Object configuration) {}
}
