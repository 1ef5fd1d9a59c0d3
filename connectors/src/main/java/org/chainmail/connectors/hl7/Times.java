package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.joined;

import com.google.common.base.Strings;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneOffsetTransition;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** HL7's times. They are in the laboratory's own zone, which it seldom names. */
final class Times {
  private static final Pattern TIME =
      Pattern.compile("(\\d{8})(?:(\\d\\d)(\\d\\d)(\\d\\d)?(?:\\.(\\d+))?)?([+-]\\d{4})?");
  private static final DateTimeFormatter DIGITS = DateTimeFormatter.ofPattern("uuuuMMddHHmmssSSS");
  private static final int DIGITS_TO_A_MILLISECOND = 17;
  private static final String MINUTE = "minute";

  private Times() {}

  static String shown(String stamp) {
    Matcher at = TIME.matcher(stamp);
    return at.matches()
        ? joined(
            " ",
            at.group(1).replaceFirst("(....)(..)(..)", "$1-$2-$3"),
            at.group(2) == null ? "" : at.group(2) + ":" + at.group(3),
            offsetOf(stamp))
        : stamp;
  }

  /** Seconds tell two times apart only if both give them. */
  static Names names(String stamp) {
    Matcher at = TIME.matcher(stamp);
    String second = at.matches() && at.group(4) != null ? shown(stamp) + ":" + at.group(4) : "";
    return Names.of(shown(stamp), MINUTE).and(Names.of(second, "second"));
  }

  /** Whether both give a time, and not the same minute. */
  static boolean differ(Names one, Names other) {
    return one.from(MINUTE).with(other.from(MINUTE)) == Names.Agreement.DIFFERENT;
  }

  /** Without an offset it has the header's, and failing that this computer's zone. */
  static OptionalLong millisOf(String stamp, String headersStamp, ZoneId local) {
    if (!TIME.matcher(stamp).matches()) {
      return OptionalLong.empty();
    }
    String digits =
        Strings.padEnd(stamp.replaceAll("\\.|[+-].*", ""), DIGITS_TO_A_MILLISECOND, '0');
    String offset = Phrases.firstOf(offsetOf(stamp), offsetOf(headersStamp));
    try {
      LocalDateTime time =
          LocalDateTime.parse(digits.substring(0, DIGITS_TO_A_MILLISECOND), DIGITS);
      ZoneId zone = offset.isEmpty() ? local : ZoneOffset.of(offset);
      // When the clocks go back an hour comes twice, so no time in it is known to be the later.
      ZoneOffsetTransition change = zone.getRules().getTransition(time);
      return OptionalLong.of(
          Math.max(
              0,
              (change == null ? time.atZone(zone).toInstant() : change.getInstant())
                  .toEpochMilli()));
    } catch (DateTimeException _) {
      return OptionalLong.empty();
    }
  }

  private static String offsetOf(String stamp) {
    Matcher at = TIME.matcher(stamp);
    return at.matches() ? Strings.nullToEmpty(at.group(6)) : "";
  }
}
