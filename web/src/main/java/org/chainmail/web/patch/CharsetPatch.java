package org.chainmail.web.patch;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.charset.UnsupportedCharsetException;
import java.util.Arrays;
import org.chainmail.web.compiler.Patch;
import org.chainmail.web.js.Utf8;

/** Keeps all text away from TeaVM's coders: see {@link Utf8}. */
@Patch("java.nio.charset.Charset")
public final class CharsetPatch {
  private CharsetPatch() {}

  public static CharBuffer decode(Charset charset, ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    if (charset.equals(StandardCharsets.UTF_8)) {
      return CharBuffer.wrap(Utf8.decode(bytes).toCharArray());
    }
    int last = lastOf(charset);
    char[] text = new char[bytes.length];
    for (int i = 0; i < text.length; i++) {
      int c = Byte.toUnsignedInt(bytes[i]);
      text[i] = c <= last ? (char) c : '�';
    }
    return CharBuffer.wrap(text);
  }

  static byte[] encode(Charset charset, String text) {
    if (charset.equals(StandardCharsets.UTF_8)) {
      return Utf8.encode(text);
    }
    int last = lastOf(charset);
    byte[] bytes = new byte[text.length()];
    int count = 0;
    for (int at = 0; at < text.length(); ) {
      int c = text.codePointAt(at);
      bytes[count++] = (byte) (c <= last ? c : '?');
      at += Character.charCount(c);
    }
    return Arrays.copyOf(bytes, count);
  }

  /** The highest character of a set that has one byte for each. */
  private static int lastOf(Charset charset) {
    return switch (charset.name()) {
      case "US-ASCII" -> 0x7f;
      case "ISO-8859-1" -> 0xff;
      default -> throw new UnsupportedCharsetException(charset.name());
    };
  }
}
