package org.chainmail.wire;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads text files. Their encoding is never guessed. */
public final class TextFiles {
  /** For a file whose reader states no limit of its own. */
  public static final int MOST_BYTES = 32 << 20;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** The file's bytes are not text in the encoding that it was read in. */
  public static final class WrongEncoding extends IOException {
    private static final long serialVersionUID = 1;

    WrongEncoding(Path file, long line, Charset tried) {
      super("line %d of %s is not text in %s. Save it as UTF-8".formatted(line, file, tried));
    }
  }

  private TextFiles() {}

  public static String read(Path file) throws IOException {
    return read(file, MOST_BYTES);
  }

  public static String read(Path file, int mostBytes) throws IOException {
    return read(file, mostBytes, UTF_8);
  }

  /** A byte-order mark is the file's own word on its encoding, and is dropped. */
  public static String read(Path file, int mostBytes, Charset ifUnmarked) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(readBytes(file, mostBytes));
    Charset encoding = markedEncoding(bytes).orElse(ifUnmarked);
    try {
      String text = encoding.newDecoder().decode(bytes).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new WrongEncoding(
          file, (encoding.decode(bytes.flip()) + "?").lines().count(), encoding);
    }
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

  private static Optional<Charset> markedEncoding(ByteBuffer bytes) {
    return Stream.of(UTF_8, UTF_16LE, UTF_16BE)
        .filter(it -> startsWith(bytes, it.encode(BYTE_ORDER_MARK)))
        .findFirst();
  }

  private static boolean startsWith(ByteBuffer bytes, ByteBuffer start) {
    return bytes.slice(0, Math.min(bytes.limit(), start.limit())).equals(start);
  }
}
