package org.chainmail.authority.lists;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.authority.lists.StaffPlan.Change;
import org.chainmail.authority.lists.StaffPlan.Step;
import org.chainmail.authority.staff.KnownPeople;
import org.chainmail.authority.staff.Logins;
import org.chainmail.authority.staff.MassLeaving;
import org.chainmail.authority.staff.Recognition;
import org.chainmail.authority.staff.StaffNumbers;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;

/** Compares a staff list with the directory, once. A doubt holds up only those whom it is about. */
final class StaffPlanner {
  private static final int FEW_RENAMED = 5;

  private final List<PersonRecord> directory;
  private final StaffList list;
  private final StaffPlan.Terms terms;
  private final KnownPeople known;
  private final ListedNumbers numbers;

  /** The users whom a row names, or who are to be kept. */
  private final Set<String> staying = new HashSet<>();

  private final List<StaffList.Doubt> doubts;
  private final List<String> heldLeavers = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<UserId> uninvited = new ArrayList<>();
  private final List<UserId> unnumbered = new ArrayList<>();

  StaffPlanner(List<PersonRecord> directory, StaffList list, StaffPlan.Terms terms) {
    this.directory = directory;
    this.list = list;
    this.terms = terms;
    known = new KnownPeople(directory);
    numbers = new ListedNumbers(list.people());
    doubts = new ArrayList<>(list.doubts());
  }

  StaffPlan plan() throws IOException {
    for (UserId user : terms.kept()) {
      if (!keep(user.name())) {
        throw new IOException(
            "Nothing was changed. --keep names %s, and nobody has that login.".formatted(user));
      }
    }
    if (terms.needsNumbers()) {
      doubts.addAll(list.withoutNumbers());
    }
    Set<String> inDoubt = doubts.stream().map(StaffList.Doubt::login).collect(Collectors.toSet());
    inDoubt.forEach(this::keep);
    list.people().forEach(row -> keep(row.login()));
    list.people().stream().filter(row -> !inDoubt.contains(row.login())).forEach(this::take);
    long staff = directory.stream().filter(StaffPlanner::canLeave).count();
    holdIfNamesHaveSlipped(staff);
    findLeavers();
    list.requireAbsent(
        steps.stream().map(Step::order).filter(Order::getLeaves).map(Order::getUser).toList());
    doubts.sort(Comparator.comparingLong(StaffList.Doubt::line));
    List<String> held =
        Stream.concat(doubts.stream().map(StaffList.Doubt::describe), heldLeavers.stream())
            .toList();
    return new StaffPlan(steps, staff, uninvited, unnumbered, held);
  }

  private boolean keep(String login) {
    known.called(login).ifPresent(it -> staying.add(it.getUser()));
    return known.called(login).isPresent();
  }

  private void take(StaffList.Person row) {
    Recognition found =
        Recognition.of(
            row.login(),
            row.displayName(),
            row.number().filter(_ -> numbers.flawOf(row).isEmpty()),
            known,
            it -> terms.newLogins() || staying.contains(it.getUser()));
    PersonRecord before = found.person().orElse(PersonRecord.getDefaultInstance());
    staying.add(before.getUser());
    Set<Change> changes = changes(before, row);
    Order.Builder order = row.toOrder().mergeFrom(terms.confirmations());
    if (before.getProvided()) { // The identity system says who they are.
      changes.retainAll(Set.of(Change.INVITED_AGAIN));
      order.clearName().clearTitle().clearDepartment();
    }
    if (found.person().isPresent()) {
      order.setUser(before.getUser()).setRenamed(order.getRenamed() || found.proven());
      if (row.displayName().equals(row.user().name())) {
        order.clearName();
      }
    }
    if (changes.contains(Change.NEW_LOGIN)) {
      order.setLogin(row.login());
    }
    Optional<String> doubt =
        // An authority of 0.6.0 would pass the login over, and say nothing.
        order.hasLogin() && terms.level().isBelow(Level.FOUR)
            ? Optional.of("the login %s needs feature level 4".formatted(row.login()))
            : found.person().flatMap(_ -> doubtAbout(found, row, order.build()));
    if (doubt.isPresent()) {
      doubts.add(row.inDoubt(doubt.get()));
      return;
    }
    guardAgainstNamesakes(row, changes, order);
    if (!Collections.disjoint(
        changes, Set.of(Change.JOINS, Change.RETURNS, Change.INVITED_AGAIN))) {
      terms.invitations().map(Duration::toMillis).ifPresent(order::setInvitationMs);
    }
    if (!changes.isEmpty()) {
      steps.add(new Step(changes, before, order.build(), Optional.of(row)));
    }
  }

  private Optional<String> doubtAbout(Recognition found, StaffList.Person row, Order order) {
    PersonRecord before = found.person().orElseThrow();
    if (known.called(row.login()).isEmpty() && !found.proven() && !terms.samePerson()) {
      return Optional.of(
          "%s has the staff number of %s, but nothing of their name. Correct it, or add --renamed and --same-person if they are one person, or --new-logins if not"
              .formatted(row.login(), Logins.of(before)));
    }
    return Recognition.doubtAbout(before, order);
  }

  private void guardAgainstNamesakes(
      StaffList.Person row, Set<Change> changes, Order.Builder order) {
    boolean mayBeNamesake = terms.possibleNamesakes().contains(row.user());
    if (mayBeNamesake || (!terms.samePerson() && changes.contains(Change.NUMBERED))) {
      if (mayBeNamesake && changes.remove(Change.INVITED_AGAIN)) {
        uninvited.add(new UserId(order.getUser()));
      } else if (changes.contains(Change.NUMBERED)) {
        unnumbered.add(new UserId(order.getUser()));
      }
      // The next list would take this number as proof of who it is.
      changes.remove(Change.NUMBERED);
      order.clearStaffNumber();
    }
  }

  /** As when one column of a spreadsheet was sorted by itself. */
  private void holdIfNamesHaveSlipped(long staff) {
    Predicate<Step> isWhollyRenamed =
        it ->
            it.changes().contains(Change.RENAMED)
                && !it.before().getName().equals(it.before().getUser())
                && !Recognition.shareAWord(it.before().getName(), it.order().getName());
    List<Step> renamed = steps.stream().filter(isWhollyRenamed).toList();
    if (!terms.confirmations().getRenamed() && MassLeaving.is(renamed.size(), staff, FEW_RENAMED)) {
      steps.removeIf(isWhollyRenamed);
      String why =
          "%d people get wholly new names, as if a column had slipped. Add --renamed if that is right"
              .formatted(renamed.size());
      renamed.forEach(it -> doubts.add(it.row().orElseThrow().inDoubt(why)));
    }
  }

  private void findLeavers() {
    Set<String> doubtfulCells =
        doubts.stream()
            .flatMap(it -> it.cells().stream())
            .map(StaffPlanner::key)
            .filter(it -> !it.isEmpty())
            .collect(Collectors.toSet());
    for (PersonRecord person : directory) {
      if (canLeave(person) && !staying.contains(person.getUser())) {
        Optional<String> why = whyMayStay(person, doubtfulCells);
        why.ifPresent(it -> heldLeavers.add(Logins.of(person) + " is not listed, but " + it));
        if (why.isEmpty()) {
          Order order = Order.newBuilder().setUser(person.getUser()).setLeaves(true).build();
          steps.add(new Step(Set.of(Change.LEAVES), person, order, Optional.empty()));
        }
      }
    }
  }

  private static String key(String cell) {
    return StaffNumbers.key(Names.key(cell));
  }

  private Optional<String> whyMayStay(PersonRecord person, Set<String> doubtfulCells) {
    if (person.getProvided()) {
      return Optional.of("the identity system provides them. Remove them there");
    }
    String number =
        StaffNumbers.isPlaceholder(person.getStaffNumber()) ? "" : person.getStaffNumber();
    if (Stream.of(Logins.of(person), person.getName(), number)
        .anyMatch(it -> doubtfulCells.contains(key(it)))) {
      return Optional.of("a row that is held may be theirs");
    }
    return numbers
        .holderOf(number)
        .filter(_ -> !terms.newLogins())
        .map(
            it ->
                "%s has their staff number on line %d. Once that login has their wards and rotas, add --new-logins"
                    .formatted(it.login(), it.line()));
  }

  private static boolean canLeave(PersonRecord person) {
    return (!person.getLeft() || person.getMayHaveReturned())
        && !person.getService()
        && !person.getKeeper();
  }

  private Set<Change> changes(PersonRecord before, StaffList.Person now) {
    if (before.getUser().isEmpty()) {
      return EnumSet.of(Change.JOINS);
    }
    Set<Change> changes = EnumSet.noneOf(Change.class);
    String name =
        now.displayName().equals(now.user().name()) ? before.getName() : now.displayName();
    if (!name.equals(before.getName())) {
      changes.add(Change.RENAMED);
    }
    if (!now.login().equals(Logins.of(before))) {
      changes.add(Change.NEW_LOGIN);
    }
    boolean takesTitle = terms.level().isAtLeast(Level.FOUR) && !before.getService();
    if (now.department().filter(it -> !it.equals(before.getDepartment())).isPresent()
        || now.title().filter(it -> takesTitle && !it.equals(before.getTitle())).isPresent()) {
      changes.add(Change.MOVES);
    }
    if (now.number().filter(it -> !StaffNumbers.same(it, before.getStaffNumber())).isPresent()) {
      changes.add(before.getStaffNumber().isEmpty() ? Change.NUMBERED : Change.RENUMBERED);
    }
    // Another name cancels the invitations that were made in the old one.
    boolean invited =
        before.getInvitationsExpireMsCount() > 0 && Names.samePerson(name, before.getName());
    if (before.getLeft()) {
      changes.add(Change.RETURNS);
    } else if (terms.invitations().isPresent()
        && StaffPlan.usableDevices(before) == 0
        && before.getSuspendedMs() == 0
        && !invited) {
      changes.add(Change.INVITED_AGAIN);
    }
    return changes;
  }
}
