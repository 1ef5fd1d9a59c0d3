package org.chainmail.relay.store;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;

/** What has been deleted but is still in a replica's files, and must leave them too. */
enum Garbage {
  PAYLOADS(""),
  WRAPS("w");

  /** Discarded drafts wait until they are this share of the files, and worth the copy. */
  private static final int DISCARDED_SHARE = 8;

  private final String suffix;

  Garbage(String suffix) {
    this.suffix = suffix;
  }

  /** Belongs with the last of the deletions, or after it. */
  void mark(Changes changes) {
    changes.put(Table.UNRECLAIMED, dueKey(), Changes.NOTHING);
  }

  boolean isIn(Database database) {
    return database.get(Table.UNRECLAIMED, dueKey()) != null
        || database.get(Table.UNRECLAIMED, underWayKey()) != null
        || (this == PAYLOADS
            && new StoredChunks(database).discardedBytes()
                > payloadBytes(database) / DISCARDED_SHARE);
  }

  /** The free space that {@link #clear} needs. */
  long bytesToCopy(Database database) {
    return this == PAYLOADS
        ? payloadBytes(database)
        : database.bytesOf(Table.WRAP, Table.WRAP.key().toBytes());
  }

  /** Slow. What is deleted meanwhile may be missed, and so keeps its mark for the next time. */
  void clear(Database database) {
    Changes begun = new Changes();
    begun.delete(Table.UNRECLAIMED, dueKey());
    begun.put(Table.UNRECLAIMED, underWayKey(), Changes.NOTHING);
    if (this == PAYLOADS) {
      begun.delete(Table.DISCARDED_BYTES, StoredChunks.DISCARDED_BYTES);
    }
    database.write(begun);
    switch (this) {
      case PAYLOADS -> List.of(Table.CHUNK, Table.ENTRY).forEach(database::rewriteFamily);
      case WRAPS -> database.rewrite(Table.WRAP, Table.WRAP.key().toBytes());
    }
    Changes done = new Changes();
    done.delete(Table.UNRECLAIMED, underWayKey());
    database.write(done);
  }

  private static long payloadBytes(Database database) {
    return database.familyBytes(Table.CHUNK) + database.familyBytes(Table.ENTRY);
  }

  private byte[] dueKey() {
    return key(suffix);
  }

  private byte[] underWayKey() {
    return key(suffix + "+");
  }

  private static byte[] key(String suffix) {
    return Table.UNRECLAIMED.key().raw(suffix.getBytes(StandardCharsets.US_ASCII)).toBytes();
  }
}
