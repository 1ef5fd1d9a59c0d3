package org.chainmail.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.consensus.Faults;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.SnapshotFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubTest {
  private final List<String> contentsChecked = new ArrayList<>();
  private final Snapshot.Check contents = (_, _, names) -> contentsChecked.addAll(names);
  @TempDir Path folder;
  private SnapshotStore snapshots;

  @BeforeEach
  void open() throws IOException {
    snapshots = new SnapshotStore(folder.resolve("snapshots"), Runnable::run);
  }

  @Test
  void aPassEndsThoughEveryStepFollowsARestartAndANewSnapshot() throws IOException {
    snapshot(1, "b", "c", "d");
    assertThat(stepAfterARestart(10).progress().getFinishedMs()).isZero();
    snapshot(2, "a", "c", "d");
    assertThat(stepAfterARestart(20).isAmidPass()).isTrue();
    assertThat(stepAfterARestart(30).isAmidPass()).isFalse();

    assertThat(restarted().progress().getFinishedMs()).isEqualTo(30);
    assertThat(contentsChecked).containsExactly("b", "c", "d");
  }

  @Test
  void aLaterPassFindsAFlippedBitAndStillSaysWhenTheLastEnded() throws IOException {
    stepAfterARestart(10);
    snapshot(1, "a", "b");
    Faults.flipBitAt(snapshots.hold().files().resolve("b"), 7);

    assertThat(stepAfterARestart(20).progress().getFinishedMs()).isEqualTo(10);
    assertThatThrownBy(() -> stepAfterARestart(30)).isInstanceOf(DamageException.class);
  }

  @Test
  void damagedProgressOnlyStartsThePassAgain() throws IOException {
    snapshot(1, "a", "b");
    stepAfterARestart(10);
    Faults.flipBitAt(folder.resolve("checked"), 2);
    stepAfterARestart(20);
    assertThat(contentsChecked).containsExactly("a", "a");
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 40, 10L << 40})
  void aStoreOfAnySizeIsReadWithinADay(long bytes) throws IOException {
    Path huge = Files.createDirectory(SnapshotStore.folderOf(folder.resolve("snapshots"), 1));
    Disk.write(
        huge.resolve(Snapshot.MANIFEST),
        Manifest.newBuilder().addFiles(SnapshotFile.newBuilder().setSize(bytes)).build());
    open();
    assertThat(Duration.ofSeconds(bytes / restarted().bytesASecond()))
        .isBetween(Duration.ofHours(12), Duration.ofHours(20));
  }

  private Scrub restarted() {
    return new Scrub(folder.resolve("checked"), snapshots);
  }

  private Scrub stepAfterARestart(long nowMillis) throws IOException {
    Scrub scrub = restarted();
    scrub.save(scrub.step(contents, nowMillis));
    return scrub;
  }

  /** Each file is a step's worth of holes. */
  private void snapshot(long index, String... names) throws IOException {
    snapshots.save(
        Manifest.newBuilder().setPosition(Positions.of(1, index)).build(),
        files -> {
          Files.createDirectory(files);
          for (String name : names) {
            try (var file = new RandomAccessFile(files.resolve(name).toFile(), "rw")) {
              file.setLength(Scrub.LEAST_STEP_BYTES);
            }
          }
        },
        (_, _, _) -> {});
  }
}
