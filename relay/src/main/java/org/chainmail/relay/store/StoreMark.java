package org.chainmail.relay.store;

import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Level;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.SavedTable;

/**
 * How far a store's files have come.
 *
 * @param isOld whether its conversations are still in the tables of format 1 or 2
 * @param position that of the last command that it holds
 */
record StoreMark(
    boolean isOld,
    Level level,
    long position,
    long entryCount,
    long entriesEnd,
    SavedTable.Progress table,
    long chunksEnd,
    long wrapsEnd) {
  /** Each later level has the next, so that a release refuses a store whose level it lacks. */
  private static final int FORMAT_OF_LEVEL_ONE = 3;

  private static final byte[] KEY = Table.META.key().toBytes();

  /** Throws {@link MalformedException} for an unknown format, which is no damage. */
  static StoreMark of(Database database) {
    byte[] stored = database.get(Table.META, KEY);
    return stored == null
        ? new StoreMark(false, Level.ONE, 0, 0, 0, SavedTable.Progress.NONE, 0, 0)
        : Decoder.whole(stored, "shard", StoreMark::read);
  }

  private static StoreMark read(Decoder in) {
    int version = in.u8();
    if (version < 1 || version > formatOf(Level.NEWEST)) {
      throw in.malformed(
          "has disk format " + version + "; this release reads 1 to " + formatOf(Level.NEWEST));
    }
    long position = in.u64();
    long entryCount = version == 1 ? 0 : in.u64();
    if (version < FORMAT_OF_LEVEL_ONE) {
      return new StoreMark(
          true, Level.ONE, position, entryCount, 0, SavedTable.Progress.NONE, 0, 0);
    }
    Level level = new Level(version - FORMAT_OF_LEVEL_ONE + 1);
    boolean hasAllLogs = keepsPayloadsInLogs(level);
    return new StoreMark(
        false,
        level,
        position,
        entryCount,
        in.u64(),
        SavedTable.Progress.read(in),
        hasAllLogs ? in.u64() : 0,
        hasAllLogs ? in.u64() : 0);
  }

  /** Whether chunks and wraps go to logs of their own, which release 0.6.0 cannot read. */
  static boolean keepsPayloadsInLogs(Level level) {
    return level.isAtLeast(Level.FOUR);
  }

  private static int formatOf(Level level) {
    return FORMAT_OF_LEVEL_ONE + level.number() - 1;
  }

  Changes asChanges() {
    Encoder out = new Encoder().u8(formatOf(level)).u64(position).u64(entryCount).u64(entriesEnd);
    table.write(out);
    if (keepsPayloadsInLogs(level)) {
      out.u64(chunksEnd).u64(wrapsEnd);
    }
    return Changes.of(Table.META, KEY, out.toBytes());
  }
}
