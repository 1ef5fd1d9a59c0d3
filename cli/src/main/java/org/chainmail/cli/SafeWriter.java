package org.chainmail.cli;

import java.io.FilterWriter;
import java.io.IOException;
import java.io.Writer;
import java.util.HexFormat;
import org.chainmail.client.text.Legible;

/**
 * Replaces whatever could steer a terminal, or reorder what it shows, by a visible escape. Only the
 * line feed passes. The escapes are JSON's, so JSON output still decodes to the exact text.
 */
final class SafeWriter extends FilterWriter {
  SafeWriter(Writer out) {
    super(out);
  }

  @Override
  public void write(int c) throws IOException {
    write(new char[] {(char) c}, 0, 1);
  }

  @Override
  public void write(String text, int offset, int length) throws IOException {
    char[] chars = new char[length];
    text.getChars(offset, offset + length, chars, 0);
    write(chars, 0, length);
  }

  @Override
  public void write(char[] chars, int offset, int length) throws IOException {
    int from = offset;
    for (int i = offset; i < offset + length; i++) {
      if (Legible.STEERING.matches(chars[i])) {
        out.write(chars, from, i - from);
        out.write("\\u" + HexFormat.of().toHexDigits(chars[i]));
        from = i + 1;
      }
    }
    out.write(chars, from, offset + length - from);
  }
}
