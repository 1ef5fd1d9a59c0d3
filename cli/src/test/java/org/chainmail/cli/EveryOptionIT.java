package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** The launcher gives Java options of its own, under which every value must still be understood. */
@Tag("release")
class EveryOptionIT {
  @TempDir Path folder;

  @Test
  void everyOptionOfEveryCommandTakesAValueOfItsKind() {
    List<List<String>> lines = withAllOptions(parser(), List.of()).toList();

    assertThat(lines).anyMatch(it -> it.contains("restore") && it.contains("--before"));
    parseUnderTheLauncher(lines);
  }

  @Test
  void everyExampleInTheManualIsUnderstood() throws IOException {
    List<List<String>> examples = Manual.examples();

    assertThat(examples)
        .hasSizeGreaterThan(50)
        .allSatisfy(
            it ->
                assertThatNoException()
                    .isThrownBy(() -> parser(it.getFirst()).parseArgs(it.toArray(String[]::new))));
    parseUnderTheLauncher(examples);
  }

  private static CommandLine parser(String... command) {
    return Main.parser(Main.commandsFor(command));
  }

  /**
   * Values are converted before a last --help is reached, and that keeps the command from running.
   */
  private void parseUnderTheLauncher(List<List<String>> lines) {
    Ward ward = new Ward(folder);
    lines.stream()
        .map(it -> Stream.concat(it.stream(), Stream.of("--help")).toArray(String[]::new))
        .gather(Gatherers.mapConcurrent(3, words -> ward.type(words).succeeds().out()))
        .forEach(help -> assertThat(help).contains("Usage: chainmail"));
  }

  private static Stream<List<String>> withAllOptions(CommandLine command, List<String> names) {
    List<String> words = new ArrayList<>(names);
    List<List<String>> lines = new ArrayList<>(List.of(words));
    for (OptionSpec option : command.getCommandSpec().options()) {
      if (option.arity().max() > 0) {
        List<String> given = List.of(option.longestName(), valueFor(option));
        if (option.group() == null) {
          words.addAll(given);
        } else {
          lines.add(Stream.concat(names.stream(), given.stream()).toList());
        }
      }
    }
    return Stream.concat(
        lines.stream(),
        command.getSubcommands().values().stream()
            .flatMap(
                it ->
                    withAllOptions(
                        it,
                        Stream.concat(names.stream(), Stream.of(it.getCommandName())).toList())));
  }

  private static String valueFor(OptionSpec option) {
    Class<?> kind = option.auxiliaryTypes()[0];
    if (option.typeInfo().isMap()) {
      return "n1=3";
    }
    if (kind.isEnum()) {
      return kind.getEnumConstants()[0].toString();
    }
    return switch (kind.getSimpleName()) {
      case "Instant", "OffsetDateTime" -> "2027-01-31T02:00+01:00";
      case "LocalDate" -> "2027-01-31";
      case "ZoneId" -> "Europe/London";
      case "Charset" -> "UTF-8";
      case "HostAndPort" -> "localhost:7400";
      case "URI" -> "https://example.org";
      case "UserId", "Path", "BucketAddress" -> "ada";
      default -> option.paramLabel().equals("A,B,C") ? "1,2,3" : "3";
    };
  }
}
