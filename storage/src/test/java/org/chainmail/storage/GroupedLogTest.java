package org.chainmail.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.storage.GroupedLog.Place;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupedLogTest {
  private static final int SHELF_BYTES = 32 << 10;
  private static final short LOST = (short) 0xbeef;

  private final Map<Place, String> model = new LinkedHashMap<>();
  private final Random random = new Random(1);
  @TempDir Path path;
  private WatchedFolder disk;
  private GroupedLog log;
  private long end;

  @BeforeEach
  void open() {
    disk = new WatchedFolder(path);
    log = new GroupedLog(disk.folder, "log", end, SHELF_BYTES);
  }

  @AfterEach
  void close() {
    log.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000})
  void erasingAGroupWritesFourShelvesAtMostAndLeavesNoTrace(int records) throws IOException {
    for (int i = 0; i < records; i += 100) {
      add(LOST);
      addMany(99);
      passAll();
    }
    List<Place> lost = model.keySet().stream().filter(it -> it.group() == LOST).toList();
    assertThat(onDisk()).contains("group " + LOST);
    disk.writtenBytes = 0;

    log.erase(lost);

    assertThat(disk.writtenBytes).isLessThan(4 * SHELF_BYTES);
    assertThat(onDisk()).doesNotContain("group " + LOST);
    lost.forEach(place -> model.put(place, ""));
    reopen();
    assertHoldsTheModel();
  }

  @Test
  void aKillAtAnyMomentOfAPassingLosesNothingAndLeavesNoSecondCopy() throws IOException {
    for (int changes = 0; changes < 170; changes += 3) {
      // One group alone fills a shelf in every row.
      for (int i = 0; i < 350; i++) {
        add(i % 8 == 0 ? (short) random.nextInt() : LOST);
      }
      flush();
      disk.changesLeft = changes;
      assertThatThrownBy(this::passForEver).hasMessage("killed");
      reopen();
      assertThat(onDisk().split("group ", -1)).hasSize(model.size() + 1);
    }
    passAll();
    assertHoldsTheModel();
    assertThat(disk.folder.names()).as("the fourth row").anyMatch(name -> name.length() > 37);
  }

  /** Until it is killed, which a passing that ends early must not escape. */
  private void passForEver() {
    passAll();
    disk.changesLeft = 0;
    disk.folder.create("never");
  }

  @Test
  void theLossOfAnyFileIsFound() throws IOException {
    for (int i = 0; i < 900; i++) {
      add(i % 8 == 0 ? (short) random.nextInt() : -1);
    }
    flush();
    passAll();
    Set<String> names = Set.copyOf(disk.folder.names());
    GroupedLog.check(disk.folder, "log", end, names);
    for (String name : names) {
      Files.move(path.resolve(name), path.resolve("aside"));
      assertThatThrownBy(() -> GroupedLog.check(disk.folder, "log", end, Set.of()), name)
          .isInstanceOfSatisfying(
              StorageException.class,
              e -> assertThat(e.kind()).isEqualTo(StorageException.Cause.DAMAGE));
      Files.move(path.resolve("aside"), path.resolve(name));
    }
  }

  @Test
  void readersAndSnapshotsMissNoRecordThatIsOnItsWayDown(@TempDir Path snapshots)
      throws IOException {
    addMany(6000);
    List<Place> places = List.copyOf(model.keySet());
    CompletableFuture<Void> passing = CompletableFuture.runAsync(this::passAll);
    do {
      Path snapshot = Files.createTempDirectory(snapshots, "");
      log.linkInto(snapshot);
      GroupedLog.check(new DiskFolder(snapshot), "log", end, Set.of());
      for (int i = 0; i < 200; i++) {
        Place place = places.get(random.nextInt(places.size()));
        assertThat(read(place)).isEqualTo(model.get(place));
      }
    } while (!passing.isDone());
    passing.join();
  }

  private void add(short group) {
    String text = "group " + group + ", record " + model.size() + " ".repeat(60);
    model.put(new Place(log.append(group, text.getBytes(ISO_8859_1)), group), text);
  }

  private void addMany(int count) {
    random.ints(count, 0, 0x8000 >> 4).forEach(it -> add((short) (it << 5)));
    flush();
  }

  private void flush() {
    end = log.top().cut();
    log.top().flush();
    log.top().seal();
  }

  private void passAll() {
    while (log.passDown(log.top().sealedFiles())) {}
  }

  private void reopen() {
    close();
    open();
  }

  private void assertHoldsTheModel() {
    GroupedLog.check(disk.folder, "log", end, Set.copyOf(disk.folder.names()));
    model.forEach((place, text) -> assertThat(read(place)).isEqualTo(text));
  }

  private String read(Place place) {
    return ISO_8859_1.decode(log.read(place)).toString();
  }

  private String onDisk() throws IOException {
    StringBuilder all = new StringBuilder();
    for (String name : disk.folder.names()) {
      all.append(Files.readString(path.resolve(name), ISO_8859_1));
    }
    return all.toString();
  }
}
