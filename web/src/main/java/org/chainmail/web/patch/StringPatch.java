package org.chainmail.web.patch;

import java.util.Formatter;
import org.chainmail.web.compiler.Patch;

/** TeaVM's formatter does not know "%n". */
@Patch("java.lang.String")
public final class StringPatch {
  private StringPatch() {}

  @Patch.Static
  public static String format(String format, Object[] values) {
    return new Formatter().format(format.replace("%n", "\n"), values).toString();
  }

  public static String formatted(String format, Object[] values) {
    return format(format, values);
  }
}
