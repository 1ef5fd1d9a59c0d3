package org.chainmail.client.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.stream.Collectors;

/**
 * Makes other people's text safe to show. A direction override can make "10 mg" read "01 mg", or
 * one name read as another, so it becomes a visible mark. The formatting that keyboards and address
 * books add is kept where it can do no such thing, and left out elsewhere.
 */
public final class Legible {
  private static final int LEFT_TO_RIGHT_MARK = 0x200e;

  private static final CharMatcher DIRECTION_MARKS =
      between(0x200e, 0x200f).or(between(0x061c, 0x061c));

  /** What can steer a terminal, or reorder whole runs of text. Only the line feed is spared. */
  public static final CharMatcher STEERING =
      CharMatcher.javaIsoControl()
          .and(CharMatcher.isNot('\n'))
          .or(between(0x2028, 0x202e)) // Line separators, embeddings and overrides
          .or(between(0x2066, 0x206f)); // Isolates, and the deprecated shaping controls

  /** These come round pasted names and numbers, which read in the same order without them. */
  private static final CharMatcher BRACKETS = between(0x202a, 0x202d).or(between(0x2066, 0x2069));

  private static final CharMatcher LINE_BREAKS = between(0x2028, 0x2029);
  private static final CharMatcher UNSHOWABLE =
      STEERING.and(CharMatcher.isNot('\t')).and(BRACKETS.negate());
  private static final CharMatcher PLAIN = between(' ', '~');
  private static final int LONGEST_PADDING = 8;
  private static final char MARK = '�';

  private Legible() {}

  /** A message, with its lines and tabs kept. Show each line in its own direction. */
  public static String text(String text) {
    if (PLAIN.matchesAllOf(text)) {
      return text;
    }
    String lines = LINE_BREAKS.replaceFrom(text.replace("\r\n", "\n"), '\n');
    return withHarmlessFormatting(UNSHOWABLE.replaceFrom(lines, MARK));
  }

  /** A name, a title or a file name, which must not pass for two lines. */
  public static String line(String text) {
    String collapsed = CharMatcher.whitespace().trimAndCollapseFrom(text(text), ' ');
    return PLAIN.matchesAllOf(collapsed) ? collapsed : withHarmlessFormatting(collapsed);
  }

  /**
   * Leaves out the formatting that could turn a line, or split a number, unseen. What else steers
   * is left for the caller to escape. A dose is kept with its unit.
   */
  public static String withHarmlessFormatting(String formatted) {
    return Doses.keptWithUnits(withHarmlessMarks(BRACKETS.removeFrom(formatted)));
  }

  private static String withHarmlessMarks(String text) {
    return DIRECTION_MARKS.matchesNoneOf(text)
        ? text
        : Splitter.on('\n')
            .splitToStream(text)
            .map(Legible::lineWithHarmlessMarks)
            .collect(Collectors.joining("\n"));
  }

  /**
   * A mark may only repeat the direction of the writing before it, or else hold a number to LTR.
   */
  private static String lineWithHarmlessMarks(String line) {
    int[] visible = DIRECTION_MARKS.removeFrom(line).codePoints().toArray();
    boolean rightToLeft = false;
    for (int i = visible.length - 1; i >= 0; i--) {
      rightToLeft = leadsRightToLeft(visible[i], rightToLeft);
    }
    StringBuilder kept = new StringBuilder(line.length());
    int next = 0;
    for (int c : line.codePoints().toArray()) {
      if (!Character.isBmpCodePoint(c) || !DIRECTION_MARKS.matches((char) c)) {
        rightToLeft = leadsRightToLeft(c, rightToLeft);
        next++;
        kept.appendCodePoint(c);
      } else if (!splitsNumber(visible, next)
          && (c == LEFT_TO_RIGHT_MARK ? next > 0 || !rightToLeft : rightToLeft)) {
        kept.appendCodePoint(c);
      }
    }
    return kept.toString();
  }

  private static boolean leadsRightToLeft(int c, boolean otherwise) {
    return switch (Character.getDirectionality(c)) {
      case Character.DIRECTIONALITY_LEFT_TO_RIGHT -> false;
      case Character.DIRECTIONALITY_RIGHT_TO_LEFT,
          Character.DIRECTIONALITY_RIGHT_TO_LEFT_ARABIC,
          Character.DIRECTIONALITY_ARABIC_NUMBER ->
          true;
      default -> otherwise;
    };
  }

  /** Whether a number goes on at both sides of a position, as in "1|0", "1|.5" or "1.|5". */
  private static boolean splitsNumber(int[] text, int position) {
    return reachesDigit(text, position - 1, -1) && reachesDigit(text, position, 1);
  }

  private static boolean reachesDigit(int[] text, int start, int step) {
    int i = start;
    for (int passed = 0;
        passed < LONGEST_PADDING && i >= 0 && i < text.length;
        passed++, i += step) {
      int type = Character.getType(text[i]);
      if (".,٫٬".indexOf(text[i]) < 0
          && type != Character.FORMAT
          && type != Character.NON_SPACING_MARK) {
        return type == Character.DECIMAL_DIGIT_NUMBER;
      }
    }
    return i >= 0 && i < text.length; // So long a run of invisible characters hides something.
  }

  private static CharMatcher between(int first, int last) {
    return CharMatcher.inRange((char) first, (char) last);
  }
}
