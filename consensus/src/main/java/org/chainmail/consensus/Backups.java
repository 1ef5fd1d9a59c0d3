package org.chainmail.consensus;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.replica.Replicas;
import org.chainmail.consensus.storage.Disk;

/** Writes a node's backups. Each is a data folder: a node is restored by starting it on one. */
record Backups(Path data, MapFile maps, Replicas replicas, LongSupplier floorBytes) {
  /** Blocks. Leaves a whole backup, or nothing and a {@link RefusedException}. */
  void write(String destination) {
    try {
      Path folder = Path.of(destination);
      if (!folder.isAbsolute() || Files.exists(folder)) {
        throw new RefusedException(
            "a backup needs the absolute path of a new folder, and '%s' %s"
                .formatted(destination, folder.isAbsolute() ? "already exists" : "is relative"));
      }
      Path draft = folder.resolveSibling(Disk.name(folder) + ".incomplete");
      if (Files.exists(draft)) {
        throw new RefusedException(
            draft + " is a backup that is under way or that a crash cut short; remove it first");
      }
      Disk.createFolder(draft);
      try {
        requireRoom(draft);
        replicas.backUp(draft);
        maps.backUp(draft);
        Disk.rename(draft, folder);
      } finally {
        Disk.delete(draft);
      }
    } catch (IOException | InvalidPathException e) {
      throw new RefusedException("the backup failed: " + e);
    }
  }

  private void requireRoom(Path draft) throws IOException {
    FileStore disk = Files.getFileStore(draft);
    long kept = disk.equals(Files.getFileStore(data)) ? floorBytes.getAsLong() : 0;
    long room = Math.max(0, disk.getUsableSpace() - kept);
    long needed = replicas.backupBytes();
    if (needed > room) {
      throw new RefusedException(
          "the backup needs %d MiB, and its disk has %d MiB%s. Choose a folder on another disk"
              .formatted(
                  Math.ceilDiv(needed, 1 << 20),
                  room >> 20,
                  kept > 0 ? " above the free space that the node needs" : ""));
    }
  }
}
