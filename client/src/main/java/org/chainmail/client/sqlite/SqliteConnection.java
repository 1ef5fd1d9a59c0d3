package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.identity.PrivateFiles;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;

/** One SQLite connection with its statements prepared once, and errors that name the file. */
final class SqliteConnection implements AutoCloseable {
  /** Ends the name of an empty file beside a database that has been found damaged. */
  static final String DAMAGE_MARK = ".damaged";

  static final int PAGE_BYTES = 4096;

  private static final int BUSY_TIMEOUT_MILLIS = 60_000;

  /** Send ids are random, so a feed touches all of their index. */
  private static final int CACHE_KIB = 16 * 1024;

  private static final long NEXT_TO_NO_BYTES = 64 * 1024;

  interface Row<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Path file;
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  SqliteConnection(Path file) {
    this(file, durable());
    // Without it a sync on macOS stops at the drive's cache. The driver's own setting misspells it.
    run("PRAGMA fullfsync = ON");
    // From the start, since a page that splits also leaves a copy of bodies that are later erased.
    number("PRAGMA secure_delete = ON");
  }

  private SqliteConnection(Path file, SQLiteConfig config) {
    this.file = file;
    try {
      connection = config.createConnection("jdbc:sqlite:" + file.toUri());
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  private static SQLiteConfig durable() {
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setGetGeneratedKeys(false);
    config.setCacheSize(-CACHE_KIB);
    return config;
  }

  /** Reads what it can of a file that is shorter than its header says. */
  static SqliteConnection forSalvage(Path file) {
    SqliteConnection db = new SqliteConnection(file, new SQLiteConfig());
    db.run("PRAGMA writable_schema = ON");
    return db;
  }

  void run(String sql, Object... values) {
    try {
      statement(sql, values).executeUpdate();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  <T> List<T> all(String sql, Row<T> row, Object... values) {
    try (ResultSet rows = statement(sql, values).executeQuery()) {
      List<T> found = new ArrayList<>();
      while (rows.next()) {
        found.add(row.read(rows));
      }
      return found;
    } catch (SQLException | MalformedException e) {
      throw failure(e);
    }
  }

  <T> Optional<T> first(String sql, Row<T> row, Object... values) {
    return all(sql, row, values).stream().findFirst();
  }

  /** For turning stored bytes back into values, which fails only if the file is damaged. */
  <T> T decoding(Supplier<T> decode) {
    try {
      return decode.get();
    } catch (MalformedException e) {
      throw failure(e);
    }
  }

  long number(String sql) {
    return first(sql, row -> row.getLong(1)).orElseThrow();
  }

  private PreparedStatement statement(String sql, Object[] values) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  StoreFailure failure(Exception cause) {
    // The extended codes keep the plain one in their low byte.
    int code = cause instanceof SQLException refused ? refused.getErrorCode() & 0xff : 0;
    if (code == SQLiteErrorCode.SQLITE_CORRUPT.code || code == SQLiteErrorCode.SQLITE_NOTADB.code) {
      return damaged(cause);
    }
    if (code == SQLiteErrorCode.SQLITE_FULL.code
        || ((code != 0 || cause instanceof IOException) && isDiskFull())) {
      String why = "cannot write " + file + ", because its disk is full";
      return new StoreFailure(StoreFailure.Kind.DISK_FULL, why, cause);
    }
    String why = "cannot use " + file + ": " + cause.getMessage();
    return new StoreFailure(StoreFailure.Kind.OTHER, why, cause);
  }

  /** Leaves the mark by which the next opening knows to rebuild the store. */
  StoreFailure damaged(Exception cause) {
    try {
      PrivateFiles.write(file.resolveSibling(file.getFileName() + DAMAGE_MARK), new byte[0]);
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    String why = file + " is damaged, and will be rebuilt when the device is next opened";
    return new StoreFailure(StoreFailure.Kind.DAMAGED, why, cause);
  }

  /** SQLite reports a failure to grow its index of the log, or to sync, as any other I/O error. */
  private boolean isDiskFull() {
    return Files.exists(file) && file.toFile().getUsableSpace() < NEXT_TO_NO_BYTES;
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw failure(e);
    }
  }
}
