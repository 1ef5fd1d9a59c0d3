package org.chainmail.relay.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;
import org.chainmail.storage.StorageException;

/**
 * Shows that a database has lost none of its earlier writes. RocksDB takes a manifest that was cut
 * short for a torn write, forgets the files that it listed, and replays the later writes all the
 * same.
 *
 * <p>Each sync adds its number to each family and deletes the last one's, and the first also adds
 * an origin. So a lost sync leaves a stale number behind, or takes the origin with it.
 */
final class SyncTrail {
  private static final List<Table> TABLES = List.of(Table.TRAIL_OF_FACTS, Table.TRAIL_OF_PAYLOADS);
  private static final long ORIGIN = 0;

  private long last;

  /** Throws {@link StorageException} if writes are missing. */
  SyncTrail(Records database) {
    List<Long> facts = numbersIn(database, Table.TRAIL_OF_FACTS);
    if (!facts.equals(numbersIn(database, Table.TRAIL_OF_PAYLOADS))
        || !(facts.isEmpty() || (facts.size() == 2 && facts.getFirst() == ORIGIN))) {
      throw new StorageException(
          StorageException.Cause.DAMAGE, "the database has lost some of its earlier writes");
    }
    last = facts.isEmpty() ? ORIGIN : facts.getLast();
  }

  /** Adds the next sync's step to its changes. */
  Changes extend(Changes changes) {
    for (Table table : TABLES) {
      changes.put(table, table.key().u64(last + 1).toBytes(), Changes.NOTHING);
      if (last == ORIGIN) {
        changes.put(table, table.key().u64(ORIGIN).toBytes(), Changes.NOTHING);
      } else {
        changes.delete(table, table.key().u64(last).toBytes());
      }
    }
    last++;
    return changes;
  }

  private static List<Long> numbersIn(Records database, Table table) {
    List<Long> numbers = new ArrayList<>();
    database.scan(
        table,
        table.key().toBytes(),
        (key, _) -> numbers.add(ChainStore.number(Arrays.copyOfRange(key, 1, key.length))));
    return numbers;
  }
}
