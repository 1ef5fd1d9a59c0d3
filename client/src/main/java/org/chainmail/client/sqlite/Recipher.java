package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;

/** Replaces a store's data key. */
public final class Recipher {
  private static final int ROWS_AT_ONCE = 256;

  /** Each table that has encrypted values, and the column that they are bound to. */
  private static final Map<String, String> TABLES =
      Map.of("parts", "id", "sends", "id", "notes", "name");

  private record Row(long number, byte[] name, byte[] value) {}

  private Recipher() {}

  /** All of it or none, and repeating it is harmless. Processes that have the store open go on. */
  public static void run(Path file, byte[] oldKey, byte[] newKey) throws IOException {
    try (SqliteConnection db = Schema.open(file)) {
      db.run("BEGIN IMMEDIATE");
      TABLES.forEach((table, name) -> recipher(db, table, name, oldKey, newKey));
      KeyHolder.handToAll(db, oldKey, newKey);
      db.run("COMMIT");
      // Free pages and the log still hold records under the old key.
      db.run("VACUUM");
      db.number("PRAGMA wal_checkpoint(TRUNCATE)");
    }
  }

  private static void recipher(
      SqliteConnection db, String table, String name, byte[] oldKey, byte[] newKey) {
    String select =
        "SELECT rowid, %s, value FROM %s WHERE rowid > ? ORDER BY rowid LIMIT ?"
            .formatted(name, table);
    String update = "UPDATE %s SET value = ? WHERE rowid = ?".formatted(table);
    for (long after = 0; ; ) {
      List<Row> rows =
          db.all(
              select,
              row -> new Row(row.getLong(1), row.getBytes(2), row.getBytes(3)),
              after,
              ROWS_AT_ONCE);
      if (rows.isEmpty()) {
        return;
      }
      for (Row row : rows) {
        Aead.open(oldKey, row.name, row.value)
            .map(plain -> Aead.seal(newKey, row.name, plain, Entropy.SOURCE))
            .ifPresent(box -> db.run(update, box, row.number));
      }
      after = rows.getLast().number;
    }
  }
}
