package org.chainmail.web.patch;

import java.io.ByteArrayOutputStream;
import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks. */
@Patch("java.io.ByteArrayOutputStream")
public final class ByteArrayOutputStreamPatch {
  private ByteArrayOutputStreamPatch() {}

  public static void writeBytes(ByteArrayOutputStream out, byte[] bytes) {
    out.write(bytes, 0, bytes.length);
  }
}
