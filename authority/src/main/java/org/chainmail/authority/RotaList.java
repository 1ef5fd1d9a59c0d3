package org.chainmail.authority;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.chainmail.frames.Folding;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Names;
import org.chainmail.wire.authority.ListRole;
import org.jspecify.annotations.Nullable;

/** The on-call roles in a {@link Sheet} that has a row for each role and person. */
public final class RotaList {
  private static final List<String> ROLE =
      List.of("role", "oncallrole", "rota", "oncall", "dienst", "rolle", "garde");

  /** A heading, or a word of one, that says when, or in which place, someone is on call. */
  private static final Pattern DUTY_HEADING =
      Pattern.compile(
          "(valid|oncall|shift|date)?(from|to|until|till|start|starts|end|ends|begin|finish)(date|time|at)?"
              + "|dates?|days?|weekday|weeks?|weekend|wc|month|times?|when|period|shifts?|hours|nights?"
              + "|von|bis|beginn|ende|datum|tag|woche|kw|schicht|du|au|debut|fin|jour|semaine"
              + "|(holder|backup|deputy|reserve|standby|vertretung)(login|user|name)?"
              + "|(first|second|third|1st|2nd|3rd)(oncall|call|line)|primary|secondary|patience");

  /** "Primary phone" and "Night bleep" only say how to reach someone. */
  private static final Pattern CONTACT_WORD =
      Pattern.compile("(tele)?phone|tel|telefon|mobile|bleep|pager|ext|extension|site");

  private static final Pattern DITTO = Pattern.compile("-?[\"'“”„〃]+-?");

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
  public static List<ListRole> read(Path file, @Nullable String userHeading) throws IOException {
    Sheet sheet =
        Sheet.read(
            file,
            row ->
                StaffColumns.hasUser(row, userHeading) && StaffColumns.find(row, null, ROLE) >= 0,
            "needs a column headed role, and one headed user, login or email. Name another with --user-column.");
    int roleColumn = StaffColumns.find(sheet.headings(), null, ROLE);
    int userColumn = StaffColumns.user(sheet.headings(), userHeading);
    refuseSeconds(sheet, userColumn);
    refuseSchedule(sheet, List.of(roleColumn, userColumn));
    Map<String, ListRole.Builder> roles = new LinkedHashMap<>();
    List<String> names = new ArrayList<>();
    sheet.forEach(
        userColumn,
        row -> {
          String written = StaffColumns.cell(row.cells(), roleColumn);
          if (!written.isEmpty() && !DITTO.matcher(written).matches()) {
            names.add(written);
            Vetting.checkDisplayName("the role", written);
          } else if (names.isEmpty()) {
            throw new AuthorityRefusal("it names no role");
          }
          roles
              .computeIfAbsent(
                  Names.roleKey(names.getLast()),
                  _ -> ListRole.newBuilder().setName(names.getLast()))
              .addPeople(Sheet.login(StaffColumns.cell(row.cells(), userColumn)).name());
        });
    return roles.values().stream().map(ListRole.Builder::build).toList();
  }

  /** Whoever is in a column that was passed over would never be called. */
  private static void refuseSeconds(Sheet sheet, int userColumn) throws IOException {
    List<String> logins = List.of(withoutNumber(sheet.headings().get(userColumn)));
    for (List<String> kind : List.of(ROLE, logins)) {
      List<String> rivals =
          sheet.headings().stream().filter(it -> kind.contains(withoutNumber(it))).toList();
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
  private static void refuseSchedule(Sheet sheet, List<Integer> used) throws IOException {
    List<String> unused =
        IntStream.range(0, sheet.headings().size())
            .filter(column -> !used.contains(column) && isOfSchedule(sheet, column))
            .mapToObj(column -> '"' + sheet.headings().get(column) + '"')
            .toList();
    if (!unused.isEmpty()) {
      throw new IOException(
          "Nothing was changed. %s has columns that cannot be used: %s. A rota lists only who may hold a role, and each of them takes it with 'chainmail oncall ROLE --take' or in the page. Remove those columns."
              .formatted(sheet.file(), String.join(", ", unused)));
    }
  }

  private static boolean isOfSchedule(Sheet sheet, int column) {
    String heading = sheet.headings().get(column);
    List<String> words = WORDS.splitToList(Folding.fold(heading));
    return DUTY_HEADING.matcher(StaffColumns.key(heading)).matches()
        || (words.stream().anyMatch(word -> DUTY_HEADING.matcher(word).matches())
            && words.stream().noneMatch(word -> CONTACT_WORD.matcher(word).matches()))
        || sheet.rows().stream()
            .map(row -> Folding.fold(StaffColumns.cell(row.cells(), column)))
            .anyMatch(cell -> DATE_OR_TIME.matcher(cell).find());
  }
}
