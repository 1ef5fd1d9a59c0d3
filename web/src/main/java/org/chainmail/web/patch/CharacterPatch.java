package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks. */
@Patch("java.lang.Character")
public final class CharacterPatch {
  private CharacterPatch() {}

  @Patch.Static
  public static String toString(int codePoint) {
    return new String(Character.toChars(codePoint));
  }
}
