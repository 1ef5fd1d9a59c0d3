package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.chainmail.cluster.Processes;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of known-issues/, each of which is expected to show its bug. */
@Tag("release")
class KnownIssuesIT {
  private static final int SHOWED = 1;
  private static final int DID_NOT_SHOW_THIS_TIME = 3;
  private static final int PORTS = 100;

  private record Run(int status, String output) {}

  @TestFactory
  List<DynamicTest> eachFailsForItsOwnReason(@TempDir Path folder) throws IOException {
    int atOnce = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce);
        Stream<Path> files = Files.list(Path.of("../known-issues"))) {
      return files
          .filter(file -> file.toString().endsWith(".py"))
          .sorted()
          .map(script -> judged(script, threads.submit(() -> run(script, folder))))
          .toList();
    }
  }

  private static DynamicTest judged(Path script, Future<Run> ended) {
    return dynamicTest(
        script.getFileName().toString(),
        () -> {
          Run run = ended.get();
          assertThat(run.status)
              .as("%s%n%s", script, run.output)
              .isIn(SHOWED, DID_NOT_SHOW_THIS_TIME);
          assumeFalse(run.status == SHOWED, run.output);
        });
  }

  private static Run run(Path script, Path folder) throws IOException {
    Path log = folder.resolve(script.getFileName() + ".log");
    ProcessBuilder python = new ProcessBuilder("/usr/bin/python3", "-B", script.toString());
    python
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("CHAINMAIL_") || name.equals("CONTROL"));
    python.environment().put("CM", System.getProperty("release") + "/chainmail");
    python.environment().put("PORT", Integer.toString(Ports.freeBlock(PORTS)));
    Process process = python.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    int status = Processes.exitStatus(process, Duration.ofMinutes(10));
    String output = Files.readString(log);
    // Python also exits with 1 if a script does not parse.
    return new Run(status == SHOWED && !output.contains("BUG: expected") ? -1 : status, output);
  }
}
