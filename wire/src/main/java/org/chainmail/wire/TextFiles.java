package org.chainmail.wire;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads text as editors and spreadsheets save it. */
public final class TextFiles {
  private static final Charset WINDOWS_WESTERN = Charset.forName("windows-1252");

  /** For a file whose reader states no limit of its own. */
  public static final int MOST_BYTES = 32 << 20;

  private TextFiles() {}

  public static String read(Path file) throws IOException {
    return read(file, MOST_BYTES);
  }

  /** UTF-8, UTF-16 with a byte-order mark, or failing those Windows-1252. The mark is dropped. */
  public static String read(Path file, int mostBytes) throws IOException {
    byte[] bytes = readBytes(file, mostBytes);
    String text = new String(bytes, charsetOf(bytes));
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  /** Stops at the limit, so an endless pipe is refused as quickly as a huge file. */
  public static byte[] readBytes(Path file, int mostBytes) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IOException("there is no file at " + file);
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(mostBytes);
      if (in.read() >= 0) {
        throw new IOException(
            "%s is too large: such a file has at most %d bytes".formatted(file, mostBytes));
      }
      return bytes;
    }
  }

  private static Charset charsetOf(byte[] bytes) {
    int mark = bytes.length < 2 ? 0 : Short.toUnsignedInt(ByteBuffer.wrap(bytes).getShort());
    if (mark == 0xFEFF || mark == 0xFFFE) {
      return StandardCharsets.UTF_16;
    }
    return Utf8.isWellFormed(bytes) ? StandardCharsets.UTF_8 : WINDOWS_WESTERN;
  }
}
