package org.chainmail.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.chainmail.wire.identity.PrivateFiles;

/** Lets one thread of one process at a time replace a device's keys or its store. */
final class FolderLock {
  interface Work<T> {
    T run() throws IOException;
  }

  private FolderLock() {}

  /** Synchronized, because a file's lock is the whole process's. */
  static synchronized <T> T holding(Path home, Work<T> work) throws IOException {
    Path file = home.resolve("lock");
    if (!Files.exists(file)) {
      PrivateFiles.writeUnlessPresent(file, new byte[0]);
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.lock();
      return work.run();
    }
  }
}
