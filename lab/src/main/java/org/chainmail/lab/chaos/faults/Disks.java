package org.chainmail.lab.chaos.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.chainmail.cluster.Processes;

/** What can go wrong with a folder. Its process must be stopped or frozen, unless noted. */
public final class Disks {
  private Disks() {}

  /** Makes one folder an exact copy of another. */
  public static void copy(Path from, Path to) throws IOException {
    delete(to);
    Files.createDirectories(to.toAbsolutePath().resolve("..").normalize());
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Flips one bit of one file, and says which. */
  public static String flipBit(Path folder, Random random) throws IOException {
    Path victim = anyFile(folder, random);
    try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
      long position = random.nextLong(file.length());
      file.seek(position);
      int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
      file.seek(position);
      file.write(flipped);
      return "byte %d of %d in %s".formatted(position, file.length(), folder.relativize(victim));
    }
  }

  /** Cuts one file short, and says which. */
  public static String truncate(Path folder, Random random) throws IOException {
    Path victim = anyFile(folder, random);
    try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
      long before = file.length();
      file.setLength(random.nextLong(before));
      return "%s from %d to %d bytes".formatted(folder.relativize(victim), before, file.length());
    }
  }

  /**
   * Makes a running process's writes to files fail until it restarts, as on a full disk.
   *
   * @return false if this system has no {@code prlimit} command, or the process has gone
   */
  public static boolean fill(long pid) {
    try {
      var limit = new ProcessBuilder("prlimit", "--pid", Long.toString(pid), "--fsize=0");
      return Processes.exitStatus(limit.start(), Duration.ofMinutes(1)) == 0;
    } catch (IOException notInstalled) {
      return false;
    }
  }

  /**
   * Whether every thread of a process that was sent SIGSTOP has stopped. One that is renaming or
   * deleting a file finishes first. True on a system that cannot tell.
   */
  public static boolean isStill(long pid) {
    Path threads = Path.of("/proc/" + pid + "/task");
    try (Stream<Path> each = Files.list(threads)) {
      for (Path thread : each.toList()) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    } catch (IOException threadEndedOrNoSuchFolder) {
      return !Files.exists(threads);
    }
  }

  /** The files that hold a piece of ASCII text. */
  public static List<Path> filesHolding(Path folder, String text) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : files(folder)) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
        found.add(file);
      }
    }
    return found;
  }

  /** Leaves out RocksDB's diagnostic files, since damage to those tests nothing. */
  private static Path anyFile(Path folder, Random random) throws IOException {
    List<Path> candidates = new ArrayList<>();
    for (Path file : files(folder)) {
      if (Files.size(file) > 0 && !file.toString().matches(".*/(LOG|OPTIONS|IDENTITY)[^/]*")) {
        candidates.add(file);
      }
    }
    if (candidates.isEmpty()) {
      throw new IOException(folder + " holds no data to damage");
    }
    return candidates.get(random.nextInt(candidates.size()));
  }

  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
