package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.chainmail.client.SendId;

/** Writes the answer to a message. */
final class Acknowledgement {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMddHHmmssZ").withZone(ZoneOffset.UTC);

  private Acknowledgement() {}

  /** Versions before 2.5 look for the cause in MSA-3, and later ones in ERR. */
  static byte[] of(Fields header, String controlId, String code, String why) {
    String reply =
        String.join(
            "|",
            "MSH|^~\\&",
            escaped(header.get(5)),
            escaped(header.get(6)),
            escaped(header.get(3)),
            escaped(header.get(4)),
            TIME.format(Instant.now()),
            "",
            Phrases.joined("^", "ACK", escaped(header.first(9).get(2))),
            Long.toHexString(SendId.random().low()),
            escaped(Phrases.firstOf(header.get(11), "P")),
            escaped(Phrases.firstOf(header.get(12), "2.5")));
    String cause =
        why.isEmpty()
            ? ""
            : "|%1$s\rERR|||207^Application internal error^HL70357|E||||%1$s"
                .formatted(escaped(why));
    return "%s\rMSA|%s|%s%s\r"
        .formatted(reply, code, escaped(controlId), cause)
        .getBytes(ISO_8859_1);
  }

  private static String escaped(String text) {
    return text.replaceAll("\\p{Cntrl}", " ")
        .replace("\\", "\\E\\")
        .replace("|", "\\F\\")
        .replace("^", "\\S\\")
        .replace("&", "\\T\\")
        .replace("~", "\\R\\");
  }
}
