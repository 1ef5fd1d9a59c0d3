package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.function.Executable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/**
 * Runs commands through the launcher, and then says which options and which of the manual's
 * examples it has left out. An option that several commands share need be run by only one. An
 * example is run by the same command with all of its options, and with the tour's own values.
 */
final class Tour implements AutoCloseable {
  /** Every command is in one, so a new command needs a line in some tour. */
  enum Part {
    CHAT,
    STAFF,
    SERVERS,
    TOOLS;

    static Part of(String command) {
      return switch (command) {
        case "authority", "page", "scim", "seat" -> STAFF;
        case "up", "down", "cluster", "join", "node", "witness" -> SERVERS;
        case "bench", "bench-worker", "bench-probe", "chaos", "sim", "demo" -> TOOLS;
        default -> CHAT;
      };
    }
  }

  private record Use(String command, Set<OptionSpec> options) {
    static Use of(List<String> words) {
      ParseResult parsed =
          Main.parser(Main.commandsFor(words.getFirst())).parseArgs(words.toArray(String[]::new));
      while (parsed.hasSubcommand()) {
        parsed = parsed.subcommand();
      }
      return new Use(nameOf(parsed.commandSpec()), Set.copyOf(parsed.matchedOptions()));
    }

    Set<String> names() {
      return options.stream().map(OptionSpec::longestName).collect(Collectors.toSet());
    }

    boolean includes(Use example) {
      return command.equals(example.command) && names().containsAll(example.names());
    }
  }

  final Ward ward;
  private final Part part;
  private final Path folder;
  private final SoftAssertions softly = new SoftAssertions();
  private final Queue<Use> uses = new ConcurrentLinkedQueue<>();

  Tour(Part part, Path folder) {
    this.part = part;
    this.folder = folder;
    ward = new Ward(folder);
    ward.export(Map.of("CHAINMAIL_DIR", ward.dir().toString()));
  }

  Path write(String file, String... lines) throws IOException {
    return Files.write(folder.resolve(file), List.of(lines));
  }

  Typed start(String line) {
    return start(line, Map.of());
  }

  /** A device waits as long as a busy machine may need. */
  Typed start(String line, Map<String, String> variables) {
    List<String> words = new ArrayList<>(Manual.wordsOf(line));
    if (!line.contains("--wait") && isOnADevice(words)) {
      words.add(Ward.WAIT);
    }
    uses.add(Use.of(words));
    return ward.type(variables, words.toArray(String[]::new));
  }

  private static boolean isOnADevice(List<String> words) {
    return Main.parser(Main.commandsFor(words.getFirst()))
            .parseArgs(words.toArray(String[]::new))
            .asCommandLineList()
            .getLast()
            .getCommand()
        instanceof DeviceAction;
  }

  /** Gives the standard output. The expected words may be on either stream. */
  String run(String line, String... expected) {
    return exits(Exit.DONE, line, expected);
  }

  String exits(int status, String line, String... expected) {
    return check(start(line), status, expected);
  }

  String check(Typed command, int status, String... expected) {
    softly.check(
        () -> {
          command.exitsWith(status);
          for (String words : expected) {
            assertThat(command.out() + command.err()).as("%s", command).contains(words);
          }
        });
    return command.out().strip();
  }

  /** For a command that keeps running. */
  Typed until(String expected, String line) {
    Typed command = start(line);
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> assertThat(command.out() + command.err()).contains(expected));
    return command;
  }

  /** For legs of which none depends on another. */
  void together(Executable... legs) {
    Stream.of(legs)
        .gather(
            Gatherers.mapConcurrent(
                legs.length, leg -> Optional.ofNullable(catchThrowable(leg::execute))))
        .toList()
        .forEach(failure -> failure.ifPresent(it -> softly.fail("A leg ended early: " + it, it)));
  }

  /** For lines that another test runs, since they need its set-up. It must name each option. */
  void leaveTo(Class<?> test, String... lines) throws IOException {
    String source =
        Files.readString(Path.of("src/test/java", test.getName().replace('.', '/') + ".java"));
    for (String line : lines) {
      Use use = Use.of(Manual.wordsOf(line));
      use.options.stream()
          .filter(it -> !it.required())
          .map(OptionSpec::longestName)
          .forEach(
              name -> assertThat(source.contains("\"" + name)).as("%s in %s", name, test).isTrue());
      uses.add(use);
    }
  }

  /** Each option as "command --option", and each example as it is written. */
  List<String> leftOut() throws IOException {
    Set<Object> fieldsNamed =
        uses.stream()
            .flatMap(it -> it.options.stream())
            .map(OptionSpec::userObject)
            .collect(Collectors.toCollection(HashSet::new));
    Stream<String> options =
        Main.parser(Main.commandsFor()).getSubcommands().values().stream()
            .filter(it -> Part.of(it.getCommandName()) == part)
            .flatMap(Tour::withSubcommands)
            .flatMap(
                command ->
                    command.options().stream()
                        .filter(it -> !it.usageHelp() && fieldsNamed.add(it.userObject()))
                        .map(it -> nameOf(command) + " " + it.longestName()));
    Stream<String> examples =
        Manual.examples().stream()
            .filter(it -> Part.of(it.getFirst()) == part)
            .filter(
                it -> {
                  Use example = Use.of(it);
                  return uses.stream().noneMatch(use -> use.includes(example));
                })
            .map(it -> "chainmail " + String.join(" ", it));
    return Stream.concat(options, examples).toList();
  }

  private static Stream<CommandSpec> withSubcommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command.getCommandSpec()),
        command.getSubcommands().values().stream().flatMap(Tour::withSubcommands));
  }

  private static String nameOf(CommandSpec command) {
    return command.qualifiedName().replaceFirst("^chainmail ", "");
  }

  @Override
  public void close() throws IOException {
    ward.close();
    softly.assertAll();
  }
}
