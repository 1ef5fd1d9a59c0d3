package org.chainmail.wire.identity;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.function.Function;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.TextFiles;

/** Files that only their owner may read, and that a crash leaves either old or new. */
public final class PrivateFiles {
  public static final int KEY_FILE_BYTES = 1 << 20;

  private PrivateFiles() {}

  public static void createFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    if (isPosix(folder)) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /** Durable once it returns. */
  public static void write(Path file, byte[] content) throws IOException {
    write(file, content, draft -> Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
  }

  /** Of processes that race, the first one's content stays. */
  public static void writeUnlessPresent(Path file, byte[] content) throws IOException {
    try {
      write(file, content, draft -> Files.createLink(file, draft));
    } catch (FileAlreadyExistsException _) {
      // Another process got there first.
    }
  }

  private interface Placing {
    void place(Path draft) throws IOException;
  }

  private static void write(Path file, byte[] content, Placing placing) throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, ".draft", null); // Owner-only from its creation.
    try {
      Files.write(draft, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      placing.place(draft);
    } finally {
      Files.deleteIfExists(draft);
    }
    syncFolder(folder);
  }

  /** Makes the names in a folder durable. Windows needs no such step, and has none. */
  public static void syncFolder(Path folder) throws IOException {
    if (isPosix(folder)) {
      try (FileChannel channel = FileChannel.open(folder)) {
        channel.force(true);
      }
    }
  }

  /** Reads a file that starts with a format version, and names the file in any error. */
  public static <T> T read(Path file, String what, Function<Decoder, T> read) throws IOException {
    return read(file, what, KeyCover.NONE, read);
  }

  public static <T> T read(Path file, String what, KeyCover cover, Function<Decoder, T> read)
      throws IOException {
    return read(file, what, KEY_FILE_BYTES, cover, read);
  }

  public static <T> T read(Path file, String what, int mostBytes, Function<Decoder, T> read)
      throws IOException {
    return read(file, what, mostBytes, KeyCover.NONE, read);
  }

  private static <T> T read(
      Path file, String what, int mostBytes, KeyCover cover, Function<Decoder, T> read)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("there is no " + what + " at " + file);
    }
    byte[] bytes = TextFiles.readBytes(file, mostBytes);
    try {
      return Decoder.whole(
          cover.unseal(bytes, file),
          what,
          in -> {
            in.version();
            return read.apply(in);
          });
    } catch (MalformedException | InvalidPathException e) {
      throw new IOException(
          file + " is the wrong file, is damaged, or is from a later release: " + e.getMessage(),
          e);
    }
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
