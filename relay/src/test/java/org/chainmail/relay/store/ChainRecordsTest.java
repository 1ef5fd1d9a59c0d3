package org.chainmail.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.RecordCache;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainRecordsTest {
  private static final int CONVERSATIONS = 200;

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void noReaderEverSeesARecordOlderThanTheLastWrite(long memoryBytes, @TempDir Path folder)
      throws Exception {
    try (Database database = new Tuning(16 << 20).databases.open(folder)) {
      ChainRecords records = new ChainRecords(database, new RecordCache(memoryBytes));
      AtomicLongArray written = new AtomicLongArray(CONVERSATIONS);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (long version = 1; version <= 20_000; version++) {
                  int which = (int) (version % CONVERSATIONS);
                  byte[] record =
                      Arrays.copyOf(ChainStore.number(version), 8 + (int) (version / 2));
                  Changes changes = new Changes();
                  changes.put(Table.CHAIN, Table.CHAIN.key(id(which)).toBytes(), record);
                  database.write(changes);
                  records.onStored(id(which), record);
                  written.set(which, version);
                }
              });

      for (int i = 0; !writer.isDone() || i < 2 * CONVERSATIONS; i++) {
        int which = i % CONVERSATIONS;
        long atLeast = written.get(which);
        if (atLeast > 0) {
          records.warm();
          byte[] record = records.get(id(which), Integer.MAX_VALUE);
          long version = ChainStore.number(Arrays.copyOf(record, 8));
          assertThat(version).isGreaterThanOrEqualTo(atLeast);
          assertThat(record).hasSize(8 + (int) (version / 2));
        }
      }
      writer.get();
    }
  }

  @Test
  void theCacheGivesTheLastRecordOrNoneAndKeepsItsOwnersApart() {
    RecordCache cache = new RecordCache(16 << 20);
    Map<List<Integer>, byte[]> last = new HashMap<>();
    Random random = new Random(1);
    int hits = 0;
    for (int i = 0; i < 300_000; i++) {
      int owner = 1 + random.nextInt(2);
      int which = random.nextInt(20_000);
      byte[] found = cache.get(owner, id(which).founding(), Integer.MAX_VALUE);
      if (found != null) {
        assertThat(found).isEqualTo(last.get(List.of(owner, which)));
        hits++;
      }
      byte[] record = new byte[random.nextInt(1000) == 0 ? 200_000 : random.nextInt(1000)];
      random.nextBytes(record);
      cache.put(owner, id(which).founding(), record);
      last.put(List.of(owner, which), record);
    }
    assertThat(cache.evictions()).isPositive();
    assertThat(hits).isGreaterThan(50_000);
  }

  @Test
  void aWarmedStoreAnswersWithoutItsDatabase(@TempDir Path folder) throws IOException {
    Database database = new Tuning(16 << 20).databases.open(folder);
    Changes changes = new Changes();
    changes.put(Table.CHAIN, Table.CHAIN.key(id(7)).toBytes(), ChainStore.number(7));
    database.write(changes);
    ChainRecords records = new ChainRecords(database, new RecordCache(1 << 20));

    records.warm();
    database.close();

    assertThat(records.get(id(7), 8)).isEqualTo(ChainStore.number(7));
  }

  private static ConversationId id(int number) {
    return new ConversationId(0, Hash.digest(ChainStore.number(number)));
  }
}
