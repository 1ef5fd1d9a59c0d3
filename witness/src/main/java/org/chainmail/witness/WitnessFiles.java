package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.DeferredRecords;
import org.chainmail.storage.Folder;
import org.chainmail.storage.RecordLog;
import org.chainmail.storage.Records;
import org.chainmail.storage.SavedTable;

/**
 * A table of records, each with the time of its last change, and the facts that seldom change.
 * Writes gather in memory until a {@link #cut}. Its commit makes the table's log durable, and only
 * then writes the facts to the database, in one batch with the log's end. For one thread, and
 * another that commits.
 */
final class WitnessFiles implements AutoCloseable {
  private static final byte[] MARK = {'m'}; // -> the table's progress, and the bookmarks

  /** Earlier releases kept each conversation in the database, and a log of changes beside them. */
  private static final byte[] OLD_CONVERSATIONS = {'d'};

  private static final byte[] OLD_CHANGES = {'t'};
  private static final int CONVERTED_BYTES_AT_A_TIME = 16 << 20;

  /** Besides making room for what has just changed. */
  private static final int SHELVED_BYTES_AT_A_TIME = 1 << 20;

  /** A start then reads from 3 to 6 times the table's size. */
  private static final double COPIED_FOR_EACH_CHANGED_BYTE = 0.5;

  /** Less than one scratch file. */
  private static final int LEAST_HEAP_BYTES = 32 << 20;

  private record Mark(SavedTable.Progress table, Bookmarks bookmarks) {}

  private final Database database;
  private final SyncedCommits commits;
  private final DeferredRecords facts;
  private final SavedTable table;
  private final Bookmarks bookmarks;
  private final TimedRecords records;
  private boolean shelves;
  private long droppedBefore;

  /** Until it may shelve, a table that far outgrows {@code tableBytes} is paged to the folder. */
  WitnessFiles(Database database, Folder folder, long tableBytes, RandomGenerator random) {
    this.database = database;
    commits = new SyncedCommits(database, folder);
    facts = new DeferredRecords(database);
    Mark mark = readMark(random);
    bookmarks = mark.bookmarks;
    table =
        new SavedTable(
            folder,
            new AtomicLong(Math.max(LEAST_HEAP_BYTES, tableBytes * 3 / 2)),
            mark.table,
            COPIED_FOR_EACH_CHANGED_BYTE,
            TimedRecords::redo);
    records = new TimedRecords(table, tableBytes, facts, bookmarks);
    commits.sync();
    dropBefore(mark.table.start());
    convert();
  }

  private Mark readMark(RandomGenerator random) {
    byte[] stored = database.get(RECORDS, MARK);
    return stored == null
        ? new Mark(SavedTable.Progress.NONE, new Bookmarks(random))
        : Decoder.whole(
            stored,
            "witness's store",
            in -> {
              in.version();
              return new Mark(SavedTable.Progress.read(in), Bookmarks.read(in, random));
            });
  }

  /** Nothing is served until the old records are gone, so a crash only starts this again. */
  private void convert() {
    long before = table.log().end();
    database.scan(
        RECORDS,
        OLD_CONVERSATIONS,
        (key, record) -> {
          records.put(Hash.digest(Arrays.copyOfRange(key, 1, key.length)), out -> out.raw(record));
          if (table.log().unflushedBytes() > CONVERTED_BYTES_AT_A_TIME) {
            cut(false).run();
          }
          return true;
        });
    if (table.log().end() > before) {
      cut(true).run();
      database.deleteAll(RECORDS, OLD_CHANGES);
      database.deleteAll(RECORDS, OLD_CONVERSATIONS);
      database.rewrite(RECORDS, OLD_CONVERSATIONS);
    }
  }

  Records facts() {
    return facts;
  }

  Bookmarks bookmarks() {
    return bookmarks;
  }

  TimedRecords records() {
    return records;
  }

  /** Once no earlier release can open this disk. */
  void allowShelving() {
    shelves = true;
  }

  /**
   * Gives the commit of all writes so far, which must have run before the next cut. They then
   * survive a loss of power.
   */
  Runnable cut(boolean evenIfUnchanged) {
    if (table.log().unflushedBytes() + facts.openBytes() == 0 && !evenIfUnchanged) {
      return () -> {};
    }
    if (shelves) {
      records.shelve(2 * table.log().unflushedBytes() + SHELVED_BYTES_AT_A_TIME);
    }
    while (table.copyNextPart()) {}
    SavedTable.Progress progress = table.cut();
    byte[] mark = bookmarks.commit(progress.write(new Encoder().version())).toBytes();
    facts.cut();
    return () -> {
      table.log().flush();
      facts.commit(commits.next(Changes.of(RECORDS, MARK, mark)));
      commits.sync();
      if (progress.start() - droppedBefore >= RecordLog.FILE_BYTES) {
        dropBefore(progress.start());
      }
    };
  }

  /** An older mark would still need those files, so the last must have been synced. */
  private void dropBefore(long address) {
    table.log().dropBefore(address);
    droppedBefore = address;
  }

  /** Drops what is not committed, and leaves the database open. */
  @Override
  public void close() {
    table.close();
  }
}
