package org.chainmail.web.patch;

import com.google.common.base.Splitter;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks. */
@Patch("java.lang.Character")
public final class CharacterPatch {
  private CharacterPatch() {}

  @Patch.Static
  public static String toString(int codePoint) {
    return new String(Character.toChars(codePoint));
  }

  @Patch.Static
  public static byte getDirectionality(int codePoint) {
    return Objects.requireNonNull(Directions.RUNS.floorEntry(codePoint)).getValue();
  }

  /** By a table, which {@link org.chainmail.web.compiler.UnicodeTables} fills in. */
  private static final class Directions {
    static final NavigableMap<Integer, Byte> RUNS = new TreeMap<>();

    static {
      Splitter.on(',')
          .withKeyValueSeparator('=')
          .split(table())
          .forEach((start, value) -> RUNS.put(Integer.valueOf(start), Byte.valueOf(value)));
    }

    private static native String table();
  }
}
