package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.chainmail.client.ChainmailException;
import org.chainmail.wire.identity.PrivateFiles;

/** The tables of a device's SQLite file, and its version. */
final class Schema {
  private static final int VERSION = 1;

  private static final List<String> STATEMENTS =
      List.of(
          """
          CREATE TABLE views (number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE,
            head INTEGER NOT NULL, unfinished INTEGER NOT NULL, revision INTEGER NOT NULL)\
          """,
          "CREATE INDEX revisions ON views (revision)",
          "CREATE TABLE parts (id BLOB, name TEXT, value BLOB NOT NULL, PRIMARY KEY (id, name))",
          """
          CREATE TABLE entries (view INTEGER, position INTEGER, roster INTEGER NOT NULL,
            previous BLOB NOT NULL, link BLOB NOT NULL, entry BLOB NOT NULL,
            PRIMARY KEY (view, position))\
          """,
          "CREATE INDEX rosters ON entries (view, position) WHERE roster",
          """
          CREATE TABLE sends (number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE,
            conversation BLOB NOT NULL, state INTEGER NOT NULL, written INTEGER NOT NULL,
            value BLOB NOT NULL)\
          """,
          "CREATE INDEX queues ON sends (state, conversation, number)",
          "CREATE TABLE notes (name TEXT PRIMARY KEY, value BLOB NOT NULL)",
          "PRAGMA user_version = " + VERSION);

  private Schema() {}

  /** Creates the file, for its owner only, if there is none. */
  static SqliteConnection open(Path file) throws IOException {
    if (!Files.exists(file)) {
      create(file);
    }
    // SQLite would give the other two the database's mode, and then blame the database for theirs.
    for (String suffix : List.of("", "-wal", "-shm")) {
      Path part = file.resolveSibling(file.getFileName() + suffix);
      try {
        part.getFileSystem().provider().checkAccess(part, AccessMode.WRITE);
      } catch (NoSuchFileException _) {
        // They come and go with the last connection.
      }
    }
    SqliteConnection db = new SqliteConnection(file);
    try {
      long version = db.number("PRAGMA user_version");
      if (version == 0) {
        throw db.damaged(new IOException("the file is empty"));
      }
      if (version != VERSION) {
        throw new ChainmailException(
            file + " has format version " + version + ", and this release reads " + VERSION);
      }
      return db;
    } catch (RuntimeException e) {
      db.close();
      throw e;
    }
  }

  /** Built aside and linked into place, so that a crash or a second process finds all or none. */
  private static void create(Path file) throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, ".draft", null); // SQLite's own files copy its mode.
    try {
      try (SqliteConnection fresh = new SqliteConnection(draft)) {
        fresh.run("BEGIN");
        STATEMENTS.forEach(fresh::run);
        fresh.run("COMMIT");
        fresh.first("PRAGMA journal_mode = WAL", row -> row.getString(1));
      }
      Files.createLink(file, draft);
      PrivateFiles.syncFolder(folder);
    } catch (FileAlreadyExistsException _) {
      // Another process got there first, with the same result.
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
