package org.chainmail.authority.push;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.wire.identity.PrivateFiles;

/** The records in a folder, without what an interrupted write has left beside them. */
final class HashNamedFiles {
  private HashNamedFiles() {}

  /** Makes the folder if there is none. */
  static List<Path> in(Path folder) throws IOException {
    PrivateFiles.createFolder(folder);
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(it -> it.getFileName().toString().matches("[0-9a-f]{64}")).toList();
    }
  }
}
