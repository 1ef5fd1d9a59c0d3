package org.chainmail.client.content;

import java.nio.charset.StandardCharsets;
import org.chainmail.protocol.MalformedException;

/** A file that is fit to send: within the limits, and without a photo's hidden metadata. */
public final class OutgoingFile {
  private static final int LABEL_BYTES = 255;

  private final String name;
  private final String type;
  private final byte[] bytes;

  /**
   * Checks and cleans a file.
   *
   * @param type a media type, such as "image/png"
   * @throws MalformedException if it is too large, or is a photo that cannot be cleaned
   */
  public OutgoingFile(String name, String type, byte[] bytes) {
    if (bytes.length > Attachment.MAX_BYTES) {
      throw new MalformedException("a file is 25 MB at most");
    }
    if (name.getBytes(StandardCharsets.UTF_8).length > LABEL_BYTES
        || type.getBytes(StandardCharsets.UTF_8).length > LABEL_BYTES) {
      throw new MalformedException("a file's name and type are 255 bytes at most");
    }
    this.name = name;
    this.type = type;
    this.bytes = Photos.withoutMetadata(bytes);
  }

  public String name() {
    return name;
  }

  public String type() {
    return type;
  }

  public int size() {
    return bytes.length;
  }

  byte[] bytes() {
    return bytes;
  }
}
