package org.chainmail.client.content;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.chainmail.client.Device;
import org.chainmail.protocol.ConversationId;

/** A whole conversation as plain text, for people to read. It proves nothing by itself. */
public final class Transcript {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss xxx", Locale.ROOT);

  private Transcript() {}

  /** Blocks, and fetches what the device lacks. Never call it on the device's thread. */
  public static void write(Device device, ConversationId id, ZoneId zone, Writer out)
      throws IOException {
    OutputStream text =
        new OutputStream() {
          @Override
          public void write(int ascii) throws IOException {
            out.write(ascii);
          }

          // A part ends between characters.
          @Override
          public void write(byte[] part, int offset, int length) throws IOException {
            out.write(new String(part, offset, length, StandardCharsets.UTF_8));
          }
        };
    device
        .thread()
        .write(core -> core.conversation(id).history().transcript(at -> time(at, zone)), text);
  }

  /** Such as "2026-03-01 07:02:00 +01:00". */
  public static String time(long unixMillis, ZoneId zone) {
    return TIME.format(Instant.ofEpochMilli(unixMillis).atZone(zone));
  }
}
