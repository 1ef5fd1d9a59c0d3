package org.chainmail.lab.sim.world;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.chainmail.storage.Database;
import org.chainmail.storage.Databases;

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
   * @param logged whether a write outlasts its process, even if it is not synced
   */
  public Databases databases(boolean logged) {
    return new Databases() {
      @Override
      public Database open(Path folder) {
        return new MemoryDatabase(
            folders.computeIfAbsent(folder, _ -> new MemoryDatabase.Files(logged)), folders::put);
      }

      @Override
      public void restore(Path snapshot, Path folder) {
        folders.put(folder, Objects.requireNonNull(folders.get(snapshot)).copy());
      }
    };
  }

  public void copyTo(MemoryDisk other, Path folder) {
    other.folders.put(folder, Objects.requireNonNull(folders.get(folder)).copy());
  }

  public void wipe() {
    folders.clear();
  }

  void onCrash(boolean powerLost) {
    folders.values().forEach(files -> files.onCrash(powerLost, dice));
  }
}
