package org.chainmail.relay.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Folder;
import org.chainmail.storage.RecordTable;
import org.chainmail.storage.SavedTable;
import org.chainmail.storage.StorageException;

/**
 * Every conversation's {@link ChainRecord} by its founding hash, in a {@link SavedTable}. Any
 * thread may {@link #read}. A message is logged as a step:
 *
 * <pre>u64 index, u64 address, u64 ordinal, what it changes in the record</pre>
 */
final class ChainTable {
  private static final int STEP_AT = 3 * Long.BYTES;
  private static final int COPIED_FOR_EACH_CHANGED_BYTE = 2;

  private final ChainRecord edited = new ChainRecord(null);
  private final byte[] message = new byte[STEP_AT + ChainRecord.STEP_BYTES];
  private final ByteBuffer messageView = ByteBuffer.wrap(message);
  private final SavedTable saved;
  private Hash editedKey = Hash.ZERO;

  ChainTable(Folder folder, AtomicLong heapBudget, SavedTable.Progress progress) {
    saved = new SavedTable(folder, heapBudget, progress, COPIED_FOR_EACH_CHANGED_BYTE, this::redo);
  }

  private void redo(RecordTable table, Hash founding, ByteBuffer step) {
    if (edited.load(table, founding)) {
      if (step.getLong(0) != edited.length()) {
        throw new StorageException(StorageException.Cause.DAMAGE, "the table's log has a gap");
      }
      edited.grow(step.getLong(8), step.getLong(16));
      step.get(0, message);
      edited.applyStep(message, STEP_AT);
      table.put(founding, edited.bytes());
    }
  }

  /** A copy of the first {@code mostBytes} of a record. */
  ChainRecord read(Hash founding, int mostBytes) {
    return new ChainRecord(saved.records().get(founding, mostBytes));
  }

  void prefetch(List<Hash> foundings) {
    saved.records().prefetch(foundings);
  }

  /** A copy of a record for the writer to change, valid until it asks for the next. */
  ChainRecord edit(Hash founding) {
    editedKey = founding;
    edited.load(saved.records(), founding);
    return edited;
  }

  /** Applies a step to the edited record, which has just grown by that message. */
  void applyStep(ByteBuffer step, int at) {
    messageView.clear().putLong(edited.length() - 1);
    messageView.putLong(edited.addressOfPeak(edited.peaks() - 1)).putLong(edited.ordinal());
    step.get(at, message, STEP_AT, ChainRecord.STEP_BYTES);
    edited.applyStep(message, STEP_AT);
    saved.logStep(editedKey, messageView.clear());
  }

  /** Shows readers the edited record, which has changed by steps alone. */
  void publish() {
    saved.records().put(editedKey, edited.bytes());
  }

  /** Shows readers the edited record, however it has changed. */
  void publishWhole() {
    saved.put(editedKey, edited.bytes());
  }

  SavedTable saved() {
    return saved;
  }
}
