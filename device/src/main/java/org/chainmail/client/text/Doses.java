package org.chainmail.client.text;

import com.google.common.base.CharMatcher;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Unicode's ordering hands a number to the word before it. That is right for a bed's number, and
 * wrong for "أعط 5 mg", where it parts the 5 from its unit. So an amount that follows right-to-left
 * writing and has a Latin unit gets a left-to-right mark, which every way of showing text obeys.
 */
final class Doses {
  private static final char LEFT_TO_RIGHT_MARK = 0x200e;
  private static final CharMatcher BEFORE_RIGHT_TO_LEFT = CharMatcher.inRange('\0', (char) 0x058f);
  private static final CharMatcher AMOUNT =
      CharMatcher.inRange('0', '9').or(CharMatcher.anyOf(".,/:-+<>≤≥"));

  /** Inside a number only, as in "0·5", "1'000" or "2–4". */
  private static final CharMatcher BETWEEN_DIGITS = CharMatcher.anyOf("\u066b\u066c·'’–−×⁄");

  private static final CharMatcher SPACE = CharMatcher.anyOf(" \u00a0\u2009\u202f");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** After a digit. A percentage counts if it is a strength, as in "0.9 % NaCl". */
  private static final Pattern UNIT =
      Pattern.compile(
          "[0-9][ \u00a0\u2009\u202f]?(?:\\x25[ \u00a0]?[a-z]|(?:"
              + "[mµμunk]?g|mcg|gm|(?:micro|milli|nano)?grams?|[mµμd]?l|cc|i?u|units?|[mµμn]?mol|meq"
              + "|mmhg|cmh2o|kpa|[cm]m|bpm|°[cf]|kcal|(?<= )j|fr|x|h|hrs?|hours?|mins?|minutes?|days?"
              + "|tabs?|tablets?|caps?|capsules?|puffs?|drops?|amps?|vials?)(?![a-z]))",
          Pattern.CASE_INSENSITIVE);

  private Doses() {}

  static String keptWithUnits(String text) {
    if (BEFORE_RIGHT_TO_LEFT.matchesAllOf(text)) {
      return text;
    }
    StringBuilder marked = new StringBuilder();
    int copied = 0;
    int lastUnit = 0;
    for (Matcher unit = UNIT.matcher(text); unit.find(); lastUnit = unit.end() - 1) {
      int start = startOfAmount(text, unit.start());
      if (followsRightToLeft(text, lastUnit, start)) {
        marked.append(text, copied, start).append(LEFT_TO_RIGHT_MARK);
        copied = start;
      }
    }
    return marked.append(text, copied, text.length()).toString();
  }

  private static int startOfAmount(String text, int lastDigit) {
    int start = lastDigit;
    while (start > 0 && (AMOUNT.matches(text.charAt(start - 1)) || joinsDigits(text, start - 1))) {
      start--;
    }
    while (",/:".indexOf(text.charAt(start)) >= 0) {
      start++; // That belongs to the word before.
    }
    return start;
  }

  /** A space does so only before three digits, since "bed 4 10 mg" holds two numbers. */
  private static boolean joinsDigits(String text, int at) {
    int end = DIGIT.negate().indexIn(text, at + 1);
    int digitsAfter = (end < 0 ? text.length() : end) - at - 1;
    return at > 0
        && DIGIT.matches(text.charAt(at - 1))
        && (SPACE.matches(text.charAt(at))
            ? digitsAfter == 3
            : digitsAfter > 0 && BETWEEN_DIGITS.matches(text.charAt(at)));
  }

  private static boolean followsRightToLeft(String text, int from, int position) {
    for (int i = position; i > from; ) {
      int letter = text.codePointBefore(i);
      i -= Character.charCount(letter);
      byte direction = Character.getDirectionality(letter);
      if (direction == Character.DIRECTIONALITY_RIGHT_TO_LEFT
          || direction == Character.DIRECTIONALITY_RIGHT_TO_LEFT_ARABIC) {
        return true;
      }
      if (direction == Character.DIRECTIONALITY_LEFT_TO_RIGHT || letter == '\n') {
        return false;
      }
    }
    return false;
  }
}
