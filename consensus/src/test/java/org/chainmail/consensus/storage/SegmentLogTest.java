package org.chainmail.consensus.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.chainmail.consensus.Faults;
import org.chainmail.consensus.peer.Voters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  private static final int ONE_FILE = 1 << 20;
  private static final int SMALL_FILES = 100;

  @TempDir Path folder;

  @Test
  void everyFlippedBitIsDamageUnlessItIsInTheLastBatch() throws IOException {
    byte[] written = threeBatches();
    int lastBatch = endOf(written, 3);
    for (int at = 0; at < written.length; at++) {
      Files.write(onlyFile(), written);
      Faults.flipBitAt(onlyFile(), at);
      if (at < lastBatch) {
        assertThatThrownBy(() -> open(0, ONE_FILE))
            .as("byte " + at)
            .isInstanceOf(DamageException.class);
      } else {
        assertThat(reopened(ONE_FILE))
            .as("byte " + at)
            .isEqualTo(entries(1, 1, at < endOf(written, 4) ? 3 : 4));
      }
    }
  }

  @Test
  void lastBatchMayBeTornAnywhereAndTheLogGoesOn() throws IOException {
    byte[] written = threeBatches();
    for (int cut = endOf(written, 3); cut < written.length; cut++) {
      Files.write(onlyFile(), Arrays.copyOf(written, cut));
      long whole = cut < endOf(written, 4) ? 3 : 4;
      try (SegmentLog log = open(0, ONE_FILE)) {
        assertThat(log.last()).isEqualTo(Positions.of(1, whole));
        log.append(entries(1, whole + 1, 6));
      }
      assertThat(reopened(ONE_FILE)).isEqualTo(entries(1, 1, 6));
    }
  }

  @Test
  void payloadCannotPoseAsALaterBatch() throws IOException {
    byte[] otherLog = threeBatches();
    Files.delete(onlyFile());
    try (SegmentLog log = open(0, ONE_FILE)) {
      log.append(List.of(new LogRecord(1, 1, false, ByteBuffer.wrap(otherLog))));
    }
    Faults.flipBitIn(onlyFile(), "entry 1.");
    assertThat(reopened(ONE_FILE)).isEmpty();
  }

  @Test
  void replacedEntriesNeverComeBack() throws IOException {
    try (SegmentLog log = filled(20)) {
      log.append(List.of(LogRecord.of(1, 21, Voters.newBuilder().addNodes("a").build())));
      log.dropAfter(6);
      assertThat(log.read(7)).isNull();
      assertThat(log.configurationsAfter(0)).isEmpty();
      log.append(entries(2, 7, 8));
    }
    assertThat(reopened(SMALL_FILES))
        .startsWith(entries(1, 1, 6).toArray(LogRecord[]::new))
        .endsWith(entry(2, 7), entry(2, 8))
        .hasSize(8);
  }

  @Test
  void compactionFreesFilesAndMayPassTheEnd() throws IOException {
    try (SegmentLog log = filled(20)) {
      log.dropBefore(10);
      assertThat(log.firstIndex()).isBetween(2L, 10L);
      assertThat(log.read(10)).isEqualTo(entry(1, 10));
      log.dropBefore(100);
      log.append(entries(3, 100, 100));
    }
    try (SegmentLog log = open(99, SMALL_FILES)) {
      assertThat(log.last()).isEqualTo(Positions.of(3, 100));
    }
    assertThatThrownBy(() -> open(50, SMALL_FILES))
        .isInstanceOf(DamageException.class)
        .hasMessageContaining("entry 51 is missing");
  }

  @Test
  void droppedFilesAreWrittenOverAndTheirEntriesNeverComeBack() throws IOException {
    try (SegmentLog log = filled(20)) {
      log.dropBefore(18);
      int files = Disk.list(folder).size();
      for (long index = 21; index <= 27; index++) {
        log.append(entries(2, index, index));
      }
      assertThat(Disk.list(folder)).hasSize(files);
    }
    try (SegmentLog log = open(17, SMALL_FILES)) {
      assertThat(log.last()).isEqualTo(Positions.of(2, 27));
      for (long index = 18; index <= 27; index++) {
        assertThat(log.read(index)).isEqualTo(entry(index <= 20 ? 1 : 2, index));
      }
      assertThat(Disk.list(folder)).allMatch(file -> Disk.name(file).endsWith(RaftSegment.SUFFIX));
    }
  }

  @Test
  void quietLogLetsGoOfItsOnlyFileByTheNextCompaction() throws IOException {
    try (SegmentLog log = open(0, ONE_FILE)) {
      log.append(entries(1, 1, 5));
      log.dropBefore(4);
      log.append(entries(1, 6, 7));
      assertThat(log.read(4)).isEqualTo(entry(1, 4));
      log.dropBefore(6);
      assertThat(Files.readString(onlyFile(), ISO_8859_1)).doesNotContain("entry 5.");
      log.dropBefore(8);
      assertThat(Files.readString(onlyFile(), ISO_8859_1)).doesNotContain("entry 7.");
    }
    try (SegmentLog log = open(7, ONE_FILE)) {
      log.append(entries(2, 8, 8));
      assertThat(log.last()).isEqualTo(Positions.of(2, 8));
    }
  }

  @Test
  void missingFileIsDamage() throws IOException {
    filled(20).close();
    Files.delete(Disk.list(folder).get(3));
    assertThatThrownBy(() -> open(0, SMALL_FILES)).isInstanceOf(DamageException.class);
  }

  @Test
  void filesBehindTheSnapshotAreCheckedOnlyWhenRead() throws IOException {
    filled(20).close();
    Faults.flipBitIn(Disk.list(folder).getFirst(), "entry 1.");
    try (SegmentLog log = open(15, SMALL_FILES)) {
      assertThat(log.read(8)).isEqualTo(entry(1, 8));
      assertThatThrownBy(() -> log.read(1)).isInstanceOf(DamageException.class);
    }
  }

  @Test
  void unknownFormatIsRefusedByNameAndIsNotDamage() throws IOException {
    ByteBuffer file = ByteBuffer.wrap(threeBatches()).putInt(0, 2);
    Files.write(onlyFile(), file.putInt(20, Disk.crc(file.slice(0, 20))).array());
    assertThatThrownBy(() -> open(0, ONE_FILE))
        .isNotInstanceOf(DamageException.class)
        .hasMessageContaining("has format 2");
  }

  /** Entry 1, then 2 and 3, then 4 and 5. Gives the file without the zeros at its end. */
  private byte[] threeBatches() throws IOException {
    try (SegmentLog log = open(0, ONE_FILE)) {
      log.append(entries(1, 1, 1));
      log.append(entries(1, 2, 3));
      log.append(entries(1, 4, 5));
    }
    byte[] file = Files.readAllBytes(onlyFile());
    return Arrays.copyOf(file, endOf(file, 5));
  }

  @Test
  void entriesWhoseSyncsOverlapCanBeReadAtOnceAndCountOnceAllEarlierOnesAreSynced()
      throws IOException {
    List<Runnable> syncs = new ArrayList<>();
    try (SegmentLog log = open(0, ONE_FILE)) {
      var first = log.appendSoon(entries(1, 1, 2), syncs::add);
      var second = log.appendSoon(entries(1, 3, 50), syncs::add);
      assertThat(List.of(log.read(2), log.read(3))).isEqualTo(entries(1, 2, 3));

      syncs.getLast().run();
      assertThat(List.of(first, second, log.whenSynced())).noneMatch(CompletableFuture::isDone);
      assertThat(log.last().getIndex()).isZero();

      syncs.getFirst().run();
      assertThat(second).isCompleted();
      assertThat(log.last()).isEqualTo(Positions.of(1, 50));
    }
    assertThat(endOf(Files.readAllBytes(onlyFile()), 3)).isGreaterThan(4096);
    assertThat(reopened(ONE_FILE)).isEqualTo(entries(1, 1, 50));
  }

  @Test
  void aBadEntryIsDamageOnlyIfALaterOneWasWrittenAfterItsSync() throws IOException {
    List<Runnable> syncs = new ArrayList<>();
    try (SegmentLog log = open(0, ONE_FILE)) {
      var _ = log.appendSoon(entries(1, 1, 1), syncs::add);
      var _ = log.appendSoon(entries(1, 2, 2), syncs::add);
      syncs.removeFirst().run();
      var _ = log.appendSoon(entries(1, 3, 3), syncs::add);
      syncs.forEach(Runnable::run);
    }
    byte[] written = Files.readAllBytes(onlyFile());

    Faults.flipBitIn(onlyFile(), "entry 2.");
    assertThat(reopened(ONE_FILE)).isEqualTo(entries(1, 1, 1));

    Files.write(onlyFile(), written);
    Faults.flipBitIn(onlyFile(), "entry 1.");
    assertThatThrownBy(() -> open(0, ONE_FILE)).isInstanceOf(DamageException.class);
  }

  @Test
  void overlappingSyncsMixWithOrdinaryOnesAndCutsAndNewFiles() throws IOException {
    Random random = new Random(1);
    Executor late = CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS);
    List<LogRecord> expected = new ArrayList<>();
    for (int term = 1; term < 40; term++) {
      try (SegmentLog log = open(0, 30_000)) {
        for (int step = 0; step < 12; step++) {
          List<LogRecord> batch =
              entries(term, expected.size() + 1, expected.size() + 1L + random.nextInt(3));
          expected.addAll(batch);
          if (random.nextInt(5) == 0) {
            log.append(batch);
          } else {
            var _ = log.appendSoon(batch, late);
          }
          if (random.nextInt(6) == 0) {
            int kept = Math.max(0, expected.size() - random.nextInt(6));
            expected.subList(kept, expected.size()).clear();
            log.dropAfter(kept);
          }
        }
        log.awaitSyncs();
      }
      assertThat(reopened(30_000)).isEqualTo(expected);
    }
  }

  private SegmentLog filled(int count) throws IOException {
    SegmentLog log = open(0, SMALL_FILES);
    for (LogRecord record : entries(1, 1, count)) {
      log.append(List.of(record));
    }
    return log;
  }

  private List<LogRecord> reopened(int segmentBytes) throws IOException {
    List<LogRecord> found = new ArrayList<>();
    try (SegmentLog log = open(0, segmentBytes)) {
      for (long index = 1; index <= log.last().getIndex(); index++) {
        found.add(log.read(index));
      }
    }
    return found;
  }

  private SegmentLog open(long snapshotIndex, int segmentBytes) throws IOException {
    return SegmentLog.open(folder, snapshotIndex, segmentBytes);
  }

  private Path onlyFile() throws IOException {
    return Disk.list(folder).getFirst();
  }

  private static int endOf(byte[] file, int index) {
    String text = "entry " + index + ".";
    return new String(file, ISO_8859_1).indexOf(text) + text.length();
  }

  private static List<LogRecord> entries(long term, long first, long last) {
    return LongStream.rangeClosed(first, last).mapToObj(index -> entry(term, index)).toList();
  }

  private static LogRecord entry(long term, long index) {
    return new LogRecord(
        term, index, false, ByteBuffer.wrap(("entry " + index + ".").getBytes(ISO_8859_1)));
  }
}
