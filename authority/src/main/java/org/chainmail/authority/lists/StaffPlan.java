package org.chainmail.authority.lists;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.authority.staff.MassLeaving;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Ruling;

/**
 * What must change for the directory to match a whole staff list.
 *
 * @param staffBefore how many people the directory holds, leavers and services apart
 * @param uninvited those who would be invited again, if they could be told from a namesake
 * @param unnumbered the others who would be given their first staff number, if they could
 * @param held a line for each record that is in doubt, and so is left as it is
 */
public record StaffPlan(
    List<Step> steps,
    long staffBefore,
    List<UserId> uninvited,
    List<UserId> unnumbered,
    List<String> held) {

  public enum Change {
    JOINS,
    RETURNS,
    RENAMED,
    NEW_LOGIN,
    /** To another department or job. */
    MOVES,
    /** The login is bound to a staff number for the first time. */
    NUMBERED,
    RENUMBERED,
    /** They have neither a device nor an invitation that still works. */
    INVITED_AGAIN,
    LEAVES
  }

  /** {@code before} is empty for a joiner, and {@code row} for a leaver. */
  public record Step(
      Set<Change> changes, PersonRecord before, Order order, Optional<StaffList.Person> row) {}

  /**
   * What the operator says beside the list.
   *
   * @param kept those who stay although the list lacks them, beside services and the keeper
   * @param possibleNamesakes those who are not to be invited again
   * @param confirmations the flags that every order gets
   * @param newLogins whether a known staff number under a new login makes a leaver and a joiner
   * @param invitations how long they last. Empty if nobody is to be invited
   */
  public record Terms(
      Set<UserId> kept,
      Set<UserId> possibleNamesakes,
      Order confirmations,
      boolean samePerson,
      boolean newLogins,
      boolean needsNumbers,
      Optional<Duration> invitations,
      Level level) {}

  public static StaffPlan of(List<PersonRecord> directory, StaffList list, Terms terms)
      throws IOException {
    return new StaffPlanner(directory, list, terms).plan();
  }

  public List<Order> orders() {
    return steps.stream().map(Step::order).toList();
  }

  /** Holds the steps that the authority objects to. There is a ruling for each. */
  public StaffPlan after(List<Ruling> rulings) {
    List<Step> approved = new ArrayList<>();
    List<String> allHeld = new ArrayList<>(held);
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      String objection = rulings.get(i).getObjection();
      if (objection.isEmpty()) {
        approved.add(step);
      } else {
        allHeld.add(
            step.row.map(it -> "line " + it.line()).orElse(step.order.getUser())
                + ": "
                + objection);
      }
    }
    return new StaffPlan(approved, staffBefore, uninvited, unnumbered, allHeld);
  }

  /** A retired spare key is listed, but signs nobody in. */
  public static long usableDevices(PersonRecord person) {
    return person.getDevicesList().stream().filter(it -> !it.getExposed()).count();
  }

  public long count(Change change) {
    return steps.stream().filter(step -> step.changes.contains(change)).count();
  }

  public boolean isMassDeparture() {
    return MassLeaving.is(count(Change.LEAVES), staffBefore, 1);
  }
}
