package org.chainmail.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordLogTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyChangedByteIsFoundAsDamage(boolean rewritten) throws IOException {
    long end;
    try (RecordLog log = open(0)) {
      IntStream.range(0, 3).forEach(i -> log.append(record(i)));
      end = seal(log);
      if (rewritten) {
        log.rewrite(0, end, (_, record) -> record.limit(4));
      }
    }
    Path file = folder.resolve("log-000000000000000.segment");
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= (byte) 0x81;
      Files.write(file, damaged);
      assertThatThrownBy(() -> scanAll(end), "byte %d", at)
          .isInstanceOfSatisfying(
              StorageException.class,
              e -> assertThat(e.kind()).isEqualTo(StorageException.Cause.DAMAGE));
    }
  }

  @Test
  void checkingASnapshotLeavesLittleGarbage() {
    long end;
    try (RecordLog log = open(0)) {
      IntStream.range(0, 2000).forEach(_ -> log.append(record(1000)));
      end = seal(log);
    }
    DiskFolder snapshot = new DiskFolder(folder);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    RecordLog.check(snapshot, "log", 0, end, Set.copyOf(snapshot.names()));

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(end / 2);
  }

  private void scanAll(long end) {
    try (RecordLog log = open(end)) {
      log.scan(0, end, (_, _) -> {});
    }
  }

  @Test
  void aMissingFileInTheMiddleIsDamage() throws IOException {
    List<Long> ends = new ArrayList<>();
    try (RecordLog log = open(0)) {
      for (int i = 0; i < 3; i++) {
        log.append(record(i));
        ends.add(seal(log));
      }
    }
    Files.delete(folder.resolve("log-%015d.segment".formatted(ends.getFirst())));
    assertThatThrownBy(() -> scanAll(ends.getLast())).hasMessageContaining("has no record");
  }

  @Test
  void readersFindEveryRecordWhileItIsFlushedAndItsFileIsMerged() {
    try (RecordLog log = open(0)) {
      List<Long> addresses = new CopyOnWriteArrayList<>(List.of(log.append(record(0))));
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 1; i <= 450; i++) {
                  addresses.add(log.append(record(i)));
                  long end = i % 3 == 0 ? seal(log) : 0;
                  if (i % 225 == 0) { // More files than stay open.
                    log.rewrite(0, end, (_, record) -> record);
                  }
                }
              });
      IntStream.range(0, 2)
          .parallel()
          .forEach(
              seed -> {
                for (Random random = new Random(seed); !writer.isDone(); ) {
                  int last = addresses.size() - 1;
                  int i = random.nextBoolean() ? last : random.nextInt(last + 1);
                  assertThat(log.read(addresses.get(i))).isEqualTo(record(i));
                }
              });
      writer.join();
      assertThat(log.sealedFiles().keySet()).containsExactly(0L, log.end());
    }
  }

  @Test
  void anInterruptedReaderSpoilsNoFile() {
    try (RecordLog log = open(0)) {
      log.append(record(7));
      seal(log);
      Thread.currentThread().interrupt();
      ByteBuffer read = log.read(0);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(log.read(0)).isEqualTo(read).isEqualTo(record(7));
    }
  }

  /** Or a loss of power could keep the deletion, and lose the name of what replaces the file. */
  @Test
  void aRewriteThatAKillInterruptedIsMadeDurableBeforeAnythingIsDeleted() throws IOException {
    long end;
    try (RecordLog log = open(0)) {
      log.append(record(7));
      end = seal(log);
    }
    Files.copy(
        folder.resolve("log-000000000000000.segment"), folder.resolve("log-0-" + end + ".ready"));
    Folder disk = new DiskFolder(folder);
    List<String> calls = new ArrayList<>();
    Folder watched =
        Reflection.newProxy(
            Folder.class,
            (_, method, arguments) -> {
              calls.add(method.getName());
              return method.invoke(disk, arguments);
            });

    try (RecordLog log = new RecordLog(watched, "log", end)) {
      assertThat(log.read(0)).isEqualTo(record(7));
    }

    assertThat(calls.subList(0, calls.indexOf("delete"))).contains("syncNames");
  }

  @Test
  void aLargeFlushIsSpreadOverFilesOfTheRightSize() {
    try (RecordLog log = new RecordLog(new DiskFolder(folder), "log", 0, 1000)) {
      List<Long> addresses = IntStream.range(0, 30).mapToObj(i -> log.append(record(i))).toList();
      seal(log);
      assertThat(log.sealedFiles().values()).hasSizeGreaterThan(4).allMatch(size -> size < 1320);
      IntStream.range(0, 30)
          .forEach(i -> assertThat(log.read(addresses.get(i))).isEqualTo(record(i)));
    }
  }

  @Test
  void aKillAtAnyMomentOfASplitLeavesTheOldFileOrAllTheNew() throws IOException {
    int kills = 0;
    for (boolean killed = true; killed; kills++) {
      WatchedFolder disk = new WatchedFolder(Files.createTempDirectory(folder, ""));
      List<Long> addresses;
      long end;
      try (RecordLog log = new RecordLog(disk.folder, "log", 0)) {
        addresses = IntStream.range(0, 30).mapToObj(i -> log.append(record(i))).toList();
        end = seal(log);
      }
      disk.changesLeft = kills;
      try (RecordLog log = new RecordLog(disk.folder, "log", end, 1000)) {
        log.split(0, end);
        killed = false;
      } catch (StorageException e) {
        assertThat(e).hasMessage("killed");
      }
      disk.changesLeft = Integer.MAX_VALUE;
      try (RecordLog log = new RecordLog(disk.folder, "log", end, 1000)) {
        for (int i = 0; i < 30; i++) {
          assertThat(log.read(addresses.get(i))).isEqualTo(record(i));
        }
      }
      List<String> names = disk.folder.names();
      assertThat(names).allMatch(name -> name.endsWith(".segment"));
      assertThat(names.size()).isIn(killed ? 1 : 5, 5);
      RecordLog.check(disk.folder, "log", 0, end, Set.copyOf(names));
    }
    assertThat(kills).isGreaterThan(20);
  }

  private RecordLog open(long end) {
    return new RecordLog(new DiskFolder(folder), "log", end);
  }

  private static long seal(RecordLog log) {
    long end = log.cut();
    log.flush();
    log.seal();
    return end;
  }

  private static ByteBuffer record(int number) {
    return StandardCharsets.UTF_8.encode("record " + number + " ".repeat(10 * number));
  }
}
