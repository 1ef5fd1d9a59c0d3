package org.chainmail.wire;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The folder into which this process's libraries unpack their native code. They would use the
 * temporary folder, which a hardened system mounts noexec, and leave their files there at a kill. A
 * process holds a lock in its folder, and deletes the folders whose locks are free.
 */
public final class NativeFolder {
  private static final String PREFIX = "chainmail-native-";
  private static final String LOCK = "lock";
  private static final List<String> PROPERTIES =
      List.of(
          "org.sqlite.tmpdir",
          "org.conscrypt.native.workdir",
          "io.netty.native.workdir",
          "com.amazon.corretto.crypto.provider.tmpdir",
          "jna.tmpdir");

  private static volatile @Nullable NativeFolder own;

  private final Path path;
  private final FileChannel lock;

  private NativeFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Once, before any of those libraries is loaded. */
  public static void prepare() throws IOException {
    NativeFolder made =
        inFirstOf(
            List.of(
                Path.of(System.getProperty("java.io.tmpdir")),
                Path.of(System.getProperty("user.home"), ".cache", "chainmail")));
    own = made;
    PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, made.path.toString()));
    Runtime.getRuntime().addShutdownHook(new Thread(made::delete, "native-folder"));
  }

  /** Empty in a program that leaves the choice to each library. */
  public static Optional<Path> ofThisProcess() {
    return Optional.ofNullable(own).map(folder -> folder.path);
  }

  static NativeFolder inFirstOf(List<Path> parents) throws IOException {
    List<String> problems = new ArrayList<>();
    for (Path parent : parents) {
      try {
        NativeFolder made = create(parent);
        if (Files.isExecutable(made.path.resolve(LOCK))) {
          made.deleteAbandoned(parent);
          return made;
        }
        made.delete();
        problems.add(parent + " is mounted noexec");
      } catch (IOException e) {
        problems.add(parent + " cannot be used (" + e + ")");
      }
    }
    throw new IOException(
        "No temporary folder can hold the native libraries: %s. Name another with CHAINMAIL_JAVA_OPTS=-Djava.io.tmpdir=FOLDER."
            .formatted(String.join(", and ", problems)));
  }

  /** The lock gets its name only once it is held, so that nobody finds it free meanwhile. */
  private static NativeFolder create(Path parent) throws IOException {
    if (!Files.isDirectory(parent)) {
      Files.createDirectories(parent);
    }
    Path path = Files.createTempDirectory(parent, PREFIX);
    Path draft = path.resolve("draft");
    FileChannel lock = FileChannel.open(draft, CREATE_NEW, WRITE);
    var _ = lock.lock();
    Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rwx------"));
    Files.move(draft, path.resolve(LOCK));
    return new NativeFolder(path, lock);
  }

  Path path() {
    return path;
  }

  /** As the end of the process would. */
  void release() throws IOException {
    lock.close();
  }

  private void deleteAbandoned(Path parent) throws IOException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path folder : folders) {
        if (!folder.equals(path)) {
          deleteIfAbandoned(folder);
        }
      }
    }
  }

  private void deleteIfAbandoned(Path folder) {
    try {
      if (Files.isDirectory(folder, NOFOLLOW_LINKS)
          && Files.getOwner(folder, NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        try (FileChannel other = FileChannel.open(folder.resolve(LOCK), WRITE)) {
          if (other.tryLock() != null) {
            new NativeFolder(folder, other).delete();
          }
        }
      }
    } catch (IOException | OverlappingFileLockException _) {
      // It is being made, or another process is deleting it.
    }
  }

  /** The lock goes last, so that a folder which is left half deleted is found again. */
  private void delete() {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
      for (Path file : files) {
        if (!file.endsWith(LOCK)) {
          MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      Files.delete(path.resolve(LOCK));
      Files.delete(path);
    } catch (IOException _) {
      // A later process deletes it.
    }
  }
}
