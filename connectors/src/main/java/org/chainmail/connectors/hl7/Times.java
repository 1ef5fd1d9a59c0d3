package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.joined;

import com.google.common.base.Strings;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** HL7's times. They are in the laboratory's own zone, which it seldom names. */
final class Times {
  private static final Pattern TIME =
      Pattern.compile("(\\d{8})(?:(\\d\\d)(\\d\\d)(\\d\\d)?(?:\\.(\\d+))?)?([+-]\\d{4})?");

  private Times() {}

  static String shown(String stamp) {
    Matcher at = TIME.matcher(stamp);
    return at.matches()
        ? joined(
            " ",
            at.group(1).replaceFirst("(....)(..)(..)", "$1-$2-$3"),
            at.group(2) == null ? "" : at.group(2) + ":" + at.group(3),
            Strings.nullToEmpty(at.group(6)))
        : stamp;
  }
}
