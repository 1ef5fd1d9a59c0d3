package org.chainmail.authority.lists;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.chainmail.authority.Vetting;
import org.chainmail.authority.staff.Logins;
import org.chainmail.frames.directory.AuthorityRefusal;

/**
 * The wards in a {@link Sheet} that has a row for each seat. A row that is half empty may be a
 * slip, so it must unseat nobody.
 *
 * @param wards by title: the logins, each with whether it is to be an admin
 * @param loginsAlone those on a row that names no ward
 * @param wardsAlone those on a row that names no login
 */
public record SeatList(
    Map<String, Map<String, Boolean>> wards,
    Set<String> loginsAlone,
    Set<String> wardsAlone,
    List<String> remarks) {
  /** What a row with no ward means. Merged cells are saved as empty ones. */
  public enum EmptyWard {
    ABOVE,
    NONE
  }

  private static final List<String> WARD = List.of("ward", "department");
  private static final Set<String> YES = Set.of("yes", "y", "true", "1", "x");
  private static final Set<String> NO = Set.of("", "no", "n", "false", "0", "-");
  private static final Pattern NO_WARD = Pattern.compile("(?i)[-–—?]+|#?n/a|none|tb[acd]");
  private static final Pattern ONLY_SIGNS = Pattern.compile("[^\\p{L}\\p{N}]+");
  private static final Pattern OF_SEATS =
      Pattern.compile("(?i)(?<![a-z])(ward|login|admin(istrator)?)s?(?![a-z]| phone)");

  private record Seat(long line, String ward, String login, boolean admin) {}

  /**
   * The same for titles that differ only in case, in how an accent is stored, or in invisible
   * marks.
   */
  public static String spelling(String title) {
    return Normalizer.normalize(title.toUpperCase(Locale.ROOT), Normalizer.Form.NFD)
        .replaceAll("\\p{Cf}", "");
  }

  public static SeatList read(Path file, SheetFormat format, Optional<EmptyWard> emptyWard)
      throws IOException {
    Sheet sheet =
        Sheet.read(
            file,
            format,
            row ->
                StaffColumns.hasUser(row, format.userHeading())
                    && StaffColumns.find(row, null, WARD) >= 0,
            "needs a column headed login, and one headed ward or department.");
    int login = StaffColumns.user(sheet.heededHeadings(), format.userHeading());
    int ward = StaffColumns.find(sheet.heededHeadings(), null, WARD);
    int admin = StaffColumns.find(sheet.heededHeadings(), null, List.of("admin"));
    SeatList list =
        new SeatList(new LinkedHashMap<>(), new HashSet<>(), new HashSet<>(), new ArrayList<>());
    list.checkOtherColumns(sheet, List.of(login, ward, admin), sheet.headings().get(ward));
    List<Seat> seats = new ArrayList<>();
    sheet.forEach(
        login,
        row -> {
          if (row.cells().size() > sheet.headings().size()) { // Even an empty one may have shifted.
            throw new AuthorityRefusal("it has more cells than there are headings");
          }
          Seat seat = list.seatIn(row, login, ward, admin);
          if (!seat.ward.isEmpty() || emptyWard.isEmpty()) {
            seats.add(seat);
          } else if (emptyWard.get() == EmptyWard.ABOVE && !seats.isEmpty()) {
            seats.add(new Seat(seat.line, seats.getLast().ward, seat.login, seat.admin));
          }
        });
    Sheet.requireNone(file, seemMerged(seats, ward < login));
    Map<String, String> titles = new HashMap<>();
    for (Seat seat : seats) {
      String first = titles.computeIfAbsent(spelling(seat.ward), _ -> seat.ward);
      if (!first.equals(seat.ward) && !NO_WARD.matcher(first).matches()) {
        Sheet.requireNone(
            file,
            List.of(
                "line %d: one ward is spelt both '%s' and '%s'"
                    .formatted(seat.line, first, seat.ward)));
      }
      list.add(seat);
    }
    return list;
  }

  private void checkOtherColumns(Sheet sheet, List<Integer> used, String wardHeading)
      throws IOException {
    List<Integer> others = sheet.columnsBeside(used);
    for (int column : others) {
      String heading = sheet.headings().get(column);
      if (OF_SEATS.matcher(heading).find()
          || CharMatcher.anyOf(" 0123456789")
              .trimTrailingFrom(heading)
              .equalsIgnoreCase(wardHeading)) {
        throw new IOException(
            "Nothing was changed. The column '%s' of %s would be passed over. Remove it, and give each seat a row."
                .formatted(heading, sheet.file()));
      }
    }
    if (!others.isEmpty()) {
      remarks.add("These columns are not heeded: " + sheet.quotedHeadings(others));
    }
  }

  private Seat seatIn(Sheet.Row row, int loginColumn, int wardColumn, int adminColumn)
      throws AuthorityRefusal {
    if (row.cells().size() <= Math.max(loginColumn, wardColumn)) {
      throw new AuthorityRefusal("it has too few cells");
    }
    String ward = row.cells().get(wardColumn);
    Vetting.checkDisplayName("the ward", ward);
    Sheet.refuseDitto(ward);
    if (ONLY_SIGNS.matcher(ward).matches() && !NO_WARD.matcher(ward).matches()) {
      throw new AuthorityRefusal("\"%s\" names no ward. Write its name out".formatted(ward));
    }
    String login = row.cells().get(loginColumn);
    if (!login.isEmpty()) {
      var _ = StaffList.userFor(login);
    }
    String admin = Ascii.toLowerCase(StaffColumns.cell(row.cells(), adminColumn));
    if (!YES.contains(admin) && !NO.contains(admin)) {
      remarks.add(
          "Line %d makes no admin, since '%s' is neither yes nor no.".formatted(row.line(), admin));
    }
    return new Seat(row.line(), ward, Logins.folded(login), YES.contains(admin));
  }

  /** Cells are merged in a list that is grouped by ward. */
  private static List<String> seemMerged(List<Seat> seats, boolean wardComesFirst) {
    List<Seat> underAWard =
        seats.stream()
            .dropWhile(it -> it.ward.isEmpty())
            .filter(it -> it.ward.isEmpty() && !it.login.isEmpty())
            .toList();
    boolean repeats =
        IntStream.range(1, seats.size())
            .anyMatch(
                i ->
                    !seats.get(i).ward.isEmpty()
                        && seats.get(i).ward.equals(seats.get(i - 1).ward));
    boolean areMany = underAWard.size() >= Math.max(2, seats.size() / 2.0);
    return underAWard.stream()
        .filter(_ -> wardComesFirst || (areMany && !repeats))
        .map(
            it ->
                "line %d: it names no ward, as if cells were merged. Say what that means with --empty-ward above or --empty-ward none"
                    .formatted(it.line))
        .toList();
  }

  private void add(Seat seat) {
    if (seat.login.isEmpty()) {
      wardsAlone.add(seat.ward);
    } else if (seat.ward.isEmpty()) {
      loginsAlone.add(seat.login);
      remarks.add(
          "Line %d seats %s nowhere. If cells are merged, add --empty-ward above."
              .formatted(seat.line, seat.login));
    } else if (!NO_WARD.matcher(seat.ward).matches()) {
      wards
          .computeIfAbsent(seat.ward, _ -> new LinkedHashMap<>())
          .merge(seat.login, seat.admin, Boolean::logicalOr);
    }
  }
}
