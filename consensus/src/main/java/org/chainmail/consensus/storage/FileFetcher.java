package org.chainmail.consensus.storage;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.chainmail.consensus.peer.SnapshotFile;
import org.jspecify.annotations.Nullable;

/** Copies a snapshot's files from a source, several at a time, so that network and disk overlap. */
final class FileFetcher {
  /** A download is synced as it goes, so that a log's sync never waits behind a large file. */
  private static final long SYNC_EVERY_BYTES = 8 << 20;

  private final SnapshotStore.Source source;
  private final Path folder;
  private final Queue<SnapshotFile> missing;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private long restsUntilNanos = System.nanoTime();

  FileFetcher(SnapshotStore.Source source, Path folder, List<SnapshotFile> missing) {
    this.source = source;
    this.folder = folder;
    this.missing = new ConcurrentLinkedQueue<>(missing);
  }

  /** Returns or throws only once nothing more is being written. */
  void fetchAll() throws IOException {
    List<Thread> others =
        IntStream.range(1, source.filesAtOnce())
            .mapToObj(_ -> Thread.ofPlatform().daemon().name("snapshot-fetch").start(this::work))
            .toList();
    work();
    others.forEach(Uninterruptibles::joinUninterruptibly);
    Throwable first = failure.get();
    if (first != null) {
      Throwables.throwIfUnchecked(first);
      throw (IOException) first;
    }
  }

  private void work() {
    try {
      for (SnapshotFile file = missing.poll(); file != null; file = missing.poll()) {
        fetch(file);
      }
    } catch (IOException | RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      missing.clear();
    }
  }

  private void fetch(SnapshotFile file) throws IOException {
    try (FileOutputStream out = new FileOutputStream(folder.resolve(file.getName()).toFile())) {
      for (long offset = 0; offset < file.getSize(); offset += Snapshot.CHUNK_BYTES) {
        if (offset > 0 && offset % SYNC_EVERY_BYTES == 0) {
          sync(out);
        }
        source.readChunk(file.getName(), offset).writeTo(out);
      }
      sync(out);
    }
    if (!Snapshot.holdsIntact(folder, file)) {
      throw source.onDamage(file.getName() + " fails its checksum");
    }
  }

  /** One at a time, and the disk is left to the node's other replicas for a third of the time. */
  private synchronized void sync(FileOutputStream out) throws IOException {
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(restsUntilNanos - System.nanoTime()));
    long startNanos = System.nanoTime();
    out.getFD().sync();
    long endNanos = System.nanoTime();
    restsUntilNanos = endNanos + (endNanos - startNanos) / 2;
  }
}
