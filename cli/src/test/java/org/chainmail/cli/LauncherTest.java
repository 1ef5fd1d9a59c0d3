package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher script in a small checkout, with stand-ins for Maven and Java that record calls. */
class LauncherTest {
  @TempDir Path folder;
  private Path checkout;
  private Path builds;

  @BeforeEach
  void layOut() throws IOException {
    checkout = Files.createDirectory(folder.resolve("my checkout"));
    builds = Files.createFile(folder.resolve("builds"));
    script(checkout.resolve("chainmail"), Files.readString(Path.of("../chainmail")));
    for (String file :
        List.of(
            "pom.xml",
            "cli/pom.xml",
            "cli/src/main/Main.java",
            "web/package-lock.json",
            "deploy/a",
            "workloads/a")) {
      write(checkout.resolve(file), "");
    }
    write(folder.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    script(folder.resolve("jdk/bin/javac"), "");
    script(folder.resolve("jdk/bin/java"), "#!/bin/sh\nprintf '<%s>' \"$@\"\n");
    script(
        folder.resolve("bin/mvn"),
        """
        #!/bin/sh
        echo built >>'%s'
        if grep -q broken cli/src/main/Main.java; then exit 1; fi
        mkdir -p cli/target/unpacked/a/b/lib
        cp cli/src/main/Main.java cli/target/unpacked/a/b/lib/chainmail.jar
        cp chainmail cli/target/unpacked/a/b/
        """
            .formatted(builds));
  }

  @Test
  void buildsOnceHoweverManyStartTogetherAndAgainOnlyAfterAChange() throws IOException {
    Stream.generate(() -> run(checkout, "status")).limit(4).toList().forEach(Typed::succeeds);
    Files.setLastModifiedTime(source(), FileTime.fromMillis(0));
    run(checkout, "status").succeeds();
    assertThat(Files.readAllLines(builds)).hasSize(1);

    write(source(), "changed");
    run(checkout, "status").succeeds();
    assertThat(checkout.resolve("dist/lib/chainmail.jar")).hasContent("changed");
  }

  @Test
  void aFailedBuildNeverRunsTheOldOne() throws IOException {
    run(checkout, "status").succeeds();
    write(source(), "broken");

    for (int attempt = 0; attempt < 2; attempt++) {
      Typed failed = run(checkout, "status").exitsWith(Exit.ERROR);
      assertThat(failed.err()).contains("the build failed");
      assertThat(failed.out()).isEmpty();
    }
  }

  @Test
  void theBuiltFolderRunsElsewhereAndPassesArgumentsUntouched() throws IOException {
    run(checkout, "status").succeeds();
    Path moved = Files.move(checkout.resolve("dist"), folder.resolve("moved"));
    Files.delete(folder.resolve("bin/mvn"));

    assertThat(run(moved, "send", "two words", "*", "").succeeds().out())
        .endsWith("/moved/lib/chainmail.jar><org.chainmail.cli.Main><send><two words><*><>");
    assertThat(run(moved, "chaos").succeeds().out()).contains("/moved/lib/lab.jar>");
  }

  @Test
  void aServerStartsOnAJavaWithoutShenandoah() throws IOException {
    run(checkout, "status").succeeds();
    write(
        checkout.resolve("dist/lib/server.options"),
        """
        # A comment
        -XX:+UseShenandoahGC
        -XX:ShenandoahGCMode=generational
        -XX:+Other
        """);
    assertThat(run(checkout, "node", "file").succeeds().out())
        .contains("/server.options>", "/whole-heap.options>");
    assertThat(run(checkout, "witness", "file").succeeds().out())
        .contains("<-XX:+Other>", "/witness.options>")
        .doesNotContain("Shenandoah");

    script(
        folder.resolve("jdk/bin/java"),
        """
        #!/bin/sh
        case "$*" in *Shenandoah* | *server.options*) exit 1 ;; esac
        printf '<%s>' "$@"
        """);
    Typed started = run(checkout, "node", "file").succeeds();
    assertThat(started.out()).contains("/common.options><-XX:+Other><@").endsWith("<node><file>");
    assertThat(started.err()).contains("no Shenandoah");
  }

  @Test
  void tuningThatIsKilledStopsItsTrialCluster() throws IOException {
    run(checkout, "status").succeeds();
    write(checkout.resolve("dist/lib/command.aot"), "");
    Path calls = Files.createFile(folder.resolve("calls"));
    script(
        folder.resolve("jdk/bin/java"),
        """
        #!/bin/sh
        echo "$*" >>'%s'
        case "$*" in *" cluster stop "*) kill -KILL "-$TUNING" ;; esac
        """
            .formatted(calls));
    script(
        folder.resolve("job/chainmail"),
        """
        #!/usr/bin/env bash
        set -m # For a process group of its own.
        (export TUNING=$BASHPID && exec '%s/chainmail' tune) &
        wait $!
        """
            .formatted(checkout));

    run(folder.resolve("job")).exitsWith(128 + 9);

    String started = " up --detach --no-demo --witnesses 1 --dir ";
    String up =
        Files.readString(calls).lines().filter(it -> it.contains(started)).findAny().orElseThrow();
    Path trial = Path.of(up.substring(up.indexOf(started) + started.length()));
    await().atMost(Typed.PATIENCE).until(() -> !Files.exists(trial));
    assertThat(Files.readAllLines(calls).getLast()).endsWith(" down --dir " + trial);
  }

  @Test
  void testsThatCannotInstallTheirToolsNameThemAllAndBuildNothing() throws IOException {
    layOutBareMachine("exit 100");

    Typed refused = runOnBareMachine("test").exitsWith(Exit.ERROR);

    assertThat(refused.err().lines())
        .filteredOn(line -> line.contains("sudo apt-get install"))
        .singleElement(STRING)
        .contains(" npm chromium firefox-esr ", " shellcheck mypy")
        .doesNotContain("maven");
    assertThat(builds).isEmptyFile();
  }

  @Test
  void testsInstallTheirToolsAndRunTheSuite() throws IOException {
    layOutMachineThatCanInstall();

    assertThat(runOnBareMachine("test").succeeds().out()).endsWith("<org.chainmail.suite.Suite>");
    assertThat(runOnBareMachine("test", "--quick").succeeds().out()).endsWith("Suite><--quick>");
  }

  @ParameterizedTest
  @CsvSource({
    "bin/mvn, -Ptested",
    "bin/mvn, test-compile",
    "bin/mvn, --also-make",
    "bin/shellcheck, chainmail",
    "bin/mypy, examples",
    "my checkout/conformance/run, ''",
    "jdk/bin/java, Suite"
  })
  void testsFailIfAnyOneOfTheirStepsDoes(String program, String argument) throws IOException {
    layOutMachineThatCanInstall();
    script(
        folder.resolve(program),
        "#!/bin/sh\ncase \"$*\" in *%s*) exit 1 ;; esac\n".formatted(argument));

    runOnBareMachine("test").exitsWith(Exit.ERROR);
  }

  private void layOutMachineThatCanInstall() throws IOException {
    layOutBareMachine(
        """
        case "$*" in install*shellcheck* | install*mypy*)
          for tool in shellcheck mypy; do : >>"$PATH/$tool"; chmod +x "$PATH/$tool"; done
        esac
        """);
    script(checkout.resolve("conformance/run"), "#!/bin/sh\n");
  }

  /** Has Maven and a shell's own tools. Its sudo and apt-get are stand-ins. */
  private void layOutBareMachine(String aptGet) throws IOException {
    for (String tool : "env bash readlink find grep mkdir cp chmod".split(" ", -1)) {
      script(
          folder.resolve("bin").resolve(tool),
          "#!/bin/sh\nexec $(command -pv %s) \"$@\"\n".formatted(tool));
    }
    script(folder.resolve("bin/sudo"), "#!/bin/sh\nshift\nexec \"$@\"\n");
    script(folder.resolve("bin/apt-get"), "#!/bin/sh\n" + aptGet);
  }

  private Typed runOnBareMachine(String... words) {
    return run(folder + "/bin", checkout, words);
  }

  private Path source() {
    return checkout.resolve("cli/src/main/Main.java");
  }

  private Typed run(Path root, String... words) {
    return run(folder + "/bin:" + System.getenv("PATH"), root, words);
  }

  private Typed run(String path, Path root, String... words) {
    ProcessBuilder command = new ProcessBuilder(root.resolve("chainmail").toString());
    command.command().addAll(List.of(words));
    command.environment().put("JAVA_HOME", folder.resolve("jdk").toString());
    command.environment().put("PATH", path);
    return new Typed(command.directory(folder.toFile()), folder);
  }

  private static void script(Path file, String text) throws IOException {
    write(file, text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
