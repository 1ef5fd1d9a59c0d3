package org.chainmail.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordTableTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20, 1 << 30})
  void everyRecordIsKeptWhateverTheHeapAllows(long heapBytes, @TempDir Path folder) {
    AtomicLong budget = new AtomicLong(heapBytes);
    RecordTable table = new RecordTable(new DiskFolder(folder), budget);
    Map<Hash, ByteBuffer> last = new HashMap<>();
    Random random = new Random(1);
    for (int i = 0; i < 60_000; i++) {
      Hash key = key(random.nextInt(20_000));
      byte[] found = table.get(key, Integer.MAX_VALUE);
      assertThat(found == null ? null : ByteBuffer.wrap(found)).isEqualTo(last.get(key));
      byte[] record = new byte[1 + random.nextInt(random.nextInt(1000) == 0 ? 200_000 : 1000)];
      random.nextBytes(record);
      table.put(key, ByteBuffer.wrap(record));
      last.put(key, ByteBuffer.wrap(record));
      if (i % 3 == 0) {
        Hash gone = key(random.nextInt(20_000));
        ByteBuffer was = last.remove(gone);
        assertThat(table.remove(gone)).isEqualTo(was == null ? -1 : was.remaining());
      }
    }

    Map<Hash, ByteBuffer> listed = new HashMap<>();
    for (int part = 0; part < RecordTable.PARTS; part++) {
      table.forEachIn(part, listed::put);
    }
    assertThat(listed.equals(last)).isTrue();
    last.keySet().forEach(table::remove);
    assertThat(table.usedBytes()).isZero();
    assertThat(budget.get()).isNotNegative();
    assertThat(folder).isEmptyDirectory();
    table.returnBudget();
    assertThat(budget.get()).isEqualTo(heapBytes);
  }

  /** A reader that prefetches may find anything in an index that has just been outgrown. */
  @Test
  void anyNumberMayBePeekedAt(@TempDir Path folder) {
    Cells cells = new Cells(new DiskFolder(folder), new AtomicLong(1 << 20));
    long cell = cells.take(20_000);
    cells.pageOf(cell).put(Cells.offsetOf(cell) + 64, (byte) 7);

    assertThat(cells.peek(cell, 64)).isEqualTo((byte) 7);
    for (long none : new long[] {0, cell + 19_999, 3 * cell, (1L << Cells.NUMBER_BITS) - 1}) {
      assertThat(cells.peek(none, 64)).isZero();
    }
  }

  @Test
  void noReaderSeesATornRecordOrOneOlderThanTheLastWrite(@TempDir Path folder) {
    RecordTable table = new RecordTable(new DiskFolder(folder), new AtomicLong(1 << 30));
    AtomicLongArray written = new AtomicLongArray(200);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int version = 1; version <= 20_000; version++) {
                table.put(key(version % 200), ByteBuffer.wrap(filled(version), 0, version));
                written.set(version % 200, version);
              }
            });
    for (int i = 0; !writer.isDone() || i < 400; i++) {
      long atLeast = written.get(i % 200);
      if (atLeast > 0) {
        byte[] record = table.get(key(i % 200), Integer.MAX_VALUE);
        assertThat((long) record.length).isGreaterThanOrEqualTo(atLeast);
        assertThat(Arrays.mismatch(record, filled(record.length))).isNegative();
      }
    }
    writer.join();
  }

  private static byte[] filled(int version) {
    byte[] record = new byte[version];
    Arrays.fill(record, (byte) version);
    return record;
  }

  /** Half of them fall into four parts, whose indexes so grow large. */
  private static Hash key(int number) {
    Hash hash = Hash.digest(new Encoder().u32(number).toBytes());
    return number % 2 == 0 ? hash : new Hash(hash.a(), hash.b() & 3, hash.c(), hash.d());
  }
}
