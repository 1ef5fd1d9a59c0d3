package org.chainmail.relay.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.chainmail.storage.Changes;

/**
 * Moves the chunks or the wraps that were stored below level 4 out of the database and into their
 * logs, while the replica serves. Its progress is saved with what it moved, so it survives a crash.
 * It ends by marking the database's old copies as {@link Garbage}, once and for all.
 */
final class Relocation {
  /** About 25 MB of chunks a second, or 10,000 wraps. */
  private static final int BATCHES_A_STEP = 256;

  /** Commands wait for one batch at most. */
  private static final int CHUNKS_A_BATCH = 2;

  private static final int WRAPS_A_BATCH = 200;

  private static final byte[] DONE = Changes.NOTHING;

  private final StoreFiles files;
  private final Garbage kind;
  private final Table table;

  Relocation(StoreFiles files, Garbage kind) {
    this.files = files;
    this.kind = kind;
    table = kind == Garbage.PAYLOADS ? Table.CHUNK : Table.WRAP;
  }

  /** For a store that has held nothing yet. */
  static void skipAll(StoreFiles files) {
    for (Garbage kind : Garbage.values()) {
      new Relocation(files, kind).goOnAt(DONE);
    }
  }

  boolean isUnderWay() {
    return files.keepsPayloadsInLogs() && !Arrays.equals(next(), DONE);
  }

  void step() {
    Consumer<byte[]> move =
        table == Table.CHUNK ? new LocalChunks(files)::move : new WrapRecords(files)::move;
    for (int batch = 0; batch < BATCHES_A_STEP && isUnderWay(); batch++) {
      List<byte[]> keys = nextKeys();
      files.amend(
          () -> {
            keys.forEach(move);
            if (keys.isEmpty()) {
              Changes last = new Changes();
              kind.mark(last);
              files.facts().write(last);
              goOnAt(DONE);
            } else {
              goOnAt(Arrays.copyOf(keys.getLast(), keys.getLast().length + 1));
            }
          });
    }
  }

  /** It also brings their values into the cache, before commands have to wait for them. */
  private List<byte[]> nextKeys() {
    int most = table == Table.CHUNK ? CHUNKS_A_BATCH : WRAPS_A_BATCH;
    List<byte[]> keys = new ArrayList<>();
    byte[] all = table.key().toBytes();
    files.facts().scan(table, all, next(), (key, _) -> keys.add(key) && keys.size() < most);
    return keys;
  }

  private byte[] next() {
    return Objects.requireNonNullElse(
        files.facts().get(Table.RELOCATION, progressKey()), table.key().toBytes());
  }

  private void goOnAt(byte[] key) {
    files.facts().write(Changes.of(Table.RELOCATION, progressKey(), key));
  }

  private byte[] progressKey() {
    return Table.RELOCATION.key().raw(table.key().toBytes()).toBytes();
  }
}
