package org.chainmail.authority;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Ruling;
import org.chainmail.wire.directory.Names;
import org.chainmail.wire.directory.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The people in a CSV file as a personnel department would save it: any usual separator, titles
 * above the headings, other columns and empty rows. Any row that is wrong stops the whole file.
 *
 * @param userHeading the heading of the column that the user names came from
 */
public record StaffList(Path file, String userHeading, List<Person> people) {
  private static final int MOST_BYTES = 128 << 20;
  private static final int MOST_ROWS = 2_000_000;
  private static final int TITLE_ROWS = 100;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern TOTAL =
      Pattern.compile("(?i)((grand |sub)?totals?|sum|summe|gesamt)\\b[\\d :]*");
  private static final int MISTAKES_SHOWN = 10;

  /** The department is absent if the list has no such column. */
  public record Person(long line, UserId user, String displayName, Optional<String> department) {
    public Order.Builder toOrder() {
      Order.Builder order = Order.newBuilder().setUser(user.name()).setName(displayName);
      department.ifPresent(order::setDepartment);
      return order;
    }
  }

  /** A row with no cells stands for one whose quote is never closed. */
  private record Row(long line, List<String> cells) {}

  /**
   * Reads the file.
   *
   * @param userHeading the column of user names, if it has none of the usual headings
   * @param nameHeading the same for display names
   */
  public static StaffList read(
      Path file, @Nullable String userHeading, @Nullable String nameHeading) throws IOException {
    String text = TextFiles.read(file, MOST_BYTES);
    Row headings = null;
    char separator = 0;
    for (char tried : SEPARATORS) {
      for (Row row : parse(text, tried, TITLE_ROWS)) {
        if (StaffColumns.hasUser(row.cells, userHeading)
            && (headings == null
                || (tried != separator && row.cells.size() > headings.cells.size()))) {
          headings = row;
          separator = tried;
        }
      }
    }
    if (headings == null) {
      throw new IOException(
          "%s has no column headed %s. Name the right one with --user-column."
              .formatted(file, userHeading == null ? "user, login or email" : userHeading));
    }
    List<Row> rows = parse(text, separator, MOST_ROWS + 1);
    if (rows.size() > MOST_ROWS) {
      throw new IOException(file + " has over " + MOST_ROWS + " rows");
    }
    StaffColumns columns = StaffColumns.of(file, headings.cells, userHeading, nameHeading);
    return new StaffList(
        file,
        headings.cells.get(columns.user()),
        people(file, rows.subList(rows.indexOf(headings), rows.size()), columns));
  }

  /** Names the line of each order that the authority objects to, if there is any. */
  public void requireApproved(List<Order> orders, List<Ruling> rulings) throws IOException {
    Map<String, Long> lines = new HashMap<>();
    people.forEach(person -> lines.put(person.user.name(), person.line));
    List<String> mistakes = new ArrayList<>();
    for (int i = 0; i < orders.size(); i++) {
      String objection = rulings.get(i).getObjection();
      if (!objection.isEmpty()) {
        mistakes.add("line " + lines.get(orders.get(i).getUser()) + ": " + objection);
      }
    }
    requireNone(file, mistakes);
  }

  private static void requireNone(Path file, List<String> mistakes) throws IOException {
    if (!mistakes.isEmpty()) {
      List<String> shown = mistakes.subList(0, Math.min(mistakes.size(), MISTAKES_SHOWN));
      throw new IOException(
          "Nobody was invited, and nothing was changed. Rows to correct in %s: %d\n  %s"
              .formatted(file, mistakes.size(), String.join("\n  ", shown)));
    }
  }

  private static List<Person> people(Path file, List<Row> rows, StaffColumns columns)
      throws IOException {
    Map<UserId, Person> people = new LinkedHashMap<>();
    List<String> mistakes = new ArrayList<>();
    Row headings = rows.getFirst();
    for (Row row : rows) {
      if (row.cells.isEmpty()) {
        mistakes.add("line " + row.line + ": a quote is never closed");
      }
      if (row.cells.equals(headings.cells) || namesNobody(row)) {
        continue;
      }
      try {
        if (row.cells.stream().skip(headings.cells.size()).anyMatch(cell -> !cell.isEmpty())) {
          throw new Refusal("it has more cells than there are headings; is a quote missing?");
        }
        Person person = person(row, columns);
        Person earlier = people.putIfAbsent(person.user, person);
        if (earlier != null && !Names.same(earlier.displayName, person.displayName)) {
          throw new Refusal(person.user + " is already the user name of " + earlier.displayName);
        }
      } catch (Refusal e) {
        mistakes.add("line " + row.line + ": " + e.getMessage());
      }
    }
    requireNone(file, mistakes);
    if (people.isEmpty()) {
      throw new IOException(file + " has headings, but no people");
    }
    return List.copyOf(people.values());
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

  private static Person person(Row row, StaffColumns columns) throws Refusal {
    String typed = StaffColumns.cell(row.cells, columns.user());
    UserId user;
    try {
      user = UserId.typed(typed);
    } catch (MalformedException e) {
      throw new Refusal(
          "\"%s\" will not do, because %s"
              .formatted(Ascii.truncate(typed, 80, "..."), e.getMessage()));
    }
    String name = columns.nameIn(row.cells);
    String department = StaffColumns.cell(row.cells, columns.department());
    Vetting.checkDisplayName(user, name);
    Vetting.checkDisplayName(user, department);
    return new Person(
        row.line,
        user,
        name.isEmpty() ? user.name() : name,
        Optional.of(department).filter(_ -> columns.department() >= 0));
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
    long line = 1;
    try (CSVParser parser = format.parse(new StringReader(text))) {
      for (CSVRecord record : parser) {
        rows.add(new Row(line, record.stream().map(StaffList::tidy).toList()));
        line = parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      rows.add(new Row(line, List.of()));
    }
    return rows;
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
