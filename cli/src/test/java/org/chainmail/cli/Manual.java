package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The commands that the README and docs/ give as examples. */
final class Manual {
  private static final Pattern BLOCK = Pattern.compile("(?s)```(?:sh|console)\n(.*?)```");
  private static final Pattern EXAMPLE =
      Pattern.compile(
          "(?m)(?:^ *|^\\$ |\\| |\\$\\(|; do |\\.env )(?:\\./)?chainmail (?!test|build|tune)([^\n|;)]*)");
  private static final Pattern WORD = Pattern.compile("(?:\"[^\"]*\"|'[^']*'|\\S)+");

  private Manual() {}

  static List<List<String>> examples() throws IOException {
    StringBuilder manual = new StringBuilder(Files.readString(Path.of("../README.md")));
    try (var pages = Files.newDirectoryStream(Path.of("../docs"), "*.md")) {
      for (Path page : pages) {
        manual.append(Files.readString(page).replace("\\\n", ""));
      }
    }
    return BLOCK
        .matcher(manual)
        .results()
        .flatMap(block -> EXAMPLE.matcher(block.group(1)).results())
        .map(it -> wordsOf(it.group(1).replaceAll("\\$(?=\\w)", "")))
        .distinct()
        .toList();
  }

  /** Up to a comment or a redirection. */
  static List<String> wordsOf(String line) {
    return WORD.matcher(line)
        .results()
        .map(MatchResult::group)
        .takeWhile(word -> "#<>&".indexOf(word.charAt(0)) < 0)
        .map(word -> word.replaceAll("[\"']", ""))
        .toList();
  }
}
