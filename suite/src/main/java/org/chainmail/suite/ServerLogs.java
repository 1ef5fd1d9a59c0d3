package org.chainmail.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Adds to a failure what the servers that this JVM is running have last logged, before the test's
 * end deletes their folders.
 */
public final class ServerLogs implements AfterTestExecutionCallback {
  /** Begins each of their lines in a report. */
  static final String MARK = "| ";

  static final int MOST_LINES = 16;

  private static final int TAIL_BYTES = 8192;
  private static final Pattern FOLDER = Pattern.compile("-Dchainmail\\.process=(\\S+)");
  private static final Pattern ENTRY = Pattern.compile("(?m)^([\\d-]+_)([\\d:.]+)Z \\[.*?] (.*)");

  private record Line(String day, String time, String server, String text) {}

  @Override
  public void afterTestExecution(ExtensionContext context) {
    context.getExecutionException().ifPresent(ServerLogs::addTo);
  }

  private static void addTo(Throwable failure) {
    List<String> lines =
        ProcessHandle.current()
            .descendants()
            .flatMap(it -> FOLDER.matcher(it.info().commandLine().orElse("")).results())
            .map(it -> Path.of(it.group(1)))
            .distinct()
            .flatMap(ServerLogs::lastLinesIn)
            .sorted(Comparator.comparing(Line::day).thenComparing(Line::time))
            .map(it -> "%s%s %s %.140s".formatted(MARK, it.time, it.server, it.text))
            .toList();
    if (!lines.isEmpty()) {
      List<String> last = lines.subList(Math.max(0, lines.size() - MOST_LINES), lines.size());
      var logs = new Throwable("the servers last logged:\n" + String.join("\n", last));
      logs.setStackTrace(new StackTraceElement[0]);
      failure.addSuppressed(logs);
    }
  }

  private static Stream<Line> lastLinesIn(Path folder) {
    String server = String.valueOf(folder.getFileName());
    try (var log = new RandomAccessFile(folder.resolve("log").toFile(), "r")) {
      byte[] end = new byte[(int) Math.min(log.length(), TAIL_BYTES)];
      log.seek(log.length() - end.length);
      log.readFully(end);
      return ENTRY
          .matcher(new String(end, UTF_8))
          .results()
          .map(it -> new Line(it.group(1), it.group(2), server, it.group(3)));
    } catch (IOException _) {
      return Stream.empty(); // The failure itself must still be told.
    }
  }
}
