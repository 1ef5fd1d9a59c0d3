package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines of UTF-8, whatever the locale. A line ends at LF or CRLF, and at nothing else. Bytes
 * that are not UTF-8 are an error, because replacing them would change what someone wrote.
 */
final class Lines {
  private static final String BYTE_ORDER_MARK = "\ufeff";

  private static final int PASTED_BYTES = 1024 * 1024;

  /** The next call goes on with the line after it. */
  static final class BadLine extends IOException {
    private static final long serialVersionUID = 1;

    private final String start;

    private BadLine(String message, byte[] start) {
      super(message);
      this.start = new String(start, UTF_8);
    }

    /** As much as was read, with whatever is not UTF-8 replaced. Never for sending. */
    String start() {
      return start;
    }

    @Override
    public String getMessage() {
      return String.valueOf(super.getMessage());
    }
  }

  private final InputStream in;
  private final int maxBytes;
  private long number;
  private boolean inLongLine;

  Lines(InputStream in, int maxBytes) {
    this.in = new BufferedInputStream(in);
    this.maxBytes = maxBytes;
  }

  /** A pasted code or invitation: the argument itself, or for "-" all of standard input. */
  static String argumentOrInput(String argument) throws IOException {
    return argument.equals("-") ? new String(System.in.readNBytes(PASTED_BYTES), UTF_8) : argument;
  }

  /** Null at the end of the input. */
  @Nullable String next() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    number++;
    while (inLongLine) {
      int skipped = in.read();
      inLongLine = skipped >= 0 && skipped != '\n';
    }
    int b = in.read();
    if (b < 0) {
      return null;
    }
    // One byte more than the limit may yet turn out to be the CR of a CRLF.
    for (; b >= 0 && b != '\n' && line.size() <= maxBytes + 1; b = in.read()) {
      line.write(b);
    }
    byte[] bytes = line.toByteArray();
    boolean crlf = b == '\n' && bytes.length > 0 && bytes[bytes.length - 1] == '\r';
    int length = crlf ? bytes.length - 1 : bytes.length;
    if (length > maxBytes) {
      inLongLine = b >= 0 && b != '\n';
      throw failure("is over the limit of %,d bytes".formatted(maxBytes), bytes);
    }
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
      return number == 1 && text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw failure("is not UTF-8", bytes);
    }
  }

  private BadLine failure(String problem, byte[] start) {
    return new BadLine("Line %d of the input %s.".formatted(number, problem), start);
  }
}
