package org.chainmail.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The suite is the gate for every other test, so each way to fail must get through it. */
class SuiteTest {
  @TempDir Path checkout;
  private Path module;
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

  @BeforeEach
  void layOut() throws IOException {
    module = checkout.resolve("suite");
    Files.createFile(Files.createDirectories(module.resolve(Fork.BUILD)).resolve("class-path"));
    Files.copy(Path.of("jvm.options"), module.resolve("jvm.options"));
  }

  @Test
  void itEndsWithTheSumOfAllClasses() throws Exception {
    assertThat(run(Passes.class.getName(), Passes.class.getName()).isClean()).isTrue();
    assertThat(printed.toString(UTF_8)).endsWith("\n2 passed, 0 failed, 2 skipped\n");
    assertThat(module.resolve(Fork.BUILD, "test-output", Passes.class.getName() + ".log"))
        .content()
        .contains("in " + module.toRealPath());
  }

  @Test
  void everyKindOfFailureCountsAndStopsNoOtherClass() throws Exception {
    Outcome outcome =
        run(
            Fails.class.getName(),
            FailsToSetUp.class.getName(),
            FailsToTearDown.class.getName(),
            BreaksAProperty.class.getName(),
            EndsItsJvm.class.getName(),
            Object.class.getName(),
            "NeverCompiledTest",
            Passes.class.getName());

    assertThat(outcome.isClean()).isFalse();
    assertThat(outcome.passed()).isEqualTo(2);
    assertThat(outcome.failures())
        .zipSatisfy(
            List.of(
                "wrong dose",
                "no cluster",
                "still running",
                "isEven",
                "its JVM ended",
                "has no tests",
                "NeverCompiledTest"),
            (report, cause) -> assertThat(report).contains(cause));
    assertThat(printed.toString(UTF_8)).contains(outcome.failures());
  }

  @Test
  void theEndOfARunHasWhatTheServersOfAFailedTestLastLogged() throws Exception {
    var _ = run(FailsBesideAServer.class.getName());

    String all = printed.toString(UTF_8);
    List<String> end = all.substring(all.indexOf("The servers' logs at")).lines().toList();
    assertThat(end.subList(1, end.size()))
        .filteredOn(it -> it.startsWith(ServerLogs.MARK))
        .hasSize(ServerLogs.MOST_LINES)
        .endsWith("| 10:55:42.999 n1 WARN Driver - no witness");
    assertThat(end).anyMatch(it -> it.contains("never saved"));
  }

  @Test
  void aJvmIsUsedAgainOnlyWhileItIsYoung() throws Exception {
    assertThat(secondRunInForks(Duration.ofDays(1)).failures()).hasSize(1);
    assertThat(secondRunInForks(Duration.ZERO).isClean()).isTrue();
  }

  private Outcome secondRunInForks(Duration usedFor) throws Exception {
    Forks forks = new Forks(1, usedFor);
    TestClass tests = new TestClass(module, PassesOnceInAJvm.class.getName());
    try {
      assertThat(forks.run(tests).isClean()).isTrue();
      return forks.run(tests);
    } finally {
      forks.endIdleOver(0);
    }
  }

  @Test
  void aRunOfNothingIsNotClean() throws Exception {
    assertThat(run().isClean()).isFalse();
  }

  @Test
  void newClassesGoFirstAndThenTheLongest() throws IOException {
    Times times = Times.read(Files.writeString(checkout.resolve("times"), "short\t1\nlong\t90\n"));

    assertThat(times.longestFirst(classes("short", "long", "new")))
        .isEqualTo(classes("new", "long", "short"));
  }

  @Test
  void noTestInThisCheckoutIsPassedOverForItsName() throws IOException {
    Pattern test = Pattern.compile("(?m)^\\s*@(\\w*Test(Factory)?|Property|Example)\\b");
    List<Path> found =
        TestClass.allIn(Path.of("..")).stream()
            .map(it -> it.module().resolve("src/test/java", it.name().replace('.', '/') + ".java"))
            .toList();

    List<String> passedOver = new ArrayList<>();
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      for (Path sources :
          modules.map(it -> it.resolve("src/test/java")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(sources)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            String source = Files.readString(file);
            if (!found.contains(file)
                && test.matcher(source).find()
                && !source.contains("abstract class")) {
              passedOver.add(file.getFileName().toString());
            }
          }
        }
      }
    }

    assertThat(passedOver)
        .as("names must end in Test or IT, except for what InBrowsersTest runs")
        .containsExactlyInAnyOrder(
            "AgreementWithJvm.java", "PublishedVectors.java", "PhotosInBrowser.java");
  }

  private Outcome run(String... names) throws Exception {
    return new Suite(1, new PrintStream(printed, true, UTF_8)).run(classes(names));
  }

  private List<TestClass> classes(String... names) {
    return Stream.of(names).map(name -> new TestClass(module, name)).toList();
  }

  static class PassesOnceInAJvm {
    @Test
    void isTheFirst() {
      assertThat(System.setProperty("ran", "yes")).isNull();
    }
  }

  static class Passes {
    @Test
    void passes() {
      System.out.println("in " + Path.of("").toAbsolutePath());
    }

    @Test
    void isSkipped() {
      abort();
    }
  }

  static class Fails {
    @Test
    void fails() {
      throw new AssertionError("wrong dose");
    }
  }

  static class FailsBesideAServer {
    private Process server;

    @Test
    void fails(@TempDir Path cluster) throws IOException {
      Path folder = Files.createDirectory(cluster.resolve("n1"));
      Files.write(
          folder.resolve("log"),
          IntStream.range(100, 1000)
              .mapToObj("2027-01-10_10:55:42.%dZ [main] WARN Driver - no witness"::formatted)
              .toList());
      server =
          new ProcessBuilder("sh", "-c", "echo; read _", "-Dchainmail.process=" + folder + "/")
              .start();
      var _ = server.getInputStream().read();
      fail("never saved");
    }

    @AfterEach
    void stop() {
      server.destroy();
    }
  }

  static class FailsToSetUp extends Passes {
    @BeforeAll
    static void setUp() {
      fail("no cluster");
    }
  }

  static class FailsToTearDown extends Passes {
    @AfterAll
    static void tearDown() {
      fail("still running");
    }
  }

  static class BreaksAProperty {
    @Property
    boolean isEven(@ForAll byte number) {
      return number % 2 == 0;
    }
  }

  static class EndsItsJvm {
    @Test
    void ends() {
      Runtime.getRuntime().halt(0);
    }
  }
}
