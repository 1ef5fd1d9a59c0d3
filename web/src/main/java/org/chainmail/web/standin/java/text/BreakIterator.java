package org.chainmail.web.standin.java.text;

import java.util.Locale;

/**
 * Finds where a line may break, which browsers do not tell scripts. It knows only the safest place,
 * after white space, so it never parts a number.
 */
public final class BreakIterator {
  private String text = "";

  private BreakIterator() {}

  public static BreakIterator getLineInstance(Locale locale) {
    return new BreakIterator();
  }

  public void setText(String text) {
    this.text = text;
  }

  public int preceding(int offset) {
    int at = offset - 1;
    while (at > 0 && !Character.isWhitespace(text.charAt(at - 1))) {
      at--;
    }
    return at;
  }
}
