package org.chainmail.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ReplicaState;

/**
 * Everything that one replica keeps: its term and vote, log, snapshots and machine. Thread-safe.
 */
public final class ReplicaStore implements AutoCloseable {
  private static final String STATE = "state";
  private static final String CHECKED = "checked";
  static final String LOG = "log";
  static final String SNAPSHOTS = "snapshots";
  static final String MACHINE = "machine";

  private final Path folder;
  private final SnapshotStore snapshots;
  private final Scrub scrub;
  private final SegmentLog log;
  private volatile ReplicaState state;

  /** Opens the folder, which is first created with the given state if it does not exist. */
  public ReplicaStore(Path folder, ReplicaState ifNew, int segmentBytes, Executor background)
      throws IOException {
    if (!Files.exists(folder)) {
      Path draft = folder.resolveSibling(Disk.name(folder) + ".new");
      Disk.createFolder(draft);
      Disk.write(draft.resolve(STATE), ifNew);
      Disk.rename(draft, folder);
    }
    Disk.sweep(folder);
    this.folder = folder;
    this.state = readState(folder);
    this.snapshots = new SnapshotStore(folder.resolve(SNAPSHOTS), background);
    this.scrub = new Scrub(folder.resolve(CHECKED), snapshots);
    this.log = SegmentLog.open(folder.resolve(LOG), snapshotIndex(), segmentBytes);
  }

  /** Only until a machine has been opened here. */
  public boolean isBackup() {
    return state.getRefilling() && last().getIndex() > 0 && !Files.exists(machineFolder());
  }

  public static ReplicaState readState(Path folder) throws IOException {
    return Disk.read(folder.resolve(STATE), ReplicaState.parser());
  }

  public ReplicaState state() {
    return state;
  }

  /** Durable before anybody can see it. */
  public synchronized void update(UnaryOperator<ReplicaState.Builder> change) throws IOException {
    ReplicaState changed = change.apply(state.toBuilder()).build();
    if (!changed.equals(state)) {
      Disk.write(folder.resolve(STATE), changed);
      state = changed;
    }
  }

  public SegmentLog log() {
    return log;
  }

  public SnapshotStore snapshots() {
    return snapshots;
  }

  public Scrub scrub() {
    return scrub;
  }

  public Path machineFolder() {
    return folder.resolve(MACHINE);
  }

  public long snapshotIndex() {
    return snapshots.manifest().getPosition().getIndex();
  }

  /** The end of what is on the disk. */
  public Position last() {
    return Positions.max(log.last(), snapshots.manifest().getPosition());
  }

  /**
   * The configurations that took effect after an index, oldest first. A snapshot's counts as one.
   */
  public List<LogRecord> configurationsAfter(long index) {
    Manifest snapshot = snapshots.manifest();
    Position position = snapshot.getPosition();
    List<LogRecord> found = new ArrayList<>();
    if (position.getIndex() > index) {
      found.add(LogRecord.of(position.getTerm(), position.getIndex(), snapshot.getVoters()));
    }
    found.addAll(log.configurationsAfter(Math.max(index, position.getIndex())));
    return found;
  }

  /** Drops the log's entries after an index. The log must not be in use. */
  public void cutAfter(long index) throws IOException {
    log.dropAfter(Math.max(index, snapshotIndex()));
  }

  /** About what {@link #backUp} would write. */
  public long backupBytes() {
    return snapshots.bytes() + log.bytesAfter(snapshotIndex());
  }

  /** About what a new replica would take. It holds the log's entries a second time once applied. */
  public long replicaBytes() {
    return backupBytes() + log.bytesAfter(snapshotIndex());
  }

  /** Where a replica's files are kept once they have been found damaged. */
  public static Path quarantineOf(Path folder) {
    return folder.resolveSibling(Disk.name(folder) + ".damaged");
  }

  public List<SetAsideReplica> setAside() throws IOException {
    return SetAsideReplica.of(folder);
  }

  public boolean hasQuarantine() {
    return Files.exists(quarantineOf(folder));
  }

  /**
   * Copies the replica while it runs, without the entries after one that is known to be committed.
   * The copy knows that it may lack later entries.
   */
  public void backUp(Path destination, long committed, Snapshot.Check contents) throws IOException {
    Snapshot snapshot = snapshots.hold();
    try {
      log.copyAfter(snapshot == null ? 0 : snapshot.index(), destination.resolve(LOG));
      if (snapshot != null) {
        snapshot.copyTo(
            SnapshotStore.folderOf(destination.resolve(SNAPSHOTS), snapshot.index()), contents);
      }
      Disk.write(
          destination.resolve(STATE),
          state.toBuilder()
              .setRefilling(true)
              .clearPledges()
              .clearPanel()
              .clearReceiptsEndedAt()
              .build());
    } finally {
      if (snapshot != null) {
        snapshots.release(snapshot);
      }
    }
    // Opening the copy proves that no compaction cut into it.
    try (var copy = new ReplicaStore(destination, state, SegmentLog.SEGMENT_BYTES, Runnable::run)) {
      copy.cutAfter(committed);
    }
  }

  @Override
  public void close() {
    snapshots.close();
    log.close();
  }
}
