package org.chainmail.authority.lists;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.chainmail.authority.Vetting;
import org.chainmail.authority.staff.KnownPeople;
import org.chainmail.authority.staff.Logins;
import org.chainmail.authority.staff.StaffNumbers;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Ruling;
import org.chainmail.wire.directory.Namesakes;
import org.jspecify.annotations.Nullable;

/**
 * The people in a {@link Sheet}.
 *
 * @param userHeading the heading of the column that the user names came from
 * @param posts every row, so that someone who has two posts comes twice
 * @param gone those whom it marks as having left, who are not among the people
 * @param quotedLogins what could be logins inside rows of several lines, with each row's line
 * @param remarks what the operator should hear of how it was read
 * @param doubtfulHeadings quoted: the unknown columns that could mark someone as gone
 * @param doubts the rows that were set aside
 */
public record StaffList(
    Path file,
    String userHeading,
    List<Person> people,
    List<Person> posts,
    Set<UserId> gone,
    Map<String, Long> quotedLogins,
    List<String> remarks,
    String doubtfulHeadings,
    List<Doubt> doubts) {
  /** A row that cannot be taken as it is. Whoever it may be about is left as they are. */
  public record Doubt(long line, String login, List<String> cells, String why) {
    String describe() {
      return "line " + line + ": " + why;
    }
  }

  private static final String NAMESAKE_RISK =
      "a newcomer who has a colleague's login and name could read that colleague's conversations";

  /** Entra's mark in the login of a guest. */
  private static final Pattern GUEST = Pattern.compile("[^\\s#]+#ext#@[^\\s#]+");

  /** What is optional is absent if the list has no such column. {@code user} is for a newcomer. */
  public record Person(
      long line,
      UserId user,
      String login,
      String displayName,
      Optional<String> title,
      Optional<String> department,
      Optional<String> number) {
    Doubt inDoubt(String why) {
      return new Doubt(line, login, List.of(login, displayName, number.orElse("")), why);
    }

    public Order.Builder toOrder() {
      Order.Builder order = Order.newBuilder().setUser(user.name()).setName(displayName);
      department.ifPresent(order::setDepartment);
      number.ifPresent(order::setStaffNumber);
      title.ifPresent(order::setTitle);
      if (!login.equals(user.name())) {
        order.setLogin(login);
      }
      return order;
    }
  }

  /**
   * Reads the file.
   *
   * @param nameHeading the column of display names, if it has none of the usual headings
   * @param numberHeading the same for staff numbers
   */
  public static StaffList read(
      Path file, SheetFormat format, @Nullable String nameHeading, @Nullable String numberHeading)
      throws IOException {
    return read(file, format, nameHeading, numberHeading, false);
  }

  /** The same, but a row that is wrong is only set aside, if {@code setsAside}. */
  public static StaffList read(
      Path file,
      SheetFormat format,
      @Nullable String nameHeading,
      @Nullable String numberHeading,
      boolean setsAside)
      throws IOException {
    String userHeading = format.userHeading();
    Sheet sheet =
        Sheet.read(
            file,
            format,
            row -> StaffColumns.hasUser(row, userHeading),
            "has no column headed %s. Name the right one with --user-column."
                .formatted(userHeading == null ? "user, login or email" : userHeading));
    StaffColumns columns =
        StaffColumns.of(file, sheet.heededHeadings(), userHeading, nameHeading, numberHeading);
    Departures departures =
        new Departures(sheet, columns.all(), LocalDate.now(ZoneId.systemDefault()));
    Map<UserId, Person> people = new LinkedHashMap<>();
    List<Person> posts = new ArrayList<>();
    Set<UserId> gone = new HashSet<>();
    List<Doubt> doubts = new ArrayList<>();
    sheet.forEach(
        columns.user(),
        row -> {
          if (departures.marksAsGone(row.cells())) {
            Sheet.asLogin(StaffColumns.cell(row.cells(), columns.user())).ifPresent(gone::add);
          } else {
            posts.add(person(row, columns));
            add(posts.getLast(), people);
          }
        },
        (row, why) -> {
          String login = Logins.folded(StaffColumns.cell(row.cells(), columns.user()));
          return setsAside && doubts.add(new Doubt(row.line(), login, row.cells(), why));
        });
    gone.removeAll(people.keySet()); // One post of theirs has ended, and another has not.
    return new StaffList(
        file,
        sheet.headings().get(columns.user()),
        List.copyOf(people.values()),
        List.copyOf(posts),
        gone,
        sheet.quotedLogins(columns.user()),
        remarks(sheet, departures, gone.size()),
        sheet.quotedHeadings(departures.doubtful()),
        List.copyOf(doubts));
  }

  private static List<String> remarks(Sheet sheet, Departures departures, int gone) {
    List<String> remarks = new ArrayList<>();
    if (gone > 0) {
      remarks.add(
          "Marked as gone under %s, and so taken as not listed: %d."
              .formatted(sheet.quotedHeadings(departures.heeded()), gone));
    }
    if (!departures.passedOver().isEmpty()) {
      remarks.add(
          "These columns are not heeded, even if they say that someone has gone: %s."
              .formatted(sheet.quotedHeadings(departures.passedOver())));
    }
    return remarks;
  }

  /** Those whom nothing tells from a newcomer who has their login and name. */
  public List<Person> unnumbered() {
    ListedNumbers numbers = new ListedNumbers(people);
    return people.stream().filter(person -> numbers.flawOf(person).isPresent()).toList();
  }

  /** On a known login that no staff number shows to be theirs. */
  public Set<UserId> possibleNamesakes(List<PersonRecord> directory) {
    KnownPeople known = new KnownPeople(directory);
    Set<Person> unnumbered = Set.copyOf(unnumbered());
    Set<UserId> possible = new LinkedHashSet<>();
    for (Person person : people) {
      PersonRecord owner = known.called(person.login).orElse(null);
      if (owner != null && Namesakes.couldTake(owner, !unnumbered.contains(person))) {
        String bound = owner.getStaffNumber();
        boolean keepsName =
            person.displayName.equals(owner.getUser())
                || Names.samePerson(owner.getName(), person.displayName);
        // The authority itself refuses a row that would change the name or the number.
        if (keepsName
            && (bound.isEmpty() || StaffNumbers.same(bound, person.number.orElse(bound)))) {
          possible.add(person.user);
        }
      }
    }
    return possible;
  }

  public void requireKnownColumns() throws IOException {
    if (!doubtfulHeadings.isEmpty()) {
      Sheet.requireNone(file, doubts.stream().map(Doubt::describe).toList());
      throw new IOException(
          "Nothing was changed. %s has unknown columns, which could say that someone has gone: %s. Take out the rows of all who have, and name each column with --ignore-column."
              .formatted(file, doubtfulHeadings));
    }
  }

  public void requireNumberColumn() throws IOException {
    if (people.stream().anyMatch(person -> person.number.isEmpty())) {
      throw new IOException(
          "Nothing was changed. %s has no column of staff numbers, so %s. Name the column with --number-column, or accept that with --without-numbers."
              .formatted(file, NAMESAKE_RISK));
    }
  }

  /** The rows that have no staff number of their own. */
  List<Doubt> withoutNumbers() {
    ListedNumbers numbers = new ListedNumbers(people);
    List<Doubt> found = new ArrayList<>();
    for (Person person : people) {
      numbers
          .flawOf(person)
          .map(
              flaw ->
                  "%s %s, so %s. Give one of their own, or accept that with --without-numbers"
                      .formatted(person.user, flaw, NAMESAKE_RISK))
          .ifPresent(why -> found.add(person.inDoubt(why)));
    }
    return found;
  }

  public void requireNumbers() throws IOException {
    Sheet.requireNone(file, withoutNumbers().stream().map(Doubt::describe).toList());
  }

  /** However short its row is, a stray quote must not make a leaver of someone on the list. */
  void requireAbsent(List<String> leavers) throws IOException {
    Sheet.requireNone(
        file,
        leavers.stream()
            .filter(quotedLogins::containsKey)
            .map(
                user ->
                    "line %d: %s is named only inside a quoted cell of several lines, and would be revoked. Close the quote, or take the name out"
                        .formatted(quotedLogins.get(user), user))
            .toList());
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
    Sheet.requireNone(file, mistakes);
  }

  private static void add(Person person, Map<UserId, Person> people) throws AuthorityRefusal {
    Person earlier = people.putIfAbsent(person.user, person);
    if (earlier != null && !Names.samePerson(earlier.displayName, person.displayName)) {
      throw new AuthorityRefusal(
          person.user + " is already the user name of " + earlier.displayName);
    }
    if (earlier != null
        && !StaffNumbers.same(earlier.number.orElse(""), person.number.orElse(""))) {
      throw new AuthorityRefusal(
          "%s has another staff number on line %d".formatted(person.user, earlier.line));
    }
  }

  static UserId userFor(String written) throws AuthorityRefusal {
    String login = Logins.folded(written);
    return GUEST.matcher(login).matches() ? Logins.userFor(login) : Sheet.login(written);
  }

  private static Person person(Sheet.Row row, StaffColumns columns) throws AuthorityRefusal {
    String written = StaffColumns.cell(row.cells(), columns.user());
    String login = Logins.folded(written);
    UserId user = userFor(written);
    String title = StaffColumns.cell(row.cells(), columns.title());
    Vetting.checkDisplayName(user, title);
    String name = columns.nameIn(row.cells());
    String department = StaffColumns.cell(row.cells(), columns.department());
    Vetting.checkDisplayName(user, name);
    Vetting.checkDisplayName(user, department);
    Sheet.refuseDitto(department);
    return new Person(
        row.line(),
        user,
        login,
        name.isEmpty() ? user.name() : name,
        Optional.of(title).filter(_ -> columns.title() >= 0),
        Optional.of(department).filter(_ -> columns.department() >= 0),
        Optional.of(StaffColumns.cell(row.cells(), columns.number()))
            .filter(_ -> columns.number() >= 0));
  }
}
