package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.RecordTable;
import org.chainmail.storage.Records;
import org.chainmail.storage.SavedTable;
import org.jspecify.annotations.Nullable;

/**
 * Records, each with the time of its last change. The latest are in a table of a bounded size. The
 * others are shelved among the facts, where they cost no heap and no time at a start. For one
 * thread.
 */
final class TimedRecords {
  private static final int SHELVED = 'i'; // key -> record, unless the table has a newer one
  private static final byte[] SHELVED_THROUGH = {'I'};

  /** One in this many of a part's records goes at each visit. */
  private static final int SHELVED_SHARE = 8;

  private record Aged(long time, Hash key) {}

  private final SavedTable table;
  private final long mostTableBytes;
  private final Records facts;
  private final Bookmarks bookmarks;
  private final Encoder scratch = new Encoder();
  private final Patches patches = new Patches();
  private boolean patching;

  /** No record on the shelf is from after this time. */
  private long shelvedThrough;

  private int nextPart;

  TimedRecords(SavedTable table, long mostTableBytes, Records facts, Bookmarks bookmarks) {
    this.table = table;
    this.mostTableBytes = mostTableBytes;
    this.facts = facts;
    this.bookmarks = bookmarks;
    byte[] stored = facts.get(RECORDS, SHELVED_THROUGH);
    shelvedThrough = stored == null ? -1 : Longs.fromByteArray(stored);
  }

  long tableBytes() {
    return table.records().usedBytes();
  }

  void prefetch(List<Hash> keys) {
    table.records().prefetch(keys);
  }

  /** Valid until the next change. */
  @Nullable ByteBuffer get(Hash key) {
    ByteBuffer stored = find(key, -1);
    return stored == null ? null : stored.position(Long.BYTES);
  }

  boolean wasPutSince(long time, Hash key) {
    ByteBuffer stored = find(key, time);
    return stored != null && stored.getLong() > time;
  }

  /** It may miss one that has not changed since that time, which spares most listings the disk. */
  private @Nullable ByteBuffer find(Hash key, long since) {
    ByteBuffer recent = table.records().view(key);
    if (recent != null || shelvedThrough <= since) {
      return recent;
    }
    byte[] shelved = facts.get(RECORDS, shelfKey(key));
    return shelved == null ? null : ByteBuffer.wrap(shelved);
  }

  void put(Hash key, UnaryOperator<Encoder> record) {
    ByteBuffer next = record.apply(scratch.u64(bookmarks.nextTime())).drain();
    byte[] old = patching ? table.records().get(key, Integer.MAX_VALUE) : null;
    if (old == null) {
      table.put(key, next);
    } else {
      table.logStep(key, patches.between(old, next));
      table.records().put(key, next);
    }
  }

  /** Release 0.6.0 cannot load the table from then on. */
  void allowPatches() {
    patching = true;
  }

  static void redo(RecordTable table, Hash key, ByteBuffer patch) {
    byte[] old = table.get(key, Integer.MAX_VALUE);
    if (old != null) {
      table.put(key, Patches.apply(old, patch));
    }
  }

  void remove(Hash key) {
    table.remove(key);
    Changes deletion = new Changes();
    deletion.delete(RECORDS, shelfKey(key));
    facts.write(deletion);
  }

  /** Makes the table fit its bound, or moves about so many bytes towards that. */
  void shelve(long mostBytes) {
    long goal = Math.max(mostTableBytes, tableBytes() - mostBytes);
    long before = shelvedThrough;
    while (tableBytes() > goal) {
      shelveOldestIn(nextPart);
      nextPart = (nextPart + 1) % RecordTable.PARTS;
    }
    if (shelvedThrough > before) {
      facts.write(Changes.of(RECORDS, SHELVED_THROUGH, Longs.toByteArray(shelvedThrough)));
    }
  }

  private void shelveOldestIn(int part) {
    List<Aged> all = new ArrayList<>();
    table.records().forEachIn(part, (key, record) -> all.add(new Aged(record.getLong(), key)));
    all.sort(Comparator.comparingLong(Aged::time).thenComparing(Aged::key));
    for (Aged old : all.subList(0, Math.ceilDiv(all.size(), SHELVED_SHARE))) {
      byte[] record = Objects.requireNonNull(table.records().get(old.key, Integer.MAX_VALUE));
      facts.write(Changes.of(RECORDS, shelfKey(old.key), record));
      table.remove(old.key);
      shelvedThrough = Math.max(shelvedThrough, old.time);
    }
  }

  private static byte[] shelfKey(Hash key) {
    return new Encoder(1 + Hash.BYTES).u8(SHELVED).hash(key).toBytes();
  }
}
