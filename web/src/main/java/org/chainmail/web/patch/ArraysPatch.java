package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;
import org.chainmail.web.js.ByteCopies;
import org.teavm.jso.typedarrays.Int8Array;

/** TeaVM copies bytes one at a time, with two checks of bounds for each. */
@Patch("java.util.Arrays")
public final class ArraysPatch {
  private ArraysPatch() {}

  @Patch.Static
  public static byte[] copyOf(byte[] bytes, int length) {
    if (length < 0) {
      throw new NegativeArraySizeException();
    }
    return copyOfRange(bytes, 0, length);
  }

  @Patch.Static
  public static byte[] copyOfRange(byte[] bytes, int from, int to) {
    if (from > to) {
      throw new IllegalArgumentException(from + " > " + to);
    }
    if (from < 0 || from > bytes.length) {
      throw new ArrayIndexOutOfBoundsException(from);
    }
    byte[] copy = new byte[to - from];
    ByteCopies.copy(
        Int8Array.fromJavaArray(bytes),
        from,
        Int8Array.fromJavaArray(copy),
        0,
        Math.min(to, bytes.length) - from);
    return copy;
  }
}
