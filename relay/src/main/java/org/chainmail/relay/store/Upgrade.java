package org.chainmail.relay.store;

import java.util.Arrays;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;

/**
 * Brings a store of format 1 up to date. Its entries stay where they are, since copying a shard
 * takes hours; only each conversation's record moves. A crash leaves the rest for the next start.
 */
final class Upgrade {
  private static final int MOVED_AT_A_TIME = 10_000;

  private final Database database;
  private Changes moves = new Changes();

  private Upgrade(Database database) {
    this.database = database;
  }

  static void run(Database database) {
    Upgrade upgrade = new Upgrade(database);
    database.scan(Table.OLD_SUMMARY, Table.OLD_SUMMARY.key().toBytes(), upgrade::move);
    database.write(upgrade.moves);
  }

  private boolean move(byte[] key, byte[] old) {
    byte[] state = Arrays.copyOfRange(old, ChainSummary.BYTES, old.length);
    moves.put(
        Table.CHAIN,
        Table.CHAIN.key().raw(Arrays.copyOfRange(key, 1, key.length)).toBytes(),
        new ChainRecord(ChainSummary.of(old), EntryAddresses.NONE, state).encode());
    moves.delete(Table.OLD_SUMMARY, key);
    if (moves.count() >= 2 * MOVED_AT_A_TIME) {
      database.write(moves);
      moves = new Changes();
    }
    return true;
  }
}
