package org.chainmail.lab.bench.probe;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.lab.bench.control.MachineTicks;

/** Reads what Linux has counted of this machine's time. Not thread-safe. */
final class MachineMeter {
  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

  // The columns of /proc/stat, and those of a process that follow its name.
  private static final int[] BUSY = {1, 2, 3, 6, 7};
  private static final int IDLE = 4;
  private static final int DISK_WAIT = 5;
  private static final int STOLEN = 8;
  private static final int USER = 11;
  private static final int KERNEL = 12;

  private record Ticks(long user, long kernel) {}

  private final String clusterFolder;

  /** Those that have ended stay, so that the totals never fall. */
  private final Map<Long, Ticks> byProcess = new HashMap<>();

  MachineMeter(Path clusterFolder) {
    this.clusterFolder = clusterFolder.toAbsolutePath().normalize().toString();
  }

  /** All zero on another system. */
  MachineTicks read() {
    List<String> lines = textOf(Path.of("/proc/stat")).lines().toList();
    if (lines.isEmpty()) {
      return MachineTicks.getDefaultInstance();
    }
    List<String> all = WORDS.splitToList(lines.getFirst());
    long busy = 0;
    for (int column : BUSY) {
      busy += Long.parseLong(all.get(column));
    }
    ProcessHandle.allProcesses().forEach(process -> readProcess(process.pid()));
    return MachineTicks.newBuilder()
        .setBusy(busy)
        .setIdle(Long.parseLong(all.get(IDLE)))
        .setDiskWait(Long.parseLong(all.get(DISK_WAIT)))
        .setStolen(Long.parseLong(all.get(STOLEN)))
        .setOwnUser(byProcess.values().stream().mapToLong(Ticks::user).sum())
        .setOwnKernel(byProcess.values().stream().mapToLong(Ticks::kernel).sum())
        .setCores((int) lines.stream().filter(line -> line.startsWith("cpu")).count() - 1)
        .build();
  }

  private void readProcess(long pid) {
    Path folder = Path.of("/proc", Long.toString(pid));
    if (pid == ProcessHandle.current().pid()
        || textOf(folder.resolve("cmdline")).contains(clusterFolder)) {
      String stat = textOf(folder.resolve("stat"));
      List<String> columns = WORDS.splitToList(stat.substring(stat.lastIndexOf(')') + 1));
      if (columns.size() > KERNEL) {
        byProcess.put(
            pid, new Ticks(Long.parseLong(columns.get(USER)), Long.parseLong(columns.get(KERNEL))));
      }
    }
  }

  private static String textOf(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException _) {
      return ""; // The process has ended.
    }
  }
}
