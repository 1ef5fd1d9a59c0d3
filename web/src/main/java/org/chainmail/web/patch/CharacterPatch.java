package org.chainmail.web.patch;

import com.google.common.base.Splitter;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks, or has from another edition of Unicode. */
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

  @Patch.Static
  public static int getType(int codePoint) {
    return Objects.requireNonNull(Types.RUNS.floorEntry(codePoint)).getValue();
  }

  /** Of a table, which {@link org.chainmail.web.compiler.UnicodeTables} fills in. */
  private static NavigableMap<Integer, Byte> runs(String table) {
    NavigableMap<Integer, Byte> runs = new TreeMap<>();
    int start = 0;
    for (String run : Splitter.on(',').split(table)) {
      start += Integer.parseInt(run.substring(1));
      runs.put(start, (byte) (run.charAt(0) - 'A'));
    }
    return runs;
  }

  private static final class Directions {
    static final NavigableMap<Integer, Byte> RUNS = runs(table());

    private static native String table();
  }

  private static final class Types {
    static final NavigableMap<Integer, Byte> RUNS = runs(table());

    private static native String table();
  }
}
