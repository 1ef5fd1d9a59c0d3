package org.chainmail.lab.sim.world;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.chainmail.storage.Database;
import org.chainmail.storage.Databases;
import org.chainmail.storage.Folder;

/** A machine's databases. A folder is only a name here. */
public final class MemoryDisk {
  private final Dice dice;
  private final Map<Path, MemoryDatabase.Files> folders = new LinkedHashMap<>();

  MemoryDisk(Dice dice) {
    this.dice = dice;
  }

  /**
   * Opens databases here.
   *
   * @param promisesSyncs whether anybody is told of a sync. If not, a crash may be set back to
   *     before one, or into its midst, but never to before a snapshot.
   */
  public Databases databases(boolean promisesSyncs) {
    return new Databases() {
      @Override
      public Database open(Path folder) {
        return new MemoryDatabase(
            folders.computeIfAbsent(folder, _ -> new MemoryDatabase.Files(!promisesSyncs)),
            folders::put);
      }

      @Override
      public Database openSnapshot(Path folder, Set<String> toCheck) {
        return open(folder);
      }

      @Override
      public Folder files(Path folder) {
        return new MemoryFolder(filesAt(folder), MemoryDisk.this::filesAt);
      }

      @Override
      public void restore(Path snapshot, Path folder) {
        folders.put(folder, filesAt(snapshot).copy());
      }
    };
  }

  /** One with no database in it. */
  public Folder folder(Path folder) {
    return new MemoryFolder(
        folders.computeIfAbsent(folder, _ -> new MemoryDatabase.Files(false)), this::filesAt);
  }

  public void copyTo(MemoryDisk other, Path folder) {
    other.folders.put(folder, filesAt(folder).copy());
  }

  private MemoryDatabase.Files filesAt(Path folder) {
    return Objects.requireNonNull(folders.get(folder));
  }

  public void wipe() {
    folders.clear();
  }

  void onCrash(boolean powerLost) {
    folders.values().forEach(files -> files.onCrash(powerLost, dice));
  }
}
