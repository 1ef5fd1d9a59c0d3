package org.chainmail.frames.directory;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/** Bytes that people copy and paste, as base64 with a checksum. */
public final class PastedText {
  private PastedText() {}

  public static String of(byte[] bytes) {
    byte[] whole = new Encoder().raw(bytes).u32(checksum(bytes)).toBytes();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(whole);
  }

  /** The error says that {@code what} was not copied whole. */
  public static byte[] bytesIn(String base64, String what) {
    byte[] whole;
    try {
      whole = Base64.getUrlDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw miscopied(what);
    }
    int length = whole.length - Integer.BYTES;
    if (length < 0) {
      throw miscopied(what);
    }
    byte[] bytes = Arrays.copyOf(whole, length);
    if (ByteBuffer.wrap(whole).getInt(length) != checksum(bytes)) {
      throw miscopied(what);
    }
    return bytes;
  }

  private static MalformedException miscopied(String what) {
    return new MalformedException("the " + what + " is cut off or mistyped: copy all of it again");
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
