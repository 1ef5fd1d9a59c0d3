package org.chainmail.web.patch;

import java.security.SecureRandom;
import org.chainmail.web.compiler.Patch;

/** A browser has one generator, {@code crypto.getRandomValues}, whatever a JVM would call it. */
@Patch("java.security.SecureRandom")
public final class SecureRandomPatch {
  private SecureRandomPatch() {}

  @Patch.Static
  public static SecureRandom getInstance(String algorithm) {
    return new SecureRandom();
  }
}
