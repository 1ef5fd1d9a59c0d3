package org.chainmail.web.patch;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.chainmail.web.compiler.Patch;

/** TeaVM's coders allocate a kilobyte for every name. ASCII, as most are, needs none. */
@Patch("java.nio.charset.Charset")
public final class CharsetPatch {
  private CharsetPatch() {}

  public static CharBuffer decode(Charset charset, ByteBuffer bytes)
      throws CharacterCodingException {
    char[] ascii = new char[bytes.remaining()];
    int bits = 0;
    for (int i = 0; i < ascii.length; i++) {
      byte next = bytes.get(bytes.position() + i);
      ascii[i] = (char) next;
      bits |= next;
    }
    if (bits < 0 || !keepsAscii(charset)) {
      return charset
          .newDecoder()
          .onMalformedInput(CodingErrorAction.REPLACE)
          .onUnmappableCharacter(CodingErrorAction.REPLACE)
          .decode(bytes);
    }
    bytes.position(bytes.limit());
    return CharBuffer.wrap(ascii);
  }

  static boolean keepsAscii(Charset charset) {
    return charset.equals(StandardCharsets.UTF_8) || charset.equals(StandardCharsets.US_ASCII);
  }
}
