package org.chainmail.web.patch;

import java.io.ByteArrayInputStream;
import java.util.Arrays;
import org.chainmail.web.compiler.Patch;

/** TeaVM's own gives the bytes without moving past them. */
@Patch("java.io.ByteArrayInputStream")
public final class ByteArrayInputStreamPatch {
  private ByteArrayInputStreamPatch() {}

  public static byte[] readNBytes(ByteArrayInputStream in, int most) {
    byte[] bytes = new byte[Math.min(most, in.available())];
    return Arrays.copyOf(bytes, Math.max(0, in.read(bytes, 0, bytes.length)));
  }
}
