package org.chainmail.web.standin.java.util;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import org.chainmail.web.js.Libraries;

/** Plain hexadecimal. */
public final class HexFormat {
  private static final BaseEncoding HEX = BaseEncoding.base16().lowerCase();

  private HexFormat() {}

  public static HexFormat of() {
    return new HexFormat();
  }

  public static boolean isHexDigit(int c) {
    return c < 128 && Character.digit(c, 16) >= 0;
  }

  public String formatHex(byte[] bytes) {
    return Libraries.hex(fromJavaArray(bytes));
  }

  public byte[] parseHex(CharSequence text) {
    return HEX.decode(Ascii.toLowerCase(text));
  }
}
