package org.chainmail.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainRecordsTest {
  private static final int CONVERSATIONS = 200;

  @ParameterizedTest
  @ValueSource(longs = {0, 20_000, 1 << 20})
  void noReaderEverSeesARecordOlderThanTheLastWrite(long memoryBytes, @TempDir Path folder)
      throws Exception {
    try (Database database = new Tuning(16 << 20).databases.open(folder);
        ChainRecords records = new ChainRecords(database, new ChainRecords.Memory(memoryBytes))) {
      AtomicLongArray written = new AtomicLongArray(CONVERSATIONS);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (long version = 1; version <= 40_000; version++) {
                  int which = (int) (version % CONVERSATIONS);
                  byte[] record =
                      Arrays.copyOf(ChainStore.number(version), 8 + (int) (version / 97));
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
          assertThat(record).hasSize(8 + (int) (version / 97));
        }
      }
      writer.get();
    }
  }

  @Test
  void aWarmedStoreAnswersWithoutItsDatabase(@TempDir Path folder) throws IOException {
    Database database = new Tuning(16 << 20).databases.open(folder);
    Changes changes = new Changes();
    changes.put(Table.CHAIN, Table.CHAIN.key(id(7)).toBytes(), ChainStore.number(7));
    database.write(changes);
    ChainRecords records = new ChainRecords(database, new ChainRecords.Memory(1 << 20));

    records.warm();
    database.close();

    assertThat(records.get(id(7), 8)).isEqualTo(ChainStore.number(7));
  }

  private static ConversationId id(int number) {
    return new ConversationId(0, Hash.digest(ChainStore.number(number)));
  }
}
