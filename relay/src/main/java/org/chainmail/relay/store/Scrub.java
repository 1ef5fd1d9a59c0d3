package org.chainmail.relay.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.chainmail.storage.Database;
import org.chainmail.storage.StorageException;
import org.jspecify.annotations.Nullable;

/**
 * One pass over every entry and every fact, a little at a time, so that each checksum is checked.
 * RocksDB's own {@code verifyChecksum} skips blob files, and a snapshot's checksums cover no newer
 * file.
 */
final class Scrub {
  private static final long STEP_BYTES = 8 << 20;

  /** What visiting a record is taken to cost besides its size. */
  private static final long RECORD_BYTES = 256;

  private final Deque<Table> tables = new ArrayDeque<>(List.of(Table.values()));
  private byte @Nullable [] resumeAt;
  private long room;
  private long nextEntry;
  private boolean entriesDone;

  boolean isDone() {
    return tables.isEmpty() && entriesDone;
  }

  /** Throws {@link StorageException} if it meets damage. */
  void step(StoreFiles files) {
    if (!entriesDone) {
      long stepEnd = nextEntry + STEP_BYTES;
      nextEntry = files.entries().log().scan(nextEntry, stepEnd, (_, _) -> {});
      entriesDone = nextEntry < stepEnd;
    }
    Database database = files.database();
    room = STEP_BYTES;
    while (room > 0 && !tables.isEmpty()) {
      byte[] prefix = tables.getFirst().key().toBytes();
      database.scan(tables.getFirst(), prefix, resumeAt == null ? prefix : resumeAt, this::visit);
      if (room > 0) {
        tables.removeFirst();
        resumeAt = null;
      }
    }
  }

  private boolean visit(byte[] key, byte[] value) {
    resumeAt = Arrays.copyOf(key, key.length + 1); // The least key after this one.
    room -= RECORD_BYTES + value.length;
    return room > 0;
  }
}
