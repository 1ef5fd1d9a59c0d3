package org.chainmail.connectors.hl7;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A message's separators, and the escape sequences in its text. */
record Marks(
    char field, char component, char repeat, char escape, char subcomponent, Charset charset) {
  private static final String SEQUENCE =
      "([FSTREHN]|X(?:\\p{XDigit}{2})++|\\.(?:br|sp|ce|fi|nf|in|ti|sk)[ +\\d-]*)";

  /** From the five characters that follow "MSH". */
  static Marks of(String marks, Charset charset) {
    return new Marks(
        marks.charAt(0),
        marks.charAt(1),
        marks.charAt(2),
        marks.charAt(3),
        marks.charAt(4),
        charset);
  }

  String plain(String raw) {
    return unescaped(raw).strip();
  }

  /** With the indent of its first line that is not blank, to which no command adds a space. */
  String indented(String raw) {
    String mark = Pattern.quote(String.valueOf(escape));
    String text =
        raw.replaceFirst("^(?:" + mark + "\\.(?:fi|nf|in|ti)[ +\\d-]*" + mark + ")++", "");
    return unescaped(text).stripTrailing().replaceFirst("^\\s*[\r\n]", "");
  }

  /** An escape character that begins no sequence stays, or "120\80" would read "12080". */
  private String unescaped(String raw) {
    if (raw.indexOf(escape) < 0) {
      return raw.equals("\"\"") ? "" : raw;
    }
    String mark = Pattern.quote(String.valueOf(escape));
    return Pattern.compile(mark + SEQUENCE + mark)
        .matcher(raw)
        .replaceAll(it -> Matcher.quoteReplacement(meaningOf(it)));
  }

  private String meaningOf(MatchResult sequence) {
    return switch (sequence.group(1)) {
      case "F" -> String.valueOf(field);
      case "S" -> String.valueOf(component);
      case "T" -> String.valueOf(subcomponent);
      case "R" -> String.valueOf(repeat);
      case "E" -> String.valueOf(escape);
      case "H", "N" -> "";
      case String it when it.matches("\\.(br|sp|ce).*|(?i:X(00)?(0D0A|0D|0A))") -> "\n";
      case String it when it.startsWith(".") -> " ";
      default -> bytesIn(sequence);
    };
  }

  private String bytesIn(MatchResult sequence) {
    byte[] bytes = HexFormat.of().parseHex(sequence.group(1).substring(1));
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      return sequence.group();
    }
  }
}
