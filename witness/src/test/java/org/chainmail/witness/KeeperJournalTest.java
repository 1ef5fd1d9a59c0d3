package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.chainmail.wire.monitor.SyncTimes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state is one number, and each record gives the next. */
class KeeperJournalTest {
  @TempDir Path folder;

  private final List<Runnable> syncs = new ArrayList<>();
  private final List<Integer> answered = new ArrayList<>();
  private Duration now = Duration.ZERO;
  private int state;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whatWasAnsweredOutlivesACrashAndOneDamagedFileInWhateverOrderSyncsEnd(int seed)
      throws IOException {
    Random random = new Random(seed);
    for (int run = 0; run < 6; run++) {
      KeeperJournal journal = open();
      for (int step = 0; step < 60; step++) {
        if (!syncs.isEmpty() && (journal.isBusy() || random.nextBoolean())) {
          syncs.remove(random.nextInt(syncs.size())).run();
        } else {
          now = now.plusMinutes(random.nextInt(2));
          append(journal, "x".repeat(random.nextInt(8) == 0 ? 2 << 20 : 10));
        }
      }
      syncs.clear();
      assertThat(answered).isSorted().isNotEmpty();
      int last = answered.getLast();

      Path damaged = MoreFiles.listFiles(folder).stream().sorted().toList().get(random.nextInt(4));
      byte[] bytes = Files.readAllBytes(damaged);
      for (int at = random.nextInt(8192); at < bytes.length; at += 4099) {
        bytes[at]++;
      }
      Files.write(damaged, bytes);
      var _ = open();

      assertThat(state).isGreaterThanOrEqualTo(last);
      answered.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordThatTheStateHasDroppedLeavesTheDiskWithinHalfAnHour(boolean restarts)
      throws IOException {
    KeeperJournal journal = open();
    for (int i = 0; i < 5; i++) {
      append(journal, "a sealed body");
      finishSyncs();
    }
    assertThat(diskHolds("a sealed body")).isTrue();
    journal = restarts ? open() : journal;

    for (int minute = 0; minute < 30; minute++) {
      now = now.plusMinutes(1);
      if (journal.isUntidy()) {
        journal.append(List.of(), () -> {}, KeeperJournalTest::fail);
        finishSyncs();
      }
    }

    assertThat(diskHolds("a sealed body")).isFalse();
    var _ = open();
    assertThat(state).isEqualTo(5);
  }

  @Test
  void anAnswerThatWritesNothingStillWaitsForWhatItMayHaveRead() throws IOException {
    KeeperJournal journal = open();
    append(journal, "");

    journal.append(List.of(), () -> answered.add(99), KeeperJournalTest::fail);

    assertThat(answered).isEmpty();
    finishSyncs();
    assertThat(answered).containsExactly(1, 99);
  }

  private boolean diskHolds(String text) throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      if (Bytes.indexOf(Files.readAllBytes(file), ByteString.copyFromUtf8(text).toByteArray())
          >= 0) {
        return true;
      }
    }
    return false;
  }

  private void append(KeeperJournal journal, String body) {
    int number = ++state;
    journal.append(
        List.of(ByteString.copyFromUtf8(number + " " + body)),
        () -> answered.add(number),
        KeeperJournalTest::fail);
  }

  private void finishSyncs() {
    while (!syncs.isEmpty()) {
      syncs.removeFirst().run();
    }
  }

  private static void fail(Throwable failure) {
    throw new AssertionError(failure);
  }

  private KeeperJournal open() throws IOException {
    SyncTimes slow = new SyncTimes();
    slow.record(Long.MAX_VALUE / 2);
    KeeperJournal journal =
        new KeeperJournal(
            folder,
            new JointWords.Overlap(() -> true, slow, syncs::add),
            Runnable::run,
            new Ticker() {
              @Override
              public long read() {
                return now.toNanos();
              }
            },
            () -> List.of(ByteString.copyFromUtf8(state + " ")));
    List<Integer> numbers =
        journal.load().stream()
            .map(ByteString::toStringUtf8)
            .map(record -> Integer.valueOf(record.substring(0, record.indexOf(' '))))
            .toList();
    state = numbers.isEmpty() ? 0 : numbers.getLast();
    assertThat(numbers)
        .as("records with no gap")
        .hasSize(numbers.isEmpty() ? 0 : state - numbers.getFirst() + 1);
    return journal;
  }
}
