package org.chainmail.connectors.hl7;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;

/** The character sets of HL7's table 0211. None is guessed, since that could change a unit. */
final class Encodings {
  private static final char ESCAPE = 0x1b;
  private static final Map<String, String> JAVA_NAMES =
      Map.of(
          "ISO IR6", "US-ASCII",
          "ISO IR14", "JIS_X0201",
          "GB 18030-2000", "GB18030",
          "KS X 1001", "EUC-KR",
          "CNS 11643-1992", "x-EUC-TW",
          "BIG-5", "Big5",
          "UNICODE", "UTF-8");

  /** A message switches to these and back, so any repeat of MSH-18 may name them. */
  private static final List<String> JAPANESE =
      List.of("ISO IR87", "ISO IR159", "JAS2020", "JIS X 0202");

  private Encodings() {}

  static Charset named(List<String> names, Charset usual) throws Rejection {
    String first = names.getFirst();
    String name =
        names.stream().anyMatch(JAPANESE::contains)
            ? "ISO-2022-JP-2"
            : JAVA_NAMES.getOrDefault(
                first, first.replace("UNICODE ", "").replace("8859/", "ISO-8859-"));
    try {
      return name.isEmpty() ? usual : Charset.forName(name);
    } catch (IllegalArgumentException _) {
      throw Rejection.error("the encoding in MSH-18 is unknown");
    }
  }

  static String decode(ByteBuffer bytes, Charset charset) throws Rejection {
    try {
      String text = charset.newDecoder().decode(bytes).toString();
      if (text.indexOf(ESCAPE) >= 0) {
        throw Rejection.error("it switches to an encoding that MSH-18 does not name");
      }
      return text;
    } catch (CharacterCodingException _) {
      throw Rejection.error(
          "it is not %s. Name its encoding in MSH-18, or with --encoding".formatted(charset));
    }
  }
}
