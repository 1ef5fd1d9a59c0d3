package org.chainmail.web.patch;

import com.google.common.base.CharMatcher;
import com.google.common.io.BaseEncoding;
import java.util.Arrays;
import java.util.Base64;
import org.chainmail.web.compiler.Patch;

/** TeaVM's own makes something of any text, however damaged. */
@Patch("java.util.Base64$Decoder")
public final class Base64DecoderPatch {
  private Base64DecoderPatch() {}

  public static byte[] decode(Base64.Decoder decoder, String text) {
    int signs = CharMatcher.is('=').trimTrailingFrom(text).length();
    if (signs < text.length() && text.length() != (signs + 3) / 4 * 4) {
      throw new IllegalArgumentException("wrong padding");
    }
    // A decoder shows its alphabet only by what it makes of a sign.
    boolean isForUrls =
        Arrays.equals(decoder.decode(new byte[] {'A', 'A', 'A', '-'}), new byte[] {0, 0, 62});
    return (isForUrls ? BaseEncoding.base64Url() : BaseEncoding.base64()).decode(text);
  }
}
