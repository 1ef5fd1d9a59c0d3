package org.chainmail.client.content;

import java.nio.charset.StandardCharsets;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;

/** A file that is fit to send: within the limits, and without a photo's hidden metadata. */
public final class OutgoingFile {
  private static final int LABEL_BYTES = 255;
  private static final int END_LETTERS = 24;

  private final String name;
  private final String type;
  private final byte[] bytes;
  private final boolean urgent;

  /**
   * Checks, copies and cleans a file. A name of over 255 bytes is shortened.
   *
   * @param type a media type, such as "image/png"
   * @throws MalformedException if it is too large, or is a photo that cannot be cleaned
   */
  public OutgoingFile(String name, String type, byte[] bytes) {
    if (bytes.length > Attachment.MAX_BYTES) {
      throw new MalformedException("a file is 25 MB at most");
    }
    if (!fits(type)) {
      throw new MalformedException("a file's type is 255 bytes at most");
    }
    this.name = fits(name) ? name : shortened(name);
    this.type = type;
    this.bytes = Photos.withoutMetadata(bytes.clone());
    urgent = false;
  }

  private OutgoingFile(OutgoingFile file, boolean urgent) {
    name = file.name;
    type = file.type;
    bytes = file.bytes;
    this.urgent = urgent;
  }

  /** Its upload fails after 30 s without a turn at a busy relay, so that the words can go alone. */
  public OutgoingFile withUrgency(boolean urgent) {
    return new OutgoingFile(this, urgent);
  }

  public boolean urgent() {
    return urgent;
  }

  /** Its end is kept, where the extension and any date or number usually are. */
  private static String shortened(String name) {
    int[] letters = name.codePoints().toArray();
    String end = "…" + new String(letters, letters.length - END_LETTERS, END_LETTERS);
    int kept = Math.min(letters.length - END_LETTERS, LABEL_BYTES);
    while (!fits(new String(letters, 0, kept) + end)) {
      kept--;
    }
    return new String(letters, 0, kept) + end;
  }

  private static boolean fits(String label) {
    return label.getBytes(StandardCharsets.UTF_8).length <= LABEL_BYTES;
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

  public Hash digest() {
    return Hash.digest(bytes);
  }

  byte[] bytes() {
    return bytes;
  }
}
