package org.chainmail.witness;

import java.util.Arrays;
import java.util.Map;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.Folder;
import org.chainmail.storage.StorageException;
import org.chainmail.storage.SyncTrail;

/**
 * Tells damage from a torn write. RocksDB drops its log from the first bad record on, which is
 * right only if that record was never synced. So the name of an empty file beside the database says
 * how many commits were. A loss of power may bring an older name back, which is still true.
 */
final class SyncedCommits {
  private static final String NAME = "synced-";
  private static final byte[] TRAIL = Arrays.copyOf(new byte[] {'~'}, WitnessTuning.GROUP_BYTES);

  private final Database database;
  private final Folder folder;
  private final SyncTrail trail;
  private long synced;

  /** Throws {@link StorageException} if the database lacks a commit that was synced. */
  SyncedCommits(Database database, Folder folder) {
    this.database = database;
    this.folder = folder;
    trail = new SyncTrail(database, Map.of(WitnessTuning.RECORDS, TRAIL));
    synced =
        folder.names().stream()
            .filter(name -> name.matches(NAME + "[0-9]{1,18}"))
            .mapToLong(name -> Long.parseLong(name.substring(NAME.length())))
            .max()
            .orElse(0);
    if (trail.last() < synced) {
      throw new StorageException(
          StorageException.Cause.DAMAGE,
          "the database is damaged: it has lost %d of its last commits"
              .formatted(synced - trail.last()));
    }
  }

  /** Numbers the next commit. */
  Changes next(Changes changes) {
    return trail.extend(changes);
  }

  /** Every commit that was numbered must have been written. */
  void sync() {
    database.sync();
    if (trail.last() == synced) {
      return;
    }
    if (synced == 0) {
      folder.create(NAME + trail.last()).close();
    } else {
      folder.rename(NAME + synced, NAME + trail.last());
    }
    synced = trail.last();
  }
}
