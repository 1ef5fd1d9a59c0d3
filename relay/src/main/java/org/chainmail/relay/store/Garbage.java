package org.chainmail.relay.store;

import java.nio.charset.StandardCharsets;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;

/**
 * What has been deleted but is still in the database's files, and must leave them too. Clearing it
 * copies all that is left, so from level 4 on such things are kept in logs, as {@link Erased} is.
 */
enum Garbage {
  PAYLOADS("", "attachments"),
  WRAPS("w", "wrapped keys");

  /** Discarded drafts wait until they are this share of the files, and worth the copy. */
  private static final int DISCARDED_SHARE = 8;

  private final String suffix;
  final String contents;

  Garbage(String suffix, String contents) {
    this.suffix = suffix;
    this.contents = contents;
  }

  /** Belongs with the last of the deletions, or after it. */
  void mark(Changes changes) {
    changes.put(Table.UNRECLAIMED, dueKey(), Changes.NOTHING);
  }

  /** Likewise, but from level 4 on the end of the {@link Relocation} sees to it. */
  void markDeletion(StoreFiles files, Changes changes) {
    if (!files.keepsPayloadsInLogs()) {
      mark(changes);
    }
  }

  boolean isIn(StoreFiles files) {
    Records facts = files.facts();
    return facts.get(Table.UNRECLAIMED, dueKey()) != null
        || facts.get(Table.UNRECLAIMED, underWayKey()) != null
        || (this == PAYLOADS
            && new StoredChunks(files).discardedBytes() > bytesToCopy(files) / DISCARDED_SHARE);
  }

  /** The free space that {@link #clear} needs, or what is left of a {@link Relocation}. */
  long bytesToCopy(StoreFiles files) {
    return this == PAYLOADS
        ? Math.max(0, files.database().familyBytes(Table.CHUNK) - files.chunks().end())
        : files.database().bytesOf(Table.WRAP, Table.WRAP.key().toBytes());
  }

  /** Slow. What is deleted meanwhile may be missed, and so keeps its mark for the next time. */
  void clear(StoreFiles files) {
    Changes begun = new Changes();
    begun.delete(Table.UNRECLAIMED, dueKey());
    begun.put(Table.UNRECLAIMED, underWayKey(), Changes.NOTHING);
    if (this == PAYLOADS) {
      begun.delete(Table.DISCARDED_BYTES, StoredChunks.DISCARDED_BYTES);
    }
    files.facts().write(begun);
    files.sync();
    switch (this) {
      case PAYLOADS -> files.database().rewriteFamily(Table.CHUNK);
      case WRAPS -> files.database().rewrite(Table.WRAP, Table.WRAP.key().toBytes());
    }
    Changes done = new Changes();
    done.delete(Table.UNRECLAIMED, underWayKey());
    files.facts().write(done);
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
