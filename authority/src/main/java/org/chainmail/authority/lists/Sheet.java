package org.chainmail.authority.lists;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.TextFiles;

/**
 * A CSV file as a personnel department would save it: any usual separator, titles above the
 * headings, other columns and empty rows.
 */
record Sheet(Path file, SheetFormat format, List<String> headings, List<Row> rows) {
  private static final int MOST_BYTES = 128 << 20;
  private static final int MOST_ROWS = 2_000_000;
  private static final int TITLE_ROWS = 100;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern TOTAL =
      Pattern.compile("(?i)((grand |sub)?totals?|sum|summe|gesamt)\\b[\\d :]*");
  private static final Pattern DITTO_MARK = Pattern.compile("-?[\"'“”„〃]+-?");
  private static final Pattern DITTO_WORD =
      Pattern.compile(
          "(?i)[-(]?(ditt?o|dto|idem|same|((same )?as |see )?above|wie oben|s\\. ?o)[-.)]?|-do-|do\\.");
  private static final CharMatcher QUOTE = CharMatcher.is('"');
  private static final int MISTAKES_SHOWN = 10;

  /**
   * A row with no cells stands for one whose quote is never closed.
   *
   * @param lines the cells that each of its lines would have as a row of its own
   * @param quoted the pieces that its cells of several lines would then fall into
   * @param isRagged whether it has text after a quote that closes a cell of several lines
   */
  record Row(
      long line,
      List<String> cells,
      List<List<String>> lines,
      Set<String> quoted,
      boolean isRagged) {
    /**
     * A quote that was left open is closed by the next, and the rows between become its text. The
     * last line of any address runs on into its row's later cells, so that alone shows nothing.
     */
    boolean mayHideRows(int userColumn, int narrowest) {
      int suspect = lines.getFirst().size() >= narrowest ? lines.size() : lines.size() - 1;
      return isRagged
          || lines.stream()
              .limit(suspect)
              .skip(1)
              .anyMatch(
                  it ->
                      it.size() >= narrowest
                          && asLogin(StaffColumns.cell(it, userColumn)).isPresent());
    }
  }

  interface RowReader {
    void take(Row row) throws AuthorityRefusal;
  }

  /** {@code ifHeadless} follows the file's name in the error if no row passes for the headings. */
  static Sheet read(
      Path file, SheetFormat format, Predicate<List<String>> areHeadings, String ifHeadless)
      throws IOException {
    String text = textOf(file, format);
    Row headings = null;
    char separator = 0;
    for (char tried : SEPARATORS) {
      for (Row row : parse(text, tried, TITLE_ROWS)) {
        if (areHeadings.test(format.heeded(row.cells))
            && (headings == null
                || (tried != separator && row.cells.size() > headings.cells.size()))) {
          headings = row;
          separator = tried;
        }
      }
    }
    if (headings == null) {
      throw new IOException(file + " " + ifHeadless);
    }
    List<Row> rows = parse(text, separator, MOST_ROWS + 1);
    if (rows.size() > MOST_ROWS) {
      throw new IOException(file + " has over " + MOST_ROWS + " rows");
    }
    return new Sheet(
        file, format, headings.cells, rows.subList(rows.indexOf(headings), rows.size()));
  }

  private static String textOf(Path file, SheetFormat format) throws IOException {
    try {
      return TextFiles.read(file, MOST_BYTES, format.encoding());
    } catch (TextFiles.WrongEncoding e) {
      throw new IOException(
          "Nothing was changed, because %s, or name its encoding, such as --encoding windows-1252 for Western Europe."
              .formatted(e.getMessage()));
    }
  }

  List<String> heededHeadings() {
    return format.heeded(headings);
  }

  /** The other columns that hold anything, unless the operator has them ignored. */
  List<Integer> columnsBeside(List<Integer> used) {
    return IntStream.range(0, headings.size())
        .filter(column -> !used.contains(column) && !format.ignores(headings.get(column)))
        .filter(column -> column(column).anyMatch(cell -> !cell.isEmpty()))
        .boxed()
        .toList();
  }

  Stream<String> column(int column) {
    return rows.stream().skip(1).map(row -> StaffColumns.cell(row.cells, column));
  }

  String quotedHeadings(List<Integer> columns) {
    return columns.stream()
        .map(it -> '"' + headings.get(it) + '"')
        .collect(Collectors.joining(", "));
  }

  static boolean isDittoMark(String cell) {
    return DITTO_MARK.matcher(cell).matches();
  }

  static void refuseDitto(String cell) throws AuthorityRefusal {
    if (isDittoMark(cell) || DITTO_WORD.matcher(cell).matches()) {
      throw new AuthorityRefusal(
          "\"%s\" seems to stand for the cell above. Write that out".formatted(cell));
    }
  }

  /** Gives each row that names somebody, and then fails with the lines of all that were refused. */
  void forEach(int userColumn, RowReader reader) throws IOException {
    forEach(userColumn, reader, (_, _) -> false);
  }

  /** It may set aside a row that is refused. A slip that could hide rows still stops the file. */
  void forEach(int userColumn, RowReader reader, BiPredicate<Row, String> setsAside)
      throws IOException {
    List<String> mistakes = new ArrayList<>();
    boolean empty = true;
    int narrowest =
        rows.stream()
            .filter(row -> row.lines.size() == 1 && !namesNobody(row))
            .mapToInt(row -> row.cells.size())
            .min()
            .orElse(headings.size());
    for (Row row : rows) {
      if (row.cells.isEmpty()) {
        mistakes.add("line " + row.line + ": a quote is never closed");
      } else if (row.mayHideRows(userColumn, narrowest)) {
        mistakes.add(
            "line %d: a quote is closed only on line %d, and may have swallowed the rows between"
                .formatted(row.line, row.line + row.lines.size() - 1));
        continue;
      }
      if (row.cells.equals(headings) || namesNobody(row)) {
        continue;
      }
      empty = false;
      try {
        if (row.cells.stream().skip(headings.size()).anyMatch(cell -> !cell.isEmpty())) {
          throw new AuthorityRefusal(
              "it has more cells than there are headings; is a quote missing?");
        }
        reader.take(row);
      } catch (AuthorityRefusal e) {
        if (!setsAside.test(row, String.valueOf(e.getMessage()))) {
          mistakes.add("line " + row.line + ": " + e.getMessage());
        }
      }
    }
    requireNone(file, mistakes);
    if (empty) {
      throw new IOException(file + " has headings, but no people");
    }
  }

  /** The logins that quoted lines would have as rows of their own, with the line of each row. */
  Map<String, Long> quotedLogins(int userColumn) {
    Map<String, Long> found = new HashMap<>();
    for (Row row : rows) {
      row.lines.stream()
          .map(cells -> QUOTE.trimFrom(StaffColumns.cell(cells, userColumn)))
          .filter(row.quoted::contains)
          .flatMap(cell -> asLogin(cell).stream())
          .forEach(user -> found.putIfAbsent(user.name(), row.line));
    }
    return found;
  }

  static Optional<UserId> asLogin(String cell) {
    return MalformedException.orEmpty(() -> Optional.of(UserId.typed(cell)));
  }

  static UserId login(String typed) throws AuthorityRefusal {
    try {
      return UserId.typed(typed);
    } catch (MalformedException e) {
      throw new AuthorityRefusal(
          "\"%s\" will not do, because %s"
              .formatted(Ascii.truncate(typed, 80, "..."), e.getMessage()));
    }
  }

  static void requireNone(Path file, List<String> mistakes) throws IOException {
    if (!mistakes.isEmpty()) {
      List<String> shown = mistakes.subList(0, Math.min(mistakes.size(), MISTAKES_SHOWN));
      throw new IOException(
          "Nothing was changed. Rows to correct in %s: %d\n  %s"
              .formatted(file, mistakes.size(), String.join("\n  ", shown)));
    }
  }

  /** So that neither an empty row nor a spreadsheet's row of totals is taken for a person. */
  private static boolean namesNobody(Row row) {
    List<String> filled = row.cells.stream().filter(cell -> !cell.isEmpty()).toList();
    return filled.isEmpty()
        || (TOTAL.matcher(filled.getFirst()).matches()
            && filled.stream()
                .skip(1)
                .flatMapToInt(String::codePoints)
                .noneMatch(Character::isLetter));
  }

  private static List<Row> parse(String text, char separator, int mostRows) throws IOException {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(separator)
            .setIgnoreEmptyLines(false)
            .setIgnoreSurroundingSpaces(separator != '\t')
            .setTrailingData(true)
            .setMaxRows(mostRows)
            .get();
    List<Row> rows = new ArrayList<>();
    List<String> lines = text.lines().toList();
    int line = 1;
    try (CSVParser parser = format.parse(new StringReader(text))) {
      for (CSVRecord record : parser) {
        int last = Math.clamp(parser.getCurrentLineNumber(), line, lines.size());
        List<String> spanned = lines.subList(line - 1, last);
        List<String> cells = record.stream().map(Sheet::tidy).toList();
        rows.add(
            new Row(
                line,
                cells,
                spanned.size() == 1
                    ? List.of(cells)
                    : Lists.transform(spanned, it -> cellsOf(it, separator)),
                spanned.size() == 1 ? Set.of() : piecesOf(record, separator),
                spanned.size() > 1 && !isWellQuoted(spanned, format)));
        line = last + 1;
      }
    } catch (UncheckedIOException e) {
      rows.add(new Row(line, List.of(), List.of(), Set.of(), false));
    }
    return rows;
  }

  /**
   * A quote at a cell's end stays, unless it has its pair, since it is what closes the stray one.
   */
  private static List<String> cellsOf(String line, char separator) {
    return Splitter.on(separator)
        .splitToStream(line)
        .map(Sheet::tidy)
        .map(cell -> cell.startsWith("\"") ? QUOTE.trimFrom(cell) : cell)
        .toList();
  }

  private static Set<String> piecesOf(CSVRecord record, char separator) {
    return record.stream()
        .filter(CharMatcher.anyOf("\r\n")::matchesAnyOf)
        .flatMap(String::lines)
        .flatMap(line -> cellsOf(line, separator).stream())
        .collect(Collectors.toSet());
  }

  private static boolean isWellQuoted(List<String> lines, CSVFormat lenient) throws IOException {
    CSVFormat strict = lenient.builder().setTrailingData(false).get();
    try (CSVParser parser = strict.parse(new StringReader(String.join("\n", lines)))) {
      return parser.getRecords().size() == 1;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  /**
   * Pasted text brings zero-width spaces, and some systems store an accent apart from its letter.
   */
  private static String tidy(String cell) {
    String visible = CharMatcher.anyOf("\u200B\uFEFF").removeFrom(cell);
    return CharMatcher.whitespace()
        .trimAndCollapseFrom(Normalizer.normalize(visible, Normalizer.Form.NFC), ' ');
  }
}
