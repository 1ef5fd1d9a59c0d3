package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bytes of one HL7 v2 message, whose header is read even if the rest cannot be. */
public final class Hl7Message {
  /** Of bytes, which may begin with UTF-8's byte order mark. */
  static final String OPENING = "(?:\u00ef\u00bb\u00bf)?[ \t\r\n]*+";

  private static final Pattern BATCH = Pattern.compile(OPENING + "[FB]HS\\p{Punct}");
  private static final Pattern HEADER =
      Pattern.compile(OPENING + "(MSH(\\p{Punct})\\p{Punct}{4,5}?\\2[^\r\n]*)");

  /** The bytes of a kanji can look like separators. */
  private static final Pattern KANJI = Pattern.compile("\\e\\$[^\\e]*");

  private final ByteBuffer bytes;
  private final boolean hasHeader;
  private final String marks;
  private final Fields header;

  public Hl7Message(byte[] message) {
    Matcher start = HEADER.matcher(new String(message, ISO_8859_1));
    hasHeader = start.lookingAt();
    bytes = ByteBuffer.wrap(message).position(hasHeader ? start.start(1) : 0);
    String line = hasHeader ? start.group(1) : "MSH|^~\\&";
    marks = line.substring(3, 8);
    header =
        new Fields(
            KANJI.matcher(line).replaceAll(it -> it.group().replaceAll("\\P{Alnum}", "_")),
            Marks.of(marks, ISO_8859_1));
  }

  public String controlId() {
    return String.join("~", header.whole(10));
  }

  /** Control ids and order numbers are unique only within this. */
  String sender() {
    return "[%s]|[%s]"
        .formatted(String.join(", ", header.whole(3)), String.join(", ", header.whole(4)));
  }

  /**
   * One for each order.
   *
   * @param usual the encoding of a message that names none
   */
  List<Received> reports(Charset usual) throws Rejection {
    if (!hasHeader && BATCH.matcher(ISO_8859_1.decode(bytes.slice())).lookingAt()) {
      throw Rejection.error("it is a batch. Send each of its messages by itself");
    }
    if (!hasHeader) {
      throw Rejection.refusal("it does not begin with an MSH segment");
    }
    if (!header.get(9).equals("ORU") || !List.of("R01", "").contains(header.first(9).get(2))) {
      throw Rejection.refusal("only results are taken: MSH-9 must be ORU, with the event R01");
    }
    if (controlId().isEmpty()) {
      throw Rejection.error("it has no control id in MSH-10");
    }
    Charset charset = Encodings.named(header.whole(18), usual);
    String text = Encodings.decode(bytes.slice(), charset);
    return OrderSegments.in(Segments.of(text, Marks.of(marks, charset))).stream()
        .map(order -> new ReportReader(header, order).read())
        .toList();
  }

  public byte[] accepted() {
    return Acknowledgement.of(header, controlId(), "AA", "");
  }

  public byte[] rejected(Rejection why) {
    return Acknowledgement.of(header, controlId(), why.code(), String.valueOf(why.getMessage()));
  }
}
