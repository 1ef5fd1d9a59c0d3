package org.chainmail.bucket;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * A bucket in a folder, which is never created here: a missing one may be a disk that is not
 * mounted.
 *
 * @param keptFreeBytes what it leaves free, since a node may share the disk
 */
record FolderBucket(Path root, long keptFreeBytes) implements Bucket {

  @Override
  public void put(String key, byte[] content) throws IOException {
    Path file = pathOf(key);
    // A node that could not mark the folder, or read its clock, could never make room.
    if (!Marks.isKeyOfOne(key)
        && !key.startsWith(CLOCK)
        && root.toFile().getUsableSpace() - content.length < keptFreeBytes) {
      throw new IOException(
          "%s is full: %d MiB of its disk are kept free".formatted(root, keptFreeBytes >> 20));
    }
    try {
      create(Objects.requireNonNull(file.getParent()));
      PrivateFiles.write(file, content);
    } catch (IOException e) {
      throw new IOException("cannot write to %s: %s".formatted(root, e), e);
    }
  }

  private void create(Path folder) throws IOException {
    if (!folder.equals(root) && !Files.isDirectory(folder)) {
      Path parent = Objects.requireNonNull(folder.getParent());
      create(parent);
      PrivateFiles.createFolder(folder);
      PrivateFiles.syncFolder(parent);
    }
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(pathOf(key)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public boolean has(String key) throws IOException {
    // Opening asks an NFS server, where attributes may come from a cache.
    try (var _ = Files.newInputStream(pathOf(key))) {
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public void delete(String key) throws IOException {
    Files.deleteIfExists(pathOf(key));
  }

  @Override
  public void list(String folder, Visitor visitor) throws IOException {
    for (Path file : filesIn(pathOf(folder))) {
      Optional<Item> item = describe(folder, file);
      if (item.isPresent() && !visitor.visit(item.get())) {
        return;
      }
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static Optional<Item> describe(String folder, Path file) throws IOException {
    try {
      return Optional.of(Files.readAttributes(file, BasicFileAttributes.class))
          .filter(BasicFileAttributes::isRegularFile)
          .map(
              it ->
                  new Item(
                      folder + file.getFileName(), it.size(), it.lastModifiedTime().toMillis()));
    } catch (NoSuchFileException _) {
      return Optional.empty(); // It has just been deleted.
    }
  }

  private Path pathOf(String key) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("there is no folder " + root + ". Create it, or mount its disk");
    }
    Path path = root.resolve(key).normalize();
    if (!path.startsWith(root)) {
      throw new IOException("'%s' lies outside %s".formatted(key, root));
    }
    return path;
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
