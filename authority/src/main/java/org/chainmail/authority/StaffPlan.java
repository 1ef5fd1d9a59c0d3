package org.chainmail.authority;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;

/**
 * What must change for the directory to match a whole staff list.
 *
 * @param staffBefore how many people the directory holds, leavers and services apart
 * @param uninvited those who would be invited again, if they could be told from a namesake
 * @param unnumbered the others who would be given their first staff number, if they could
 */
public record StaffPlan(
    List<Step> steps, long staffBefore, List<UserId> uninvited, List<UserId> unnumbered) {
  /** More than this share leaving at once is more likely a list that was cut short. */
  private static final double USUAL_DEPARTURES = 0.05;

  public enum Change {
    JOINS,
    RETURNS,
    RENAMED,
    MOVES,
    /** The login is bound to a staff number for the first time. */
    NUMBERED,
    RENUMBERED,
    /** They have neither a device nor an invitation that still works. */
    INVITED_AGAIN,
    LEAVES
  }

  /** {@code before} is empty for a joiner. */
  public record Step(Set<Change> changes, PersonRecord before, Order order) {}

  /**
   * Compares the two.
   *
   * @param kept those who stay although the list lacks them, beside services and the keeper
   * @param possibleNamesakes those who are not to be invited again
   * @param givesFirstNumbers whether a known login that has no staff number takes the list's
   * @param invitations how long they last. Empty if nobody is to be invited
   */
  public static StaffPlan of(
      List<PersonRecord> directory,
      StaffList list,
      Set<UserId> kept,
      Set<UserId> possibleNamesakes,
      boolean givesFirstNumbers,
      Optional<Duration> invitations)
      throws IOException {
    Map<String, PersonRecord> unlisted = new LinkedHashMap<>();
    directory.forEach(person -> unlisted.put(person.getUser(), person));
    for (UserId user : kept) {
      if (!unlisted.containsKey(user.name())) {
        throw new IOException(
            "Nothing was changed. --keep names %s, and nobody has that login.".formatted(user));
      }
    }
    List<Step> steps = new ArrayList<>();
    List<UserId> uninvited = new ArrayList<>();
    List<UserId> unnumbered = new ArrayList<>();
    for (StaffList.Person person : list.people()) {
      PersonRecord before =
          Objects.requireNonNullElse(
              unlisted.remove(person.user().name()), PersonRecord.getDefaultInstance());
      Set<Change> changes = changes(before, person, invitations.isPresent());
      Order.Builder order = person.toOrder();
      boolean mayBeNamesake = possibleNamesakes.contains(person.user());
      if (mayBeNamesake || (!givesFirstNumbers && changes.contains(Change.NUMBERED))) {
        if (mayBeNamesake && changes.remove(Change.INVITED_AGAIN)) {
          uninvited.add(person.user());
        } else if (changes.contains(Change.NUMBERED)) {
          unnumbered.add(person.user());
        }
        // The next list would take this number as proof of who it is.
        changes.remove(Change.NUMBERED);
        order.clearStaffNumber();
      }
      if (!Collections.disjoint(
          changes, Set.of(Change.JOINS, Change.RETURNS, Change.INVITED_AGAIN))) {
        invitations.map(Duration::toMillis).ifPresent(order::setInvitationMs);
      }
      if (!changes.isEmpty()) {
        steps.add(new Step(changes, before, order.build()));
      }
    }
    for (PersonRecord person : unlisted.values()) {
      if (canLeave(person) && !kept.contains(new UserId(person.getUser()))) {
        Order order = Order.newBuilder().setUser(person.getUser()).setLeaves(true).build();
        steps.add(new Step(Set.of(Change.LEAVES), person, order));
      }
    }
    list.requireAbsent(
        steps.stream().map(Step::order).filter(Order::getLeaves).map(Order::getUser).toList());
    return new StaffPlan(
        steps, directory.stream().filter(StaffPlan::canLeave).count(), uninvited, unnumbered);
  }

  private static boolean canLeave(PersonRecord person) {
    return (!person.getLeft() || person.getMayHaveReturned())
        && !person.getService()
        && !person.getKeeper();
  }

  private static Set<Change> changes(PersonRecord before, StaffList.Person now, boolean invites) {
    if (before.getUser().isEmpty()) {
      return Set.of(Change.JOINS);
    }
    Set<Change> changes = EnumSet.noneOf(Change.class);
    String name = now.displayName().equals(before.getUser()) ? before.getName() : now.displayName();
    if (!name.equals(before.getName())) {
      changes.add(Change.RENAMED);
    }
    if (now.department().filter(it -> !it.equals(before.getDepartment())).isPresent()) {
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
    } else if (invites && usableDevices(before) == 0 && !invited) {
      changes.add(Change.INVITED_AGAIN);
    }
    return changes;
  }

  /** A line for each leaver whose staff number the list still has, under another login. */
  public List<String> changedLogins(StaffList list) {
    ListedNumbers numbers = new ListedNumbers(list.people());
    List<String> lines = new ArrayList<>();
    for (Step step : steps) {
      Optional<StaffList.Person> now = numbers.holderOf(step.before.getStaffNumber());
      if (step.order.getLeaves() && now.isPresent()) {
        lines.add(
            "line %d: %s has the staff number of %3$s, who would be revoked for good, and a new login starts in no ward or rota. Add --keep %3$s until it has been given those, and then --new-logins"
                .formatted(now.get().line(), now.get().user(), step.before.getUser()));
      }
    }
    return lines;
  }

  public void requireSameLogins(StaffList list) throws IOException {
    Sheet.requireNone(list.file(), changedLogins(list));
  }

  /** A retired spare key is listed, but signs nobody in. */
  public static long usableDevices(PersonRecord person) {
    return person.getDevicesList().stream().filter(it -> !it.getExposed()).count();
  }

  public long count(Change change) {
    return steps.stream().filter(step -> step.changes.contains(change)).count();
  }

  public boolean isMassDeparture() {
    return count(Change.LEAVES) > Math.max(1, USUAL_DEPARTURES * staffBefore);
  }
}
