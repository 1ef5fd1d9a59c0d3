package org.chainmail.web.worker;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.web.js.Table;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.core.JSArray;

/** A {@link Table} in Java's terms, whose failures are the store's. */
final class Rows {
  record Row(byte[] key, byte[] value) {}

  /** Above the rest of any key. */
  private static final byte[] HIGHEST = new byte[64];

  static {
    Arrays.fill(HIGHEST, (byte) -1);
  }

  private final Table table;

  Rows(Table table) {
    this.table = table;
  }

  byte @Nullable [] get(byte[] key) {
    List<Row> found = between(key, key, 1);
    return found.isEmpty() ? null : found.getFirst().value;
  }

  List<Row> startingWith(byte[] prefix) {
    return between(prefix, Bytes.concat(prefix, HIGHEST), Integer.MAX_VALUE);
  }

  List<Row> between(byte[] from, byte[] through, int limit) {
    List<Row> rows = new ArrayList<>();
    run(
        () -> {
          JSArray<Table.Row> found =
              table.range(fromJavaArray(from), fromJavaArray(through), limit);
          for (int i = 0; i < found.getLength(); i++) {
            Table.Row row = found.get(i);
            rows.add(new Row(row.getKey().toJavaArray(), row.getValue().toJavaArray()));
          }
        });
    return rows;
  }

  void put(byte[] key, byte[] value) {
    run(() -> table.put(fromJavaArray(key), fromJavaArray(value)));
  }

  void remove(byte[] key) {
    remove(key, key);
  }

  void remove(byte[] from, byte[] through) {
    run(() -> table.remove(fromJavaArray(from), fromJavaArray(through)));
  }

  void commit() {
    run(() -> table.commit());
  }

  void shrink() {
    run(() -> table.shrink());
  }

  byte[] disguise(String name) {
    return table.disguise(name).toJavaArray();
  }

  private void run(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException e) {
      String why = String.valueOf(e.getMessage());
      if (why.contains("SQLITE_CORRUPT") || why.contains("SQLITE_NOTADB")) {
        table.markDamaged();
        throw new StoreFailure(StoreFailure.Kind.DAMAGED, "this browser's storage is damaged", e);
      }
      // SQLite reports a write past the browser's quota as it does any other that fails.
      boolean full = why.contains("SQLITE_FULL") || why.contains("SQLITE_IOERR");
      throw new StoreFailure(
          full ? StoreFailure.Kind.DISK_FULL : StoreFailure.Kind.OTHER,
          full ? "this browser has run out of room" : "this browser's storage failed",
          e);
    }
  }
}
