package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;
import org.teavm.jso.JSBody;

/** What TeaVM lacks. */
@Patch("java.lang.Math")
public final class MathPatch {
  private MathPatch() {}

  @Patch.Static
  public static long unsignedMultiplyHigh(long a, long b) {
    return highWord(a, b);
  }

  @JSBody(
      params = {"a", "b"},
      script =
          "return BigInt.asIntN(64, BigInt.asUintN(64, a) * BigInt.asUintN(64, b) >> BigInt(64));")
  private static native long highWord(long a, long b);
}
