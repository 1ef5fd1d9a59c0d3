package org.chainmail.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The files that a busy log has dropped, to be written over. A sync that grows a file takes several
 * times as long, and each new block must first be filled with zeros. For the thread that writes.
 */
final class SpareFiles {
  private static final String SUFFIX = ".spare";

  /** What a reused file held stays until it is overwritten, and may have been erased meanwhile. */
  private static final long OLDEST_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Spare(Path file, long createdNanos) {}

  private final Path folder;
  private final int segmentBytes;
  private final Deque<Spare> spares = new ArrayDeque<>();

  SpareFiles(Path folder, int segmentBytes) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
  }

  /** Takes the file out of the log, unless it is old or was not filled. Sync the folder next. */
  boolean take(RaftSegment dropped) throws IOException {
    if (dropped.usedBytes() < segmentBytes
        || dropped.createdNanos().isEmpty()
        || isOld(dropped.createdNanos().getAsLong())) {
      return false;
    }
    dropped.close(); // A reader must find it gone, and never changed.
    Path spare = Files.move(dropped.file(), folder.resolve(Disk.name(dropped.file()) + SUFFIX));
    spares.add(new Spare(spare, dropped.createdNanos().getAsLong()));
    return true;
  }

  RaftSegment newSegment(long firstIndex) throws IOException {
    deleteOld();
    return spares.isEmpty()
        ? RaftSegment.create(folder, firstIndex)
        : RaftSegment.reuse(spares.remove().file, segmentBytes, folder, firstIndex);
  }

  void deleteOld() throws IOException {
    while (!spares.isEmpty() && isOld(spares.element().createdNanos)) {
      Files.delete(spares.remove().file);
    }
  }

  /** Those of an earlier process. */
  void deleteLeftovers() throws IOException {
    for (Path file : Disk.list(folder)) {
      if (Disk.name(file).endsWith(SUFFIX)) {
        Files.delete(file);
      }
    }
  }

  private static boolean isOld(long createdNanos) {
    return System.nanoTime() - createdNanos > OLDEST_NANOS;
  }
}
