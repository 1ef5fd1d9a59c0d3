package org.chainmail.authority.lists;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.chainmail.authority.Vetting;
import org.chainmail.authority.rota.RotaTimes;
import org.chainmail.frames.Folding;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Names;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.RotaShift;

/** The on-call roles in a {@link Sheet} that has a row for each role and person, or each shift. */
public final class RotaList {
  private static final List<String> ROLE =
      List.of("role", "oncallrole", "rota", "oncall", "dienst", "rolle", "garde");

  private static final List<String> FROM =
      List.of("from", "start", "starts", "von", "beginn", "debut");
  private static final List<String> TO =
      List.of("to", "until", "end", "ends", "bis", "ende", "fin");
  private static final List<String> BACKUP = List.of("backup", "backuplogin", "secondoncall");

  /** Headings that only describe a person. Any other may be meant to decide who is called. */
  private static final Pattern DESCRIBING =
      Pattern.compile(
          "(display|full|staff|employee|first|given|fore|last|sur|family|vor|nach)?names?|(pre)?nom"
              + "|e?mail(address)?|(job)?title|grade|band|department|dept|abteilung|speciali?ty"
              + "|(staff|employee|payroll|personnel)(number|no|id)|notes?|comments?|remarks?");

  private static final Set<String> NO_ROLE = Set.of("", "na", "none", "tba", "tbc", "tbd");

  /** "Primary phone" and "Night bleep" only say how to reach someone. */
  private static final Pattern CONTACT_WORD =
      Pattern.compile("(tele)?phone|tel|telefon|mobile|bleep|pager|ext|extension|site");

  private static final Splitter WORDS = Splitter.onPattern("[^\\p{L}\\p{N}]+");
  private static final String MONTH =
      "(jan|feb|mar|apr|ma[yi]|jun|jul|aug|sep|o[ck]t|nov|de[cz])[a-z]*";

  private static final Pattern DATE_OR_TIME =
      Pattern.compile(
          "(?<![\\p{L}\\d./-])(\\d{4}[-./]\\d\\d?[-./]\\d\\d?(?![\\d.-])"
              + "|[0-3]?\\d[-./][0-3]?\\d[-./](\\d\\d|20\\d\\d)(?![\\d./-])"
              + "|\\d\\d?:\\d\\d\\b|\\d\\d? ?[ap]m\\b"
              + "|\\d\\d?(st|nd|rd|th|\\.)?[- /]"
              + MONTH
              + "([- /]\\d|$)"
              + "|"
              + MONTH
              + " \\d\\d?\\b"
              + "|^(mon|tues|wednes|thurs|fri|satur|sun)day$)");

  private RotaList() {}

  /** A row with no role, or a ditto mark, continues the one above, as merged cells are saved. */
  public static List<ListRole> read(Path file, SheetFormat format, RotaTimes times)
      throws IOException {
    String userHeading = format.userHeading();
    Sheet sheet =
        Sheet.read(
            file,
            format,
            row ->
                StaffColumns.hasUser(row, userHeading) && StaffColumns.find(row, null, ROLE) >= 0,
            "needs a column headed role, and one headed user, login or email. Name another with --user-column.");
    int roleColumn = StaffColumns.find(sheet.heededHeadings(), null, ROLE);
    int userColumn = StaffColumns.user(sheet.heededHeadings(), userHeading);
    refuseSeconds(sheet, userColumn);
    Optional<ShiftColumns> shifts = ShiftColumns.in(sheet.heededHeadings());
    List<Integer> used = new ArrayList<>(List.of(roleColumn, userColumn));
    shifts.ifPresent(it -> used.addAll(List.of(it.from, it.to, it.backup)));
    refuseUnknown(sheet, used);
    Map<String, ListRole.Builder> roles = new LinkedHashMap<>();
    List<String> names = new ArrayList<>();
    sheet.forEach(
        userColumn,
        row -> {
          String written = StaffColumns.cell(row.cells(), roleColumn);
          if (!written.isEmpty() && !Sheet.isDittoMark(written)) {
            names.add(written);
            checkRole(written);
          } else if (names.isEmpty()) {
            throw new AuthorityRefusal("it names no role");
          }
          ListRole.Builder role =
              roles.computeIfAbsent(
                  Names.roleKey(names.getLast()),
                  _ -> ListRole.newBuilder().setName(names.getLast()));
          Vetting.checkSpelling(names.getLast(), role.getName());
          String person = Sheet.login(StaffColumns.cell(row.cells(), userColumn)).name();
          role.addPeople(person);
          if (shifts.isPresent()) {
            insert(shifts.get().read(row.cells(), person, times), role);
          }
        });
    return roles.values().stream().map(ListRole.Builder::build).toList();
  }

  private record ShiftColumns(int from, int to, int backup) {
    static Optional<ShiftColumns> in(List<String> headings) {
      return Optional.of(
              new ShiftColumns(
                  StaffColumns.find(headings, null, FROM),
                  StaffColumns.find(headings, null, TO),
                  StaffColumns.find(headings, null, BACKUP)))
          .filter(it -> it.from >= 0 && it.to >= 0);
    }

    RotaShift read(List<String> row, String holder, RotaTimes times) throws AuthorityRefusal {
      String second = StaffColumns.cell(row, backup);
      RotaShift shift =
          RotaShift.newBuilder()
              .setFromMs(times.millisOf(StaffColumns.cell(row, from)))
              .setToMs(times.millisOf(StaffColumns.cell(row, to)))
              .setHolder(holder)
              .setBackup(second.isEmpty() ? "" : Sheet.login(second).name())
              .build();
      if (shift.getToMs() <= shift.getFromMs()) {
        throw new AuthorityRefusal("the shift must end after it begins");
      }
      if (shift.getBackup().equals(holder)) {
        throw new AuthorityRefusal("the holder cannot also be the backup");
      }
      return shift;
    }
  }

  private static void insert(RotaShift shift, ListRole.Builder role) throws AuthorityRefusal {
    int place = role.getShiftsCount();
    while (place > 0 && role.getShifts(place - 1).getFromMs() >= shift.getToMs()) {
      place--;
    }
    if (place > 0 && role.getShifts(place - 1).getToMs() > shift.getFromMs()) {
      throw new AuthorityRefusal(
          "the shift overlaps one of %s. Only one person holds a role, and a second goes in a column headed Backup"
              .formatted(role.getShifts(place - 1).getHolder()));
    }
    role.addShifts(place, shift);
    if (!shift.getBackup().isEmpty()) {
      role.addPeople(shift.getBackup());
    }
  }

  private static void checkRole(String written) throws AuthorityRefusal {
    Vetting.checkDisplayName("the role", written);
    Sheet.refuseDitto(written);
    if (NO_ROLE.contains(StaffColumns.key(written))) {
      throw new AuthorityRefusal("\"%s\" names no role".formatted(written));
    }
  }

  /** Whoever is in a column that was passed over would never be called. */
  private static void refuseSeconds(Sheet sheet, int userColumn) throws IOException {
    List<String> logins = List.of(withoutNumber(sheet.headings().get(userColumn)));
    for (List<String> kind : List.of(ROLE, logins)) {
      List<String> rivals =
          sheet.heededHeadings().stream().filter(it -> kind.contains(withoutNumber(it))).toList();
      if (rivals.size() > 1) {
        throw new IOException(
            "Nothing was changed. %s has columns headed \"%s\", and only one can count. Give it one column of roles and one of logins."
                .formatted(sheet.file(), String.join("\" and \"", rivals)));
      }
    }
  }

  private static String withoutNumber(String heading) {
    return CharMatcher.inRange('0', '9').trimTrailingFrom(StaffColumns.key(heading));
  }

  /** Whoever wrote such columns expects them to decide who is called, and they would not. */
  private static void refuseUnknown(Sheet sheet, List<Integer> used) throws IOException {
    List<Integer> unknown =
        sheet.columnsBeside(used).stream().filter(it -> !onlyDescribes(sheet, it)).toList();
    if (!unknown.isEmpty()) {
      throw new IOException(
          "Nothing was changed. %s has columns that cannot be used: %s. For a rota with times, give both From and To, each with a date and a time, and perhaps Backup. Remove any other column, or name it with --ignore-column."
              .formatted(sheet.file(), sheet.quotedHeadings(unknown)));
    }
  }

  private static boolean onlyDescribes(Sheet sheet, int column) {
    String heading = sheet.headings().get(column);
    return (DESCRIBING.matcher(StaffColumns.key(heading)).matches()
            || WORDS.splitToStream(Folding.fold(heading)).anyMatch(CONTACT_WORD.asMatchPredicate()))
        && sheet.column(column).map(Folding::fold).noneMatch(DATE_OR_TIME.asPredicate());
  }
}
