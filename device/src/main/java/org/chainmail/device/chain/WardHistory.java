package org.chainmail.device.chain;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;

/** All that a device knows of how a ward's roster came to be, part by part, the oldest first. */
record WardHistory(List<Part> parts) {
  private static final int SCAN_ENTRIES = 16;

  /** The newest has no ending. */
  record Part(View view, Optional<Ending> ending) {
    /** Whether the next part was founded without this entry. */
    boolean lost(long index) {
      return ending.filter(it -> index > it.seam.lastAgreed()).isPresent();
    }
  }

  /**
   * What is known of a restored part, beyond its own entries.
   *
   * @param isChosen whether the ward goes on in the next part, which anyone can claim
   * @param doubts this device's of the part's seats, less those that the successor has answered
   * @param doubtedRole a role among those, if the successor was founded with it
   * @param putOutElsewhere by successors that the next part has displaced
   */
  record Ending(
      Seam seam,
      boolean isChosen,
      WitnessedLosses witnessed,
      FormerRulers formerRulers,
      Cutoffs doubts,
      Optional<UserId> doubtedRole,
      List<UserId> putOutElsewhere) {}

  /** A position in the ward's whole history. A part that has yet to be fetched counts as -1. */
  record Moment(int part, long index) {
    boolean isBefore(Moment other) {
      return part != other.part ? part < other.part : index < other.index;
    }
  }

  /** A step, and the part that holds it. */
  record Act(int part, RosterStep step) {}

  static WardHistory upTo(View newest, DeviceStore store) {
    List<Part> parts = new ArrayList<>();
    parts.add(new Part(newest, Optional.empty()));
    for (Seam seam : Seam.allBefore(newest, store)) {
      FormerRulers former = FormerRulers.of(seam.old(), Lists.transform(parts, Part::view), store);
      parts.addFirst(new Part(seam.old(), Optional.of(endingAt(seam, former))));
    }
    return new WardHistory(parts);
  }

  /** Those that can bear on a successor. The first part's founder has carried over the others. */
  List<Act> actsIn(int part) {
    Part in = parts.get(part);
    return parts.size() == 1
        ? List.of()
        : in.view.roster().steps().stream()
            .filter(step -> part > 0 || in.lost(step.index()))
            .map(step -> new Act(part, step))
            .toList();
  }

  /** When the change in an entry was decided: there, unless it says that it only catches up. */
  Moment decidedAt(int part, long index, Optional<Control.CatchUp> mark) {
    Moment own = new Moment(part, index);
    return mark.map(
            it ->
                new Moment(
                    Iterables.indexOf(parts, each -> each.view.id().equals(it.part())), it.index()))
        .filter(cited -> cited.isBefore(own))
        .orElse(own);
  }

  /** It cites all that the device holds of that part, so that one entry can serve many changes. */
  Optional<Control.CatchUp> markFor(Moment decided) {
    return decided.part < 0 || decided.index == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(parts.get(decided.part).view)
            .map(
                part ->
                    new Control.CatchUp(part.id(), Math.max(decided.index, part.head().index())));
  }

  private static Ending endingAt(Seam seam, FormerRulers former) {
    View old = seam.old();
    DeviceStore store = seam.store();
    // Nobody is put out on a colleague's doubt alone.
    Cutoffs own = old.roster().cutoffsWithoutLaterDoubts();
    Cutoffs doubts =
        old.roster().steps().stream().noneMatch(own::isLate)
            ? own
            : Cutoffs.doubting(
                old.roster().steps(), step -> own.isLate(step) && !isVouchedFor(step, seam));
    KnownSuccessor known = KnownSuccessor.of(old.id(), store);
    ConversationId next = seam.successor().id();
    return new Ending(
        seam,
        known.successor().equals(Optional.of(next)),
        WitnessedLosses.of(old.id(), store),
        former,
        doubts,
        doubts.unconfirmed().stream()
            .filter(UserId::isRole)
            .filter(role -> founding(seam).anyMatch(it -> Seats.usersAddedBy(it).contains(role)))
            .findAny(),
        known.displaced().stream()
            .filter(_ -> !known.displaced().contains(next))
            .map(store::view)
            .filter(Objects::nonNull)
            .flatMap(WardHistory::putOutIn)
            .toList());
  }

  private static Stream<UserId> putOutIn(View rival) {
    return SuccessorSeats.changedAfter(0, rival).stream()
        .filter(user -> Right.confirmedIn(rival, user) == Right.OUT);
  }

  /**
   * A device records the revocations of admins' devices before it writes anything else. So an entry
   * ahead of that record shows that the step reached its author in time.
   */
  private static boolean isVouchedFor(RosterStep late, Seam seam) {
    RosterLog next = seam.successor().roster();
    boolean isUnrecorded =
        founding(seam)
            .filter(found -> found.members().contains(new Control.Seat(late.sender(), true)))
            .anyMatch(
                found ->
                    !Lists.transform(found.revoked(), Revocation::certificate)
                        .contains(late.device()));
    // Nobody need record it once its user has left.
    long last =
        Stream.concat(
                next.claimsOn(late.device()).stream(),
                next.steps().stream().filter(step -> step.names(late.sender())))
            .mapToLong(RosterStep::index)
            .reduce(SCAN_ENTRIES, Math::min);
    return isUnrecorded
        && seam.store().entries(seam.successor().id(), 0, last - 1).stream()
            .filter(it -> it.index() == 0 || it.entry().header().kind() == Kind.MESSAGE)
            .filter(it -> !next.cutoffs().disowns(it.entry(), it.index()))
            .map(it -> it.entry().sender().subject())
            .filter(seam.old().access()::isMember)
            .anyMatch(seam.old().roster().cutoffs()::mayVouch);
  }

  /** Empty for a joiner, which doubts nothing from before it joined. */
  private static Stream<Control.Found> founding(Seam seam) {
    return seam.store().entries(seam.successor().id(), 0, 0).stream()
        .map(first -> (Control.Found) Control.of(first.entry()));
  }
}
