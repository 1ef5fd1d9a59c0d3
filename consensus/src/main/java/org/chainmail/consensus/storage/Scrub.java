package org.chainmail.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.consensus.peer.ScrubProgress;
import org.chainmail.consensus.peer.SnapshotFile;

/**
 * Passes over a replica's newest snapshot in the order of the files' names, and checks each one.
 * They are hard links, so this covers the machine's files too, but for those that the next snapshot
 * will check as new. Its progress is stored, so a restart does not set it back.
 */
public final class Scrub {
  /** A store of any size is read in this time, or sooner if it is small. */
  private static final Duration PASS = Duration.ofHours(18);

  private static final long LEAST_BYTES_A_SECOND = 8 << 20;
  private static final int MOST_STEPS = 4096;
  static final long LEAST_STEP_BYTES = 64 << 20;

  private final Path file;
  private final SnapshotStore snapshots;
  private volatile ScrubProgress progress;

  Scrub(Path file, SnapshotStore snapshots) {
    this.file = file;
    this.snapshots = snapshots;
    try {
      progress = Disk.read(file, ScrubProgress.parser());
    } catch (IOException _) {
      progress = ScrubProgress.getDefaultInstance(); // It then checks everything, which is safe.
    }
  }

  public ScrubProgress progress() {
    return progress;
  }

  public boolean isAmidPass() {
    return !progress.getAfter().isEmpty();
  }

  public long bytesASecond() {
    return Math.max(LEAST_BYTES_A_SECOND, snapshots.bytes() / PASS.toSeconds());
  }

  /** What a step checked, and the progress to {@link #save} for it. */
  public record Step(long bytes, ScrubProgress progress) {}

  /**
   * Checks the next few files. The first pass also checks their contents, since the manifest of an
   * earlier release may vouch for bytes that were already bad.
   */
  public Step step(Snapshot.Check contents, long nowMillis) throws IOException {
    ScrubProgress.Builder next = progress.toBuilder();
    Snapshot snapshot = snapshots.hold();
    if (snapshot == null) {
      return new Step(0, next.clearAfter().setFinishedMs(nowMillis).build());
    }
    try {
      long room = Math.max(LEAST_STEP_BYTES, snapshots.bytes() / MOST_STEPS);
      List<SnapshotFile> left = snapshot.filesAfter(progress.getAfter());
      List<SnapshotFile> checked = new ArrayList<>();
      long bytes = 0;
      while (checked.size() < left.size() && bytes < room) {
        checked.add(left.get(checked.size()));
        snapshot.verify(checked.getLast());
        bytes += checked.getLast().getSize();
      }
      if (progress.getFinishedMs() == 0) {
        Set<String> names = checked.stream().map(SnapshotFile::getName).collect(Collectors.toSet());
        contents.check(snapshot.files(), snapshot.manifest().getLastCommand(), names);
      }
      if (checked.size() < left.size()) {
        next.setAfter(checked.getLast().getName());
      } else {
        next.clearAfter().setFinishedMs(nowMillis);
      }
      return new Step(bytes, next.build());
    } finally {
      snapshots.release(snapshot);
    }
  }

  public void save(Step step) throws IOException {
    Disk.write(file, step.progress);
    progress = step.progress;
  }
}
