package org.chainmail.consensus.storage;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.ReplicaState;

/** The files of a replica that was set aside. Any of them may be damaged or missing. */
public record SetAsideReplica(Path folder) {
  public interface Applier {
    void apply(long position, ByteBuffer command) throws IOException;
  }

  /** Those in the quarantine of a replica's folder, which is one itself and may hold later ones. */
  static List<SetAsideReplica> of(Path replica) throws IOException {
    Path first = ReplicaStore.quarantineOf(replica);
    List<SetAsideReplica> all = new ArrayList<>();
    if (Files.isDirectory(first)) {
      all.add(new SetAsideReplica(first));
      Disk.list(first).stream()
          .filter(it -> Files.isDirectory(it.resolve(ReplicaStore.LOG)))
          .forEach(it -> all.add(new SetAsideReplica(it)));
    }
    return all;
  }

  /** Changes for as long as an operator is copying a backup here. Reading it changes nothing. */
  public Map<Path, Long> fileSizes() {
    Map<Path, Long> sizes = new HashMap<>();
    for (String part : List.of(ReplicaStore.LOG, ReplicaStore.SNAPSHOTS)) {
      for (File file :
          com.google.common.io.Files.fileTraverser().breadthFirst(folder.resolve(part).toFile())) {
        sizes.put(file.toPath(), file.length());
      }
    }
    return sizes;
  }

  /** A backup has none. Nor does one count that has applied a rival of the shard's history. */
  public Optional<Path> machine() {
    return Optional.of(folder.resolve(ReplicaStore.MACHINE))
        .filter(it -> Files.isDirectory(it) && rivalsAfter().isEmpty());
  }

  private OptionalLong rivalsAfter() {
    try {
      ReplicaState state = ReplicaStore.readState(folder);
      return state.hasCutAfter() && state.hasRivalTail()
          ? OptionalLong.of(state.getCutAfter())
          : OptionalLong.empty();
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /** An empty place in which to rebuild a machine. */
  public Path newScratch() throws IOException {
    return emptied("rebuilt");
  }

  private Path emptied(String name) throws IOException {
    Path scratch = folder.resolve(name);
    Disk.delete(scratch);
    return scratch;
  }

  public Optional<Snapshot> snapshot() throws IOException {
    Path snapshots = folder.resolve(ReplicaStore.SNAPSHOTS);
    if (Files.isDirectory(snapshots)) {
      for (Path found : Disk.list(snapshots).reversed()) {
        if (Disk.name(found).matches("\\d+")) {
          Manifest manifest = Disk.read(found.resolve(Snapshot.MANIFEST), Manifest.parser());
          return Optional.of(new Snapshot(found, manifest));
        }
      }
    }
    return Optional.empty();
  }

  /** Gives a machine the logged commands that follow its own, as far as they count as committed. */
  public void replay(long applied, Applier machine) throws IOException {
    Manifest snapshot = snapshot().map(Snapshot::manifest).orElse(Manifest.getDefaultInstance());
    long start = snapshot.getPosition().getIndex();
    long through =
        machine().isEmpty()
            ? rivalsAfter().orElse(Long.MAX_VALUE)
            : ReplicaStore.readState(folder).getTrustedThrough();
    if (applied < snapshot.getLastCommand() || through <= applied) {
      return;
    }
    Path copy = emptied("replayed"); // Opening a log cuts off a record that is only half there.
    Disk.createFolder(copy);
    for (Path file : Disk.list(folder.resolve(ReplicaStore.LOG))) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    try (var log = SegmentLog.open(copy, start, SegmentLog.SEGMENT_BYTES)) {
      long last = Math.min(through, log.last().getIndex());
      for (long index = Math.max(applied, start) + 1; index <= last; index++) {
        LogRecord record = log.read(index);
        if (record == null) {
          return;
        }
        ByteBuffer command = OpeningEntry.commandIn(record.payload());
        if (!record.isVoters() && command.hasRemaining()) {
          machine.apply(index, command);
        }
      }
    } finally {
      Disk.delete(copy);
    }
  }
}
