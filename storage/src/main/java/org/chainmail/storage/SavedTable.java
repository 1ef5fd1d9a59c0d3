package org.chainmail.storage;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * A {@link RecordTable}, and the log from which a start rebuilds it. That holds each change, and
 * between them copies of the table's parts in turn. Once a pass has copied every part, all that was
 * logged before it began can go. Changes, copies and cuts take turns.
 *
 * <pre>
 * u8 1, key, the whole record
 * u8 2, key, a step that only the table's owner understands
 * u8 3, key: it has no record any longer
 * </pre>
 */
public final class SavedTable implements AutoCloseable {
  private static final String LOG = "table";
  private static final byte WHOLE = 1;
  private static final byte STEP = 2;
  private static final byte REMOVED = 3;
  private static final int KEY_END = 1 + Hash.BYTES;
  private static final int REDONE_AT_A_TIME = 64;

  /**
   * How far the log has come.
   *
   * @param start where the last complete pass began
   * @param passStart where the present one did
   */
  public record Progress(long start, long passStart, int nextPart, long end) {
    public static final Progress NONE = new Progress(0, 0, 0, 0);

    public static Progress read(Decoder in) {
      return new Progress(in.u64(), in.u64(), in.u32(), in.u64());
    }

    public Encoder write(Encoder out) {
      return out.u64(start).u64(passStart).u32(nextPart).u64(end);
    }
  }

  /** Applies a logged step again. If its record is missing, a later copy holds the step. */
  public interface Steps {
    void redo(RecordTable table, Hash key, ByteBuffer step);
  }

  private final RecordTable table;
  private final RecordLog log;
  private final double copiedForEachChangedByte;
  private ByteBuffer change = ByteBuffer.allocate(0);
  private long start;
  private long passStart;
  private int nextPart;
  private double owedBytes;

  /**
   * Loads the table.
   *
   * @param copiedForEachChangedByte copying more makes a start read less: at 1, from 2 to 4 times
   *     the table's size, and at 2, from 1.5 to 3 times
   */
  public SavedTable(
      Folder folder,
      AtomicLong heapBudget,
      Progress saved,
      double copiedForEachChangedByte,
      Steps steps) {
    this.copiedForEachChangedByte = copiedForEachChangedByte;
    log = new RecordLog(folder, LOG, saved.end);
    table = new RecordTable(folder, heapBudget);
    start = saved.start;
    passStart = saved.passStart;
    nextPart = saved.nextPart;
    try {
      List<ByteBuffer> changes = new ArrayList<>();
      log.scan(
          start,
          saved.end,
          (_, logged) -> {
            changes.add(logged);
            if (changes.size() == REDONE_AT_A_TIME) {
              redoAll(changes, steps);
            }
          });
      redoAll(changes, steps);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** See {@link RecordLog#check}. */
  public static void check(Folder snapshot, Progress saved, Set<String> toRead) {
    RecordLog.check(snapshot, LOG, saved.start, saved.end, toRead);
  }

  private void redoAll(List<ByteBuffer> changes, Steps steps) {
    table.prefetch(Lists.transform(changes, SavedTable::keyOf));
    for (ByteBuffer logged : changes) {
      ByteBuffer rest = logged.slice(KEY_END, logged.limit() - KEY_END);
      if (logged.get(0) == WHOLE) {
        table.put(keyOf(logged), rest);
      } else if (logged.get(0) == REMOVED) {
        table.remove(keyOf(logged));
      } else {
        steps.redo(table, keyOf(logged), rest);
      }
    }
    changes.clear();
  }

  private static Hash keyOf(ByteBuffer logged) {
    return new Hash(logged.getLong(1), logged.getLong(9), logged.getLong(17), logged.getLong(25));
  }

  /** What is put there directly must have been {@linkplain #logStep logged as steps}. */
  public RecordTable records() {
    return table;
  }

  /** Consumes the record. */
  public void put(Hash key, ByteBuffer record) {
    boolean replaced = table.put(key, record);
    int bytes = append(WHOLE, key, record);
    owedBytes += replaced ? copiedForEachChangedByte * bytes : 0;
  }

  /** Release 0.4.0 cannot load a log in which this has been done. */
  public void remove(Hash key) {
    int length = table.remove(key);
    if (length >= 0) {
      owedBytes +=
          copiedForEachChangedByte * (length + append(REMOVED, key, ByteBuffer.allocate(0)));
    }
  }

  /** Consumes the step. */
  public void logStep(Hash key, ByteBuffer step) {
    owedBytes += copiedForEachChangedByte * append(STEP, key, step);
  }

  private int append(byte kind, Hash key, ByteBuffer rest) {
    int bytes = KEY_END + rest.remaining();
    change = change.capacity() < bytes ? ByteBuffer.allocate(2 * bytes) : change.clear();
    change.put(kind).putLong(key.a()).putLong(key.b()).putLong(key.c()).putLong(key.d());
    log.append(change.put(rest).flip());
    return bytes;
  }

  /** Copies one part, if the changes so far call for it. Gives whether to ask again. */
  public boolean copyNextPart() {
    if (owedBytes <= 0) {
      return false;
    }
    if (nextPart == 0) {
      passStart = log.end();
    }
    table.forEachIn(nextPart, (key, record) -> owedBytes -= append(WHOLE, key, record));
    nextPart = (nextPart + 1) % RecordTable.PARTS;
    if (nextPart == 0) {
      start = passStart;
      owedBytes = Math.min(0, owedBytes);
    }
    return nextPart != 0;
  }

  /** See {@link RecordLog#cut}. */
  public Progress cut() {
    return new Progress(start, passStart, nextPart, log.cut());
  }

  public RecordLog log() {
    return log;
  }

  @Override
  public void close() {
    log.close();
    table.returnBudget();
  }
}
