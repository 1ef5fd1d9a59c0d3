package org.chainmail.client;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** What a message says: bytes, and a short tag that tells readers how to interpret them. */
public record Payload(String type, byte[] bytes) {
  /** The type of plain UTF-8 text. */
  public static final String TEXT = "text";

  private static final int TYPE_CHARS = 60;

  public Payload {
    if (bytes.length > Limits.TEXT_BYTES) {
      throw new MalformedException(
          "the message is " + bytes.length + " bytes, over the limit of " + Limits.TEXT_BYTES);
    }
    if (type.length() > TYPE_CHARS) {
      throw new MalformedException("a message's type is " + TYPE_CHARS + " characters at most");
    }
  }

  public static Payload ofText(String text) {
    return new Payload(TEXT, utf8(text));
  }

  /** Refuses half a surrogate pair, which Java would otherwise turn into "?". */
  public static byte[] utf8(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
      throw new MalformedException("the text holds half a character: a surrogate without its pair");
    }
    return bytes;
  }

  /** Empty for any other type. */
  public Optional<String> text() {
    return type.equals(TEXT)
        ? Optional.of(new String(bytes, StandardCharsets.UTF_8))
        : Optional.empty();
  }

  public static Payload read(Decoder in) {
    return new Payload(in.name(), in.blob());
  }

  public Encoder write(Encoder out) {
    return out.name(type).blob(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Payload that
        && type.equals(that.type)
        && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return 31 * type.hashCode() + Arrays.hashCode(bytes);
  }

  /** Leaves the content out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return type + " (" + bytes.length + " bytes)";
  }
}
