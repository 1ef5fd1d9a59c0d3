package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * What tells a store's files from a copy of them: the store's inode number, and when the inode of
 * an empty file beside it last changed. No copying tool can set that time.
 */
final class FileIdentity {
  private FileIdentity() {}

  static Path markerOf(Path store) {
    return store.resolveSibling(store.getFileName() + ".born");
  }

  /** No bytes on a file system that has no inodes. */
  static byte[] of(Path store) throws IOException {
    if (!store.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      return new byte[0];
    }
    Path marker = markerOf(store);
    try {
      Files.createFile(
          marker,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      PrivateFiles.syncFolder(Objects.requireNonNull(marker.toAbsolutePath().getParent()));
    } catch (FileAlreadyExistsException _) {
      // The usual case.
    }
    long inode = (Long) Files.getAttribute(store, "unix:ino");
    FileTime changed = (FileTime) Files.getAttribute(marker, "unix:ctime");
    return (inode + " " + changed).getBytes(StandardCharsets.US_ASCII);
  }
}
