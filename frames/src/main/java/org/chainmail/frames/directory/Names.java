package org.chainmail.frames.directory;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import org.chainmail.frames.Folding;

/** When two names count as one. */
public final class Names {
  private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(" .,'-");

  private Names() {}

  /** Equal for names that differ only in case, accents, spacing or punctuation. */
  public static String key(String name) {
    return PUNCTUATION.removeFrom(Folding.fold(name));
  }

  public static boolean same(String name, String other) {
    return name.equals(other) || key(name).equals(key(other));
  }

  /** As {@link #key}, but what stands between two digits counts: Ward 1.1 is not Ward 11. */
  public static String roleKey(String name) {
    StringBuilder key = new StringBuilder();
    StringBuilder skipped = new StringBuilder();
    boolean afterDigit = false;
    for (char c : Folding.fold(name).toCharArray()) {
      if (PUNCTUATION.matches(c)) {
        skipped.append(c);
        continue;
      }
      if (afterDigit && Character.isDigit(c) && !skipped.isEmpty()) {
        String signs = CharMatcher.is(' ').removeFrom(skipped);
        key.append(signs.isEmpty() ? " " : signs);
      }
      key.append(c);
      skipped.setLength(0);
      afterDigit = Character.isDigit(c);
    }
    return key.toString();
  }

  /** As {@link #roleKey}, but without brackets, dashes and all other punctuation. */
  public static String looseRoleKey(String name) {
    return roleKey(name.replaceAll("(?<!\\d\\s?)\\p{P}|\\p{P}(?!\\s?\\d)", ""));
  }

  /** Whether what was typed names a role. It may leave accents out, but not have others. */
  public static boolean sameRole(String name, String typed) {
    return roleKey(name).equals(roleKey(typed))
        && (onlyOmits(letters(typed), letters(name)) || sameLetters(Folding.fold(name), typed));
  }

  /** With the same accents and vowel signs, in any case or width. */
  public static boolean sameLetters(String name, String other) {
    return letters(name).equals(letters(other));
  }

  private static boolean onlyOmits(String part, String whole) {
    int found = 0;
    for (int i = 0; i < whole.length() && found < part.length(); i++) {
      found += whole.charAt(i) == part.charAt(found) ? 1 : 0;
    }
    return found == part.length();
  }

  private static String letters(String name) {
    StringBuilder letters = new StringBuilder();
    for (int c :
        Normalizer.normalize(name.replace('´', '\''), Normalizer.Form.NFKD)
            .codePoints()
            .toArray()) {
      if (Character.isLetter(c) || Character.getType(c) == Character.NON_SPACING_MARK) {
        letters.appendCodePoint(Character.toLowerCase(Character.toUpperCase(c)));
      }
    }
    // The capitals of these are SS and the Turkish İ.
    return letters.toString().replace("ß", "ss").replace("i\u0307", "i");
  }

  /** As {@link #same}, but accents may only be left out: other accents make another name. */
  public static boolean samePerson(String name, String other) {
    String accents = accents(name);
    String others = accents(other);
    return same(name, other) && (accents.isEmpty() || others.isEmpty() || accents.equals(others));
  }

  /** Each accent, after the number of letters that come before it. */
  private static String accents(String name) {
    StringBuilder found = new StringBuilder();
    int letters = 0;
    for (int c : Normalizer.normalize(name, Normalizer.Form.NFD).codePoints().toArray()) {
      if (Character.getType(c) == Character.NON_SPACING_MARK) {
        found.append(letters).appendCodePoint(c);
      } else if (Character.isLetter(c)) {
        letters++;
      }
    }
    return found.toString();
  }
}
