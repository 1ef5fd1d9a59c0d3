package org.chainmail.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.chainmail.consensus.Faults;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.SnapshotFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
  private static final String LARGE = "0123456789".repeat(Snapshot.CHUNK_BYTES / 4);

  private static final Snapshot.Check ANY = (_, _, _) -> {};
  private static final Snapshot.Check NONE =
      (files, _, _) -> {
        throw new DamageException(files, "a record is bad");
      };

  @TempDir Path folder;
  private final Set<String> fetched = new ConcurrentSkipListSet<>();

  @Test
  void downloadReusesAFileOnlyIfItsContentMatches() throws IOException {
    SnapshotStore follower = store("follower", 5, Map.of("same.sst", LARGE, "twin.sst", "ours"));
    Snapshot offered =
        store(
                "leader",
                9,
                Map.of("same.sst", LARGE, "twin.sst", "them", "new.sst", LARGE + "!", "empty", ""))
            .hold();

    follower.download(offered.manifest(), source(offered, ""), ANY);
    assertThat(fetched).containsExactly("new.sst", "twin.sst");
    Snapshot copy = new SnapshotStore(folder.resolve("follower"), Runnable::run).hold();
    copy.verify();
    assertThat(copy.manifest()).isEqualTo(offered.manifest());
    assertThat(Disk.list(folder.resolve("follower"))).hasSize(1);
  }

  @Test
  void interruptedDownloadResumesAfterARestart() throws IOException {
    Snapshot offered = store("leader", 9, Map.of("a", LARGE, "b", LARGE)).hold();
    SnapshotStore first = new SnapshotStore(folder.resolve("follower"), Runnable::run);
    assertThatThrownBy(() -> first.download(offered.manifest(), source(offered, "b"), ANY))
        .hasMessage("link down");

    fetched.clear();
    SnapshotStore second = new SnapshotStore(folder.resolve("follower"), Runnable::run);
    assertThat(second.hold()).isNull();
    second.download(offered.manifest(), source(offered, ""), ANY);
    assertThat(fetched).containsExactly("b");
    second.hold().verify();
  }

  @Test
  void damagedOriginalIsNeverInstalled() throws IOException {
    Snapshot offered = store("leader", 9, Map.of("a", LARGE)).hold();
    Faults.flipBitAt(offered.files().resolve("a"), Snapshot.CHUNK_BYTES + 1);
    SnapshotStore follower = store("follower", 5, Map.of("a", "old"));

    assertThatThrownBy(() -> follower.download(offered.manifest(), source(offered, ""), ANY))
        .hasMessage("a fails its checksum");
    assertThat(follower.hold().index()).isEqualTo(5);
    assertThatThrownBy(offered::verify).isInstanceOf(DamageException.class);
  }

  @Test
  void bytesThatWereBadBeforeTheirManifestAreNeitherVouchedForNorInstalled() throws IOException {
    Snapshot offered = store("leader", 9, Map.of("a", LARGE)).hold();
    SnapshotStore follower = store("follower", 5, Map.of("a", "old"));

    assertThatThrownBy(() -> follower.download(offered.manifest(), source(offered, ""), NONE))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(
            () ->
                follower.save(
                    offered.manifest().toBuilder().clearFiles().build(),
                    Files::createDirectory,
                    NONE))
        .isInstanceOf(DamageException.class);
    assertThat(follower.hold().index()).isEqualTo(5);
  }

  @Test
  void fileOutsideTheSnapshotIsNeitherServedNorWritten() throws IOException {
    SnapshotStore store = store("leader", 9, Map.of("a", "text"));
    Snapshot offered = store.hold();
    assertThatThrownBy(() -> offered.readChunk("../manifest", 0))
        .isInstanceOf(IllegalArgumentException.class);
    Manifest escaping =
        offered.manifest().toBuilder()
            .addFiles(SnapshotFile.newBuilder().setName("../escaped"))
            .build();
    assertThatThrownBy(() -> store.download(escaping, source(offered, ""), ANY))
        .hasMessageContaining("outside");
  }

  @Test
  void filesAreFetchedSideBySideAndAFailureOfOneFailsAll() throws IOException {
    Snapshot offered = store("leader", 9, Map.of("a", LARGE, "b", LARGE, "c", LARGE)).hold();
    SnapshotStore follower = new SnapshotStore(folder.resolve("follower"), Runnable::run);
    assertThatThrownBy(
            () -> follower.download(offered.manifest(), threeAtOnce(source(offered, "b")), ANY))
        .hasMessage("link down");
    assertThat(follower.hold()).isNull();

    follower.dropDownload();
    follower.download(offered.manifest(), threeAtOnce(source(offered, "")), ANY);
    follower.hold().verify();
  }

  /** Gives no file's first chunk until three are wanted. */
  private static SnapshotStore.Source threeAtOnce(SnapshotStore.Source source) {
    CyclicBarrier all = new CyclicBarrier(3);
    return new SnapshotStore.Source() {
      @Override
      public ByteString readChunk(String name, long offset) {
        try {
          var _ = offset == 0 ? all.await(1, TimeUnit.MINUTES) : 0;
        } catch (InterruptedException | BrokenBarrierException | TimeoutException e) {
          throw new AssertionError(e);
        }
        return source.readChunk(name, offset);
      }

      @Override
      public int filesAtOnce() {
        return 3;
      }

      @Override
      public RuntimeException onDamage(String problem) {
        return source.onDamage(problem);
      }
    };
  }

  private SnapshotStore store(String name, long index, Map<String, String> files)
      throws IOException {
    SnapshotStore store = new SnapshotStore(folder.resolve(name), Runnable::run);
    store.save(
        Manifest.newBuilder().setPosition(Positions.of(1, index)).build(),
        newFolder -> {
          Files.createDirectory(newFolder);
          for (var file : files.entrySet()) {
            Files.writeString(newFolder.resolve(file.getKey()), file.getValue());
          }
        },
        ANY);
    return store;
  }

  private SnapshotStore.Source source(Snapshot snapshot, String failingFile) {
    return new SnapshotStore.Source() {
      @Override
      public ByteString readChunk(String name, long offset) {
        if (name.equals(failingFile) && offset > 0) {
          throw new IllegalStateException("link down");
        }
        fetched.add(name);
        try {
          return snapshot.readChunk(name, offset);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public RuntimeException onDamage(String problem) {
        return new IllegalStateException(problem);
      }
    };
  }
}
