package org.chainmail.page;

import static org.chainmail.client.content.Excerpt.MOST_CHARS;

import org.chainmail.client.content.Excerpt;

/**
 * Two versions of a message, to be read side by side. Only an end that both have is left out, so a
 * correction never looks smaller than it is.
 */
record Contrast(String withdrawn, String standing) {
  static Contrast of(String withdrawn, String standing) {
    int longest = Math.max(withdrawn.length(), standing.length());
    int chars = MOST_CHARS - (longest - withdrawn.length());
    if (longest > MOST_CHARS && chars > 0) {
      String rest = withdrawn.substring(Excerpt.keptOf(withdrawn, chars));
      int kept = standing.length() - rest.length();
      if (standing.endsWith(rest)
          && kept > 0
          && rest.length() < withdrawn.length()
          && Excerpt.keptOf(standing, kept) == kept) {
        return new Contrast(Excerpt.of(withdrawn, chars), Excerpt.of(standing, kept));
      }
    }
    return new Contrast(wholeOrNone(withdrawn), wholeOrNone(standing));
  }

  private static String wholeOrNone(String text) {
    return text.length() <= MOST_CHARS ? text : Excerpt.POINTER;
  }
}
