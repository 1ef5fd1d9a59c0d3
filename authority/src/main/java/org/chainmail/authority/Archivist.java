package org.chainmail.authority;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.RevocationArchive;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.directory.DirectoryState;

/**
 * Says which stretch of the revocation list is due for an archive. Guarded by the ledger's lock.
 */
final class Archivist {
  static final int ITEMS = 1024;

  /** A device can hand back only what it holds whole, so a restore must not reach further back. */
  private static final Duration AGE = Duration.ofDays(7);

  /** For each full stretch, a time by which it was. */
  private final List<Long> filledAtMillis = new ArrayList<>();

  private long items;
  private long latestMillis;

  void apply(DirectoryChange change) {
    items += change.getRevocationsCount();
    latestMillis = Math.max(latestMillis, change.getSerial());
    while (filledAtMillis.size() < items / ITEMS) {
      filledAtMillis.add(latestMillis);
    }
  }

  Optional<RevocationArchive> due(DirectoryState directory, long nowMillis) {
    int next = (int) (directory.archivedCount() / ITEMS);
    return directory.level().isAtLeast(Level.FLOOR)
            && next < filledAtMillis.size()
            && nowMillis - filledAtMillis.get(next) >= AGE.toMillis()
        ? Optional.of(directory.nextArchive((next + 1L) * ITEMS))
        : Optional.empty();
  }
}
