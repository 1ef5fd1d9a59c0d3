package org.chainmail.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the test classes of all modules from one queue, the longest first. Maven would finish each
 * module's tests before it built the next, and leave most cores idle: see journal/suite.md.
 */
public final class Suite {
  private static final long QUICK_CLASS_SECONDS = 8;

  /** A class may start several servers and a browser beside its own JVM. */
  private static final long BYTES_FOR_A_CLASS = 4L << 30;

  private final int atOnce;
  private final PrintStream out;
  private final Forks forks;
  private final Times measured = new Times();

  Suite(int atOnce, PrintStream out) {
    this.atOnce = atOnce;
    this.out = out;
    forks = new Forks(Math.ceilDiv(atOnce, 2), Forks.USED_FOR);
  }

  /** Runs in the root of a checkout that has been built with the profile "tested". */
  public static void main(String[] args) throws Exception {
    boolean quick = List.of(args).contains("--quick");
    Times recorded = Times.read(Path.of("suite", "times.tsv"));
    List<TestClass> classes =
        TestClass.allIn(Path.of("").toAbsolutePath()).stream()
            .filter(it -> !quick || !it.needsPackaging())
            .filter(it -> !quick || !recorded.isKnownToExceed(it, QUICK_CLASS_SECONDS))
            .toList();
    Suite suite = new Suite(classesAtOnce(), System.out);
    Outcome outcome = suite.run(recorded.longestFirst(classes));
    suite.measured.write(Path.of("suite", Fork.BUILD, "times.tsv"));
    System.exit(outcome.isClean() ? 0 : 1);
  }

  private static int classesAtOnce() {
    String given = System.getenv("CHAINMAIL_TESTS_AT_ONCE");
    if (given != null) {
      return Integer.parseInt(given);
    }
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long byCores = machine.getAvailableProcessors() / 2;
    return (int) Math.max(1, Math.min(byCores, machine.getTotalMemorySize() / BYTES_FOR_A_CLASS));
  }

  Outcome run(List<TestClass> classes)
      throws IOException, InterruptedException, ExecutionException {
    out.printf("Running %d classes of tests, %d at once.%n", classes.size(), atOnce);
    Outcome sum = Outcome.NONE;
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      List<Future<Outcome>> outcomes =
          classes.stream().map(it -> threads.submit(() -> runAndReport(it))).toList();
      for (Future<Outcome> outcome : outcomes) {
        sum = sum.plus(outcome.get());
      }
    }
    forks.endIdleOver(0);
    sum.failures().forEach(this::printServersLogs);
    sum.failures().forEach(it -> out.println("FAILED " + gistOf(it)));
    out.println(sum.line());
    return sum;
  }

  /** Ahead of the gists, which matter more. */
  private void printServersLogs(String failure) {
    List<String> logged = failure.lines().filter(it -> it.startsWith(ServerLogs.MARK)).toList();
    if (!logged.isEmpty()) {
      out.println("The servers' logs at " + failure.lines().findFirst().orElseThrow());
      logged.forEach(out::println);
    }
  }

  /** Often only the end of a run's output is kept, so that must say why and where a test failed. */
  private static String gistOf(String failure) {
    Stream<String> message =
        failure
            .lines()
            .filter(
                it -> !it.matches("\\s*|\\s+(at|\\.{3}) .*") && !it.startsWith(ServerLogs.MARK));
    Stream<String> places = failure.lines().filter(it -> it.contains("at org.chainmail."));
    return Stream.concat(message.limit(8), places.limit(3))
        .map("%.300s"::formatted)
        .collect(Collectors.joining("\n"));
  }

  private Outcome runAndReport(TestClass tests) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Outcome outcome = forks.run(tests);
    long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    measured.put(tests, seconds);
    synchronized (out) {
      out.printf("%4d s  %s (%s)%n", seconds, tests.name(), outcome.line());
      outcome.failures().forEach(out::println);
    }
    return outcome;
  }
}
