package org.chainmail.web.patch;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.nio.charset.Charset;
import java.util.Locale;
import org.chainmail.web.compiler.Patch;
import org.teavm.jso.core.JSString;

/**
 * TeaVM's formatter brings calendars and currencies into the download, so only %s, %d and %n are
 * known. Its strings cannot indent.
 */
@Patch("java.lang.String")
public final class StringPatch {
  private StringPatch() {}

  @Patch.Static
  public static String format(String format, Object[] values) {
    return Strings.lenientFormat(format.replace("%n", "\n").replace("%d", "%s"), values);
  }

  @Patch.Static
  public static String format(Locale locale, String format, Object[] values) {
    return format(format, values);
  }

  public static String formatted(String format, Object[] values) {
    return format(format, values);
  }

  /** Only to the right, and for lines that end in a line feed. */
  public static String indent(String text, int spaces) {
    String margin = " ".repeat(spaces);
    String lines = text.endsWith("\n") ? text.substring(0, text.length() - 1) : text;
    return text.isEmpty() ? "" : margin + lines.replace("\n", "\n" + margin) + "\n";
  }

  /** TeaVM's first unpacks a table of all Unicode. No caller has a locale of its own. */
  public static String toLowerCase(String text, Locale locale) {
    return JSString.valueOf(text).toLowerCase().stringValue();
  }

  public static byte[] getBytes(String text, Charset charset) {
    return CharsetPatch.encode(charset, text);
  }

  public static boolean isBlank(String text) {
    return stripLeading(text).isEmpty();
  }

  /** JavaScript's white space is not Java's. */
  public static String strip(String text) {
    return stripLeading(stripTrailing(text));
  }

  public static String stripLeading(String text) {
    return whitespace().trimLeadingFrom(text);
  }

  public static String stripTrailing(String text) {
    return whitespace().trimTrailingFrom(text);
  }

  private static CharMatcher whitespace() {
    return CharMatcher.forPredicate(Character::isWhitespace);
  }
}
