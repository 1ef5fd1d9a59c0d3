package org.chainmail.page;

import org.chainmail.client.content.Attachment;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * A file that the user has attached. Its bytes follow it to {@link KeptFiles}.
 *
 * @param key chosen by the page
 */
record PickedFile(String key, String name, String type, int size) {
  private static final int KEY_CHARS = 64;

  PickedFile {
    if (key.isEmpty() || key.length() > KEY_CHARS) {
      throw Problem.badRequest("A file's key is 1 to " + KEY_CHARS + " characters.");
    }
  }

  static PickedFile in(Fields fields) {
    long size = fields.number("size");
    if (size < 0 || size > Attachment.MAX_BYTES) {
      throw Problem.badRequest("A file is 25 MB at most.");
    }
    return new PickedFile(fields.text("key"), fields.text("name"), fields.text("type"), (int) size);
  }

  static PickedFile read(Decoder in) {
    return new PickedFile(in.name(), Notes.text(in), Notes.text(in), in.u32());
  }

  void write(Encoder out) {
    out.name(key).blob(Notes.bytes(name)).blob(Notes.bytes(type)).u32(size);
  }

  Shown.FileLabel label() {
    return new Shown.FileLabel(Legible.line(name), size, type);
  }
}
