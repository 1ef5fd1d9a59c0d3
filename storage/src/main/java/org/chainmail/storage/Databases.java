package org.chainmail.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** Where databases are kept, each in a folder of its own. */
public interface Databases {
  /** Creates it if there is none. */
  Database open(Path folder) throws IOException;

  /**
   * Opens a snapshot to be read, and changes none of its files. Throws {@link StorageException} if
   * it, or one of the named files that are the database's own, is damaged.
   */
  Database openSnapshot(Path folder, Set<String> toCheck) throws IOException;

  /** The other files in the folder of an open database. A restore replaces them too. */
  Folder files(Path folder);

  /** Puts a copy of a snapshot where a closed database was. A crash leaves one whole, or none. */
  void restore(Path snapshot, Path folder) throws IOException;
}
