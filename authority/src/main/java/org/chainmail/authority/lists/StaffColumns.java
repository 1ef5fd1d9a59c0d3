package org.chainmail.authority.lists;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.chainmail.frames.Folding;
import org.jspecify.annotations.Nullable;

/** Which columns of a staff list say what, by their headings. -1 stands for none. */
record StaffColumns(
    int user,
    int wholeName,
    int name,
    int firstName,
    int lastName,
    int department,
    int number,
    int title) {
  // The headings looked for, best first, folded and with only letters and digits.
  private static final List<String> USER =
      List.of(
          "user",
          "username",
          "login",
          "loginname",
          "loginid",
          "userid",
          "samaccountname",
          "benutzername",
          "identifiant",
          "email",
          "emailaddress",
          "mail");
  private static final List<String> WHOLE_NAME =
      List.of("displayname", "fullname", "employeename", "staffname");
  private static final List<String> NAME = List.of("name", "nom");
  private static final List<String> FIRST_NAME =
      List.of("firstname", "firstnames", "givenname", "forename", "forenames", "vorname", "prenom");
  private static final List<String> LAST_NAME =
      List.of("lastname", "surname", "familyname", "nachname");
  private static final List<String> DEPARTMENT = List.of("department", "dept", "abteilung");
  private static final List<String> TITLE =
      List.of("jobtitle", "positiontitle", "businesstitle", "title");
  private static final List<String> NUMBER =
      List.of(
          "staffnumber",
          "staffno",
          "staffid",
          "employeenumber",
          "employeeno",
          "employeeid",
          "personnelnumber",
          "payrollnumber",
          "personalnummer",
          "personalnr",
          "matricule");

  private static final Pattern SIGNS = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Splitter WORDS = Splitter.on(CharMatcher.anyOf(" ,")).omitEmptyStrings();

  /** Whether a row could be the headings. */
  static boolean hasUser(List<String> row, @Nullable String userHeading) {
    return user(row, userHeading) >= 0;
  }

  static StaffColumns of(
      Path file,
      List<String> headings,
      @Nullable String userHeading,
      @Nullable String nameHeading,
      @Nullable String numberHeading)
      throws IOException {
    for (String chosen : Arrays.asList(nameHeading, numberHeading)) {
      if (chosen != null && find(headings, chosen, List.of()) < 0) {
        throw new IOException(file + " has no column headed " + chosen);
      }
    }
    return new StaffColumns(
        find(headings, userHeading, USER),
        find(headings, nameHeading, WHOLE_NAME),
        find(headings, null, NAME),
        find(headings, null, FIRST_NAME),
        find(headings, null, LAST_NAME),
        find(headings, null, DEPARTMENT),
        find(headings, numberHeading, NUMBER),
        find(headings, null, TITLE));
  }

  List<Integer> all() {
    return List.of(user, wholeName, name, firstName, lastName, department, number, title);
  }

  /** Beside a first name alone, "Name" means the surname, and beside a surname the first name. */
  String nameIn(List<String> row) {
    String whole = cell(row, wholeName);
    if (!whole.isEmpty()) {
      return whole;
    }
    String named = cell(row, name);
    String first = cell(row, firstName);
    String last = cell(row, lastName);
    boolean namedInFull =
        !named.isEmpty()
            && ((firstName >= 0 && lastName >= 0) || holdsAndMore(named, first + last));
    return namedInFull ? named : String.join(" ", first, named, last).strip().replace("  ", " ");
  }

  private static boolean holdsAndMore(String name, String part) {
    List<String> words = WORDS.splitToList(Folding.fold(name));
    List<String> sought = WORDS.splitToList(Folding.fold(part));
    return words.size() > sought.size() && words.containsAll(sought);
  }

  static String cell(List<String> row, int column) {
    return column >= 0 && column < row.size() ? row.get(column) : "";
  }

  static int user(List<String> headings, @Nullable String userHeading) {
    return find(headings, userHeading, USER);
  }

  static int find(List<String> row, @Nullable String chosen, List<String> usual) {
    List<String> keys = row.stream().map(StaffColumns::key).toList();
    return (chosen == null ? usual : List.of(key(chosen)))
        .stream().mapToInt(keys::indexOf).filter(i -> i >= 0).findFirst().orElse(-1);
  }

  static String key(String heading) {
    return SIGNS.matcher(Folding.fold(heading)).replaceAll("");
  }
}
