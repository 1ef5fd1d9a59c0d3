package org.chainmail.client.sqlite;

import java.util.List;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Link;
import org.jspecify.annotations.Nullable;

/** The entries in a SQLite file. They go by the number of their conversation's view. */
record EntryTable(SqliteConnection db) {
  void put(ConversationId id, List<StoredEntry> entries) {
    byte[] conversation = id.encode();
    for (StoredEntry stored : entries) {
      db.run(
          "INSERT INTO entries VALUES ((SELECT number FROM views WHERE id = ?), ?, ?, ?, ?, ?)",
          conversation,
          stored.index(),
          stored.changesRoster(),
          stored.previous().bytes(),
          stored.link().write(new Encoder()).toBytes(),
          stored.entry().encode());
    }
  }

  /** Earlier releases left those of a forgotten view, whose number the next view would take. */
  void dropOrphans() {
    String orphans = "FROM entries WHERE view > (SELECT coalesce(max(number), 0) FROM views)";
    if (db.number("SELECT EXISTS (SELECT 1 " + orphans + ")") > 0) {
      db.run("DELETE " + orphans);
    }
  }

  void replace(ConversationId id, StoredEntry stored) {
    db.run(
        "UPDATE entries SET entry = ? WHERE view = (SELECT number FROM views WHERE id = ?) AND position = ?",
        stored.entry().encode(),
        id.encode(),
        stored.index());
  }

  @Nullable Link link(ConversationId id, long index) {
    return db.first(
            "SELECT link FROM entries JOIN views ON view = number WHERE id = ? AND position = ?",
            row -> link(row.getBytes(1)),
            id.encode(),
            index)
        .orElse(null);
  }

  private static Link link(byte[] bytes) {
    return Decoder.whole(bytes, "stored link", Link::read);
  }

  List<StoredEntry> between(ConversationId id, long from, long through) {
    return db.all(
        """
        SELECT position, previous, link, entry FROM entries JOIN views ON view = number
          WHERE id = ? AND position BETWEEN ? AND ? ORDER BY position\
        """,
        row ->
            new StoredEntry(
                row.getLong(1),
                Hash.of(row.getBytes(2)),
                link(row.getBytes(3)),
                Entry.decode(id, row.getBytes(4))),
        id.encode(),
        from,
        through);
  }

  List<Long> rosterIndexes(ConversationId id) {
    return db.all(
        """
        SELECT position FROM entries INDEXED BY rosters
          WHERE view = (SELECT number FROM views WHERE id = ?) AND roster ORDER BY position\
        """,
        row -> row.getLong(1),
        id.encode());
  }
}
