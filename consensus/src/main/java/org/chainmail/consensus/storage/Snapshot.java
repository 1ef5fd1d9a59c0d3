package org.chainmail.consensus.storage;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.SnapshotFile;
import org.chainmail.frames.Protos;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/** A folder that holds a machine's files and their manifest, and never changes. */
public record Snapshot(Path folder, Manifest manifest) {
  public static final int CHUNK_BYTES = 512 << 10;

  static final String MANIFEST = "manifest";
  static final String FILES = "files";

  /** What only the files' writer can tell: whether they hold what it wrote. */
  public interface Check {
    /** Throws {@link DamageException} if the named files, or the whole, are not sound. */
    void check(Path folder, long lastCommand, Set<String> files) throws IOException;
  }

  public Path files() {
    return folder.resolve(FILES);
  }

  public long index() {
    return manifest.getPosition().getIndex();
  }

  /** Reads every file, and checks it against the manifest. */
  public void verify() throws IOException {
    for (SnapshotFile file : manifest.getFilesList()) {
      verify(file);
    }
  }

  /** The manifest of an earlier release's snapshot may vouch for bytes that were already bad. */
  public void verify(Check contents) throws IOException {
    verify();
    checkNewerThan(null, contents);
  }

  /** Checks the files that are not hard links into an earlier snapshot. */
  void checkNewerThan(@Nullable Snapshot last, Check contents) throws IOException {
    Set<String> names = new HashSet<>();
    for (SnapshotFile file : manifest.getFilesList()) {
      if (last == null || !last.isLinkedTo(file.getName(), files().resolve(file.getName()))) {
        names.add(file.getName());
      }
    }
    contents.check(files(), manifest.getLastCommand(), names);
  }

  void verify(SnapshotFile file) throws IOException {
    if (!holdsIntact(files(), file)) {
      throw new DamageException(files().resolve(file.getName()), "it fails its checksum");
    }
  }

  /** Gives the manifest itself for the empty name. */
  public ByteString readChunk(String name, long offset) throws IOException {
    if (name.isEmpty()) {
      return manifest.toByteString();
    }
    SnapshotFile file =
        find(name).orElseThrow(() -> new IllegalArgumentException("no file " + name));
    Path path = files().resolve(name);
    if (!Files.exists(path) || Files.size(path) != file.getSize()) {
      throw new DamageException(path, "it is missing or has the wrong size");
    }
    byte[] chunk = new byte[Math.clamp(file.getSize() - offset, 0, CHUNK_BYTES)];
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      in.seek(offset);
      in.readFully(chunk);
    }
    return Protos.bytes(chunk);
  }

  /** Lists a new snapshot's files. One that is a hard link into the last is not read again. */
  static List<SnapshotFile> describeAll(Path files, @Nullable Snapshot last) throws IOException {
    Map<String, SnapshotFile> earlier =
        last == null
            ? Map.of()
            : Maps.uniqueIndex(last.manifest.getFilesList(), SnapshotFile::getName);
    List<SnapshotFile> described = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(files)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        String name = files.relativize(path).toString();
        SnapshotFile known = earlier.get(name);
        if (known != null && last != null && last.isLinkedTo(name, path)) {
          described.add(known);
        } else {
          Disk.sync(path);
          described.add(describe(files, name));
        }
      }
    }
    return described;
  }

  static boolean holdsIntact(Path files, SnapshotFile file) throws IOException {
    return Files.isRegularFile(files.resolve(file.getName()))
        && describe(files, file.getName()).equals(file);
  }

  void copyTo(Path destination, Check contents) throws IOException {
    Snapshot copy = new Snapshot(destination, manifest);
    Disk.createFolder(copy.files());
    for (SnapshotFile file : manifest.getFilesList()) {
      Disk.copy(files().resolve(file.getName()), placeFor(copy.files(), file));
    }
    copy.verify(contents);
    copy.seal();
  }

  /** Makes the names of the synced files durable, and adds the manifest. */
  void seal() throws IOException {
    try (Stream<Path> paths = Files.walk(files())) {
      for (Path subfolder : paths.filter(Files::isDirectory).toList()) {
        PrivateFiles.syncFolder(subfolder);
      }
    }
    Disk.write(folder.resolve(MANIFEST), manifest);
  }

  /** Creates the folders above a file, whose name may have come from another node. */
  static Path placeFor(Path files, SnapshotFile file) throws IOException {
    Path root = files.toAbsolutePath().normalize();
    Path path = root.resolve(file.getName()).normalize();
    if (!path.startsWith(root) || path.equals(root)) {
      throw new IllegalArgumentException("a snapshot names a file outside its folder");
    }
    Files.createDirectories(Objects.requireNonNull(path.getParent()));
    return path;
  }

  private Optional<SnapshotFile> find(String name) {
    int place = placeOf(name);
    return place < 0 ? Optional.empty() : Optional.of(manifest.getFiles(place));
  }

  List<SnapshotFile> filesAfter(String name) {
    return manifest.getFilesList().subList(Math.abs(placeOf(name) + 1), manifest.getFilesCount());
  }

  /** A manifest is in the order of names. */
  private int placeOf(String name) {
    return Collections.binarySearch(
        Lists.transform(manifest.getFilesList(), SnapshotFile::getName), name);
  }

  private boolean isLinkedTo(String name, Path path) throws IOException {
    Path own = files().resolve(name);
    return Files.exists(own) && Files.isSameFile(own, path);
  }

  private static SnapshotFile describe(Path files, String name) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(files.resolve(name)), crc)) {
      long size = in.transferTo(OutputStream.nullOutputStream());
      return SnapshotFile.newBuilder()
          .setName(name)
          .setSize(size)
          .setCrc32C((int) crc.getValue())
          .build();
    }
  }
}
