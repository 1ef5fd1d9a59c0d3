package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("release")
class ArchiveIT {
  private static final Path RELEASE = Path.of(System.getProperty("release"));
  private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)#?([^)\\s]*)\\)");

  @Test
  void itHasTheExamples() {
    assertThat(RELEASE.resolve("examples/lab_bot.py")).isRegularFile();
    assertThat(RELEASE.resolve("examples/src/main/java")).isNotEmptyDirectory();
    assertThat(RELEASE.resolve("examples/target")).doesNotExist();
  }

  @Test
  void itLeavesOutTheJournalButSaysWhereToLook() {
    assertThat(RELEASE.resolve("journal")).doesNotExist();
    assertThat(RELEASE.resolve("docs/contention.md")).content().contains("`journal/contention.md`");
  }

  @Test
  void itListsItsComponents() throws IOException {
    assertThat(components("java"))
        .anyMatch(it -> it.startsWith("pkg:maven/org.rocksdb/rocksdbjni@"))
        .noneMatch(it -> it.contains("junit") || it.contains("teavm"));
    assertThat(components("browser"))
        .anyMatch(it -> it.startsWith("pkg:npm/%40noble/ciphers@"))
        .anyMatch(it -> it.startsWith("pkg:maven/org.teavm/teavm-classlib@"))
        .noneMatch(it -> it.contains("esbuild"));
  }

  private static List<String> components(String part) throws IOException {
    JsonNode list =
        new JsonMapper().readTree(RELEASE.resolve("sbom/" + part + ".cdx.json").toFile());
    assertThat(list.path("bomFormat").asText()).isEqualTo("CycloneDX");
    return list.path("components").findValuesAsText("purl");
  }

  @Test
  void everyLinkLeadsToAFileAndAHeadingInIt() throws IOException {
    assertThat(deadLinks(RELEASE, Integer.MAX_VALUE)).isEmpty();
  }

  @Test
  void soDoesEveryLinkToAndInTheJournal() throws IOException {
    Path sources = Path.of("..");
    assertThat(deadLinks(sources, 1)).isEmpty();
    assertThat(deadLinks(sources.resolve("docs"), 1)).isEmpty();
    assertThat(deadLinks(sources.resolve("journal"), 2)).isEmpty();
  }

  private static List<String> deadLinks(Path folder, int depth) throws IOException {
    List<String> dead = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder, depth)) {
      for (Path page : files.filter(it -> it.toString().endsWith(".md")).toList()) {
        for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
          Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
          // The changelog and the journal name the headings of their day.
          String anchor =
              page.endsWith("CHANGELOG.md") || folder.endsWith("journal") ? "" : link.group(2);
          if (!Files.exists(target) || !hasHeading(target, anchor)) {
            dead.add(folder.relativize(page) + ": " + link.group());
          }
        }
      }
    }
    return dead;
  }

  /** A heading that comes twice gets a number at its end. */
  private static boolean hasHeading(Path page, String anchor) throws IOException {
    return anchor.isEmpty()
        || Files.readAllLines(page).stream()
            .filter(line -> line.startsWith("#"))
            .map(line -> line.replaceAll("^#+ |[^\\p{L}\\p{N} _-]", "").replace(' ', '-'))
            .anyMatch(heading -> anchor.matches(heading.toLowerCase(Locale.ROOT) + "(-\\d)?"));
  }
}
