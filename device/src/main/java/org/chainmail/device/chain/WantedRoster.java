package org.chainmail.device.chain;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.SeatReplay.Decision;
import org.chainmail.device.chain.WardHistory.Act;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * How the newest part of a restored ward differs from what its whole history calls for. It follows
 * from that history alone, so the order in which lost entries came back does not matter.
 */
public final class WantedRoster {
  /** The authority's word, as far as it bears on giving a right again. */
  public interface Staff {
    /** False while the device cannot tell who is revoked. */
    boolean isKnown();

    boolean isRevoked(Hash device);

    /** Whether the user has left the hospital, and this roster had yet to act on that. */
    boolean hasLeftSince(UserId user, Access roster);
  }

  /** What someone should be. Without a mark, the entry that makes them so is a new decision. */
  public record Change(UserId user, Right right, Optional<Control.CatchUp> mark) {}

  /** The title that the ward should have. */
  public record Title(String text, Optional<Control.CatchUp> mark) {}

  /** A seat that only an admin can settle. */
  public sealed interface Conflict {
    UserId user();

    /**
     * They were given more than {@code holds}, in ignorance of a lost entry that had taken it away.
     */
    record Overruled(UserId user, Right holds) implements Conflict {}

    /** A lost entry gave them more than {@code holds}, and no admin now vouches for it. */
    record Unbacked(UserId user, Right holds, UserId giver) implements Conflict {}

    /** A colleague's device doubts their admission to an earlier part, and sends nothing. */
    record Doubted(UserId user) implements Conflict {}

    /** An entry that {@link FormerRulers} voids would give them another right than they have. */
    record Undated(UserId user, Right right, UserId author) implements Conflict {}
  }

  private final WardHistory history;
  private final SeatReplay seats;
  private final View newest;

  private WantedRoster(WardHistory history) {
    this.history = history;
    seats = new SeatReplay(history);
    newest = history.parts().getLast().view();
  }

  /** Calls for nothing unless the part is a restore's successor. */
  public static WantedRoster in(View part, DeviceStore store) {
    return new WantedRoster(WardHistory.upTo(part, store));
  }

  /** The most that the user may be. */
  public Right limit(UserId user) {
    return seats.limit(user);
  }

  /**
   * The members who should be out. The unconfirmed get no key anyway, and the keeper stays until
   * replaced.
   */
  public Set<UserId> intruders() {
    return cuts().stream()
        .filter(cut -> cut.right == Right.OUT)
        .map(Change::user)
        .collect(Collectors.toSet());
  }

  /** For the intruders, and for the admins who should be plain members. */
  public List<Change> cuts() {
    if (seats.decisions.isEmpty() && seats.ceilings.isEmpty()) {
      return List.of();
    }
    return Sets.union(seats.decisions.keySet(), seats.ceilings.keySet()).stream()
        .filter(user -> Right.in(newest.access(), user).exceeds(limit(user)))
        .filter(
            user ->
                limit(user) != Right.OUT
                    || !(newest.access().charter().isKeeper(user)
                        || newest.roster().cutoffs().isUnconfirmed(user)))
        .map(
            user ->
                new Change(
                    user, limit(user), seats.owedTo(user).flatMap(owed -> markOfCut(user, owed))))
        .toList();
  }

  /** Where more is owed than the ceiling allows, the cut must not stand in the way of that. */
  private Optional<Control.CatchUp> markOfCut(UserId user, Decision owed) {
    return history
        .markFor(owed.at())
        .map(mark -> owed.right() == limit(user) ? mark : new Control.CatchUp(mark.part(), 0));
  }

  /** The rights that this admin should give again. */
  public List<Change> grants(UserId admin, Staff staff) {
    return lacking(isRightfulAdmin(admin), staff)
        .filter(
            owed -> isPresentAdmin(admin) && isBacked(owed.getValue().act().orElseThrow(), staff))
        .map(
            owed ->
                new Change(
                    owed.getKey(), owed.getValue().right(), history.markFor(owed.getValue().at())))
        .toList();
  }

  /**
   * With {@code confirming}, also those who have the right only from someone who could not give it.
   */
  private Stream<Map.Entry<UserId, Decision>> lacking(boolean confirming, Staff staff) {
    return seats.decisions.entrySet().stream()
        .filter(
            each -> {
              UserId user = each.getKey();
              Decision last = each.getValue();
              Right has =
                  confirming
                      ? Right.confirmedIn(newest, user).atMost(limit(user))
                      : Right.in(newest.access(), user);
              // An addition settles every departure before it, so a repeat would keep a leaver for
              // good.
              return last.owed()
                  && last.right().exceeds(has)
                  && last.act()
                      .filter(
                          act ->
                              act.step().needsAdmin()
                                  && !staff.hasLeftSince(user, viewOf(act).access()))
                      .isPresent();
            });
  }

  /**
   * A relay can lengthen an old chain for ever, with the help of any admin that it once had. So the
   * author must still be one, have lost that only by going, or have been unseated further along
   * that chain by one who is backed.
   */
  private boolean isBacked(Act act, Staff staff) {
    RosterStep step = act.step();
    Act later = seats.lastChoices.get(step.sender());
    return staff.isKnown()
        && (!staff.isRevoked(step.device())
            || viewOf(act).roster().cameInTime(step, viewOf(act).chain()))
        && (isPresentAdmin(step.sender())
            || (!seats.ceilings.containsKey(step.sender())
                && new GoneAuthor(history, act)
                    .wasAdminUntilAfterIt(staff.isRevoked(step.device())))
            || (later != null
                && later.part() == act.part()
                && later.step().index() > step.index()
                && isBacked(later, staff)));
  }

  private boolean isPresentAdmin(UserId user) {
    return Right.confirmedIn(newest, user) == Right.ADMIN && limit(user) != Right.OUT;
  }

  private boolean isRightfulAdmin(UserId user) {
    return isPresentAdmin(user) && limit(user) == Right.ADMIN;
  }

  /** The title that this admin should give again, if the device can read it. */
  public Optional<Title> title(UserId admin, Staff staff) {
    return LostTitle.in(history)
        .filter(lost -> isPresentAdmin(admin) && isBacked(lost.act(), staff))
        .flatMap(lost -> lost.text().map(text -> new Title(text, history.markFor(lost.at()))));
  }

  public List<Conflict> conflicts(Staff staff) {
    List<Conflict> conflicts = new ArrayList<>();
    seats.overruled.forEach((user, holds) -> conflicts.add(new Conflict.Overruled(user, holds)));
    lacking(false, staff)
        .forEach(
            owed ->
                owed.getValue()
                    .act()
                    .filter(act -> !isBacked(act, staff))
                    .ifPresent(
                        act ->
                            conflicts.add(
                                new Conflict.Unbacked(
                                    owed.getKey(),
                                    Right.in(newest.access(), owed.getKey()),
                                    act.step().sender()))));
    seats.undated.values().stream()
        .filter(it -> it.right() != Right.in(newest.access(), it.user()))
        .forEach(conflicts::add);
    for (int part = 0; part < history.parts().size() - 1; part++) {
      doubtedIn(part).map(Conflict.Doubted::new).forEach(conflicts::add);
    }
    return conflicts;
  }

  private Stream<UserId> doubtedIn(int part) {
    return history.parts().get(part).view().roster().cutoffs().unconfirmed().stream()
        .sorted()
        .filter(user -> newest.access().isFoundingMember(user) && limit(user) != Right.OUT)
        .filter(
            user ->
                !seats.lastChoices.containsKey(user) || seats.lastChoices.get(user).part() <= part);
  }

  /**
   * Whether the seat, if it were given now, would look as if given in ignorance of a lost change.
   */
  public boolean wouldConflict(Control.Seat seat) {
    return seats
        .owedTo(seat.user())
        .filter(lost -> lost.forbids(Right.of(seat), history.parts().size() - 1))
        .isPresent();
  }

  /** Whether one without the right has put others out, and no rightful admin has acted since. */
  public boolean isSeized() {
    return seats.seized;
  }

  /** Whether only a new successor can give the ward a rightful admin again. */
  public boolean isBeyondRepair() {
    List<Right> admins =
        newest.access().members().keySet().stream()
            .filter(newest.access()::isAdmin)
            .map(this::limit)
            .toList();
    return !admins.contains(Right.ADMIN) && (seats.seized || admins.contains(Right.OUT));
  }

  private View viewOf(Act act) {
    return history.parts().get(act.part()).view();
  }
}
