package org.chainmail.wire;

import java.util.Objects;

/** The release that this program is of. */
public final class Release {
  public static final String NAME =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "(unpackaged)");

  private Release() {}

  /** From what a running server says. The last that said nothing was 0.4.0. */
  public static String stated(String name) {
    return name.isEmpty() ? "0.4.0" : name;
  }
}
