package org.chainmail.device.chain;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.WantedRoster.Conflict;
import org.chainmail.device.chain.WardHistory.Act;
import org.chainmail.device.chain.WardHistory.Ending;
import org.chainmail.device.chain.WardHistory.Moment;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Reads the changes of members in all of a ward's parts as one history. The last decision about
 * each person holds, unless it was made in ignorance of a lost one that gave them less. Whoever
 * lost a power in an earlier part must not find it again in a later one, nor pass it on.
 */
final class SeatReplay {
  /**
   * The last decision about someone.
   *
   * @param peak the most that a successor may have given them, for lack of it
   * @param part the last part that has stated it
   * @param owed whether the newest part has yet to be brought into line with it
   * @param act empty if there is none on the strength of which a right could be given
   */
  record Decision(Right right, Moment at, Right peak, int part, boolean owed, Optional<Act> act) {
    /** Whether it takes away a right, and a later part has yet to show that it knows. */
    boolean forbids(Right given, int laterPart) {
      return owed && laterPart > part && peak.exceeds(right) && given.exceeds(right);
    }

    private Decision owedAgain() {
      return new Decision(right, at, peak, part, true, act);
    }

    private Decision withoutAct() {
      return new Decision(right, at, peak, part, owed, Optional.empty());
    }
  }

  final Map<UserId, Decision> decisions = new TreeMap<>();

  /** The most that each may have who was given more by someone without the right. */
  final Map<UserId, Right> ceilings = new TreeMap<>();

  /** Those who were given more than a lost decision had left them, with what it had. */
  final Map<UserId, Right> overruled = new TreeMap<>();

  /** An admin's last entry about each, catch-ups aside. */
  final Map<UserId, Act> lastChoices = new HashMap<>();

  /**
   * The last change to each that {@link FormerRulers} voids, unless a later part has named them.
   */
  final Map<UserId, Conflict.Undated> undated = new TreeMap<>();

  /** Whether one without the right has put others out, and no rightful admin has acted since. */
  boolean seized;

  private final WardHistory history;
  private final Map<UserId, Moment> witnessedDemotions = new HashMap<>();
  private final Set<Hash> revokedEarlier = new HashSet<>();
  private Optional<UserId> doubtedRole = Optional.empty();

  SeatReplay(WardHistory history) {
    this.history = history;
    for (int part = 0; part < history.parts().size(); part++) {
      history.actsIn(part).forEach(this::follow);
      Optional<Ending> ending = history.parts().get(part).ending();
      if (ending.isPresent()) {
        end(part, ending.get());
      }
    }
  }

  /** The most that the user may be. */
  Right limit(UserId user) {
    return owedTo(user)
        .map(Decision::right)
        .orElse(Right.ADMIN)
        .atMost(ceilings.getOrDefault(user, Right.ADMIN));
  }

  Optional<Decision> owedTo(UserId user) {
    return Optional.ofNullable(decisions.get(user)).filter(Decision::owed);
  }

  private void follow(Act act) {
    RosterStep step = act.step();
    if (!(step.control() instanceof Control.Members change)) {
      return;
    }
    doubtedRole = doubtedRole.filter(role -> !step.names(role));
    Map<UserId, Right> rights = new TreeMap<>();
    change.removed().forEach(user -> rights.put(user, Right.OUT));
    change.added().forEach(seat -> rights.put(seat.user(), Right.of(seat)));
    if (step.needsAdmin()
        && history
            .parts()
            .get(act.part())
            .ending()
            .filter(it -> it.formerRulers().voids(step.index(), step.sender()))
            .isPresent()) {
      rights.forEach(
          (user, right) -> undated.put(user, new Conflict.Undated(user, right, step.sender())));
      return;
    }
    undated.keySet().removeAll(rights.keySet());
    Right author = revokedEarlier.contains(step.device()) ? Right.OUT : limit(step.sender());
    if (!step.needsAdmin()) {
      rights.forEach((user, right) -> followWarranted(act, user, right));
    } else if (change.settlesAReturn()) {
      rights.keySet().removeAll(decisions.keySet());
      rights.forEach((user, right) -> put(act, user, right, right));
    } else if (author != Right.ADMIN) {
      rights.forEach((user, right) -> followUsurper(act, author, user, right));
    } else if (history.parts().get(act.part()).view().roster().cutoffs().upholds(step)) {
      seized = false;
      rights.forEach((user, right) -> followAdmin(act, user, right));
    } else {
      rights.forEach((user, right) -> followIfLess(act, user, right));
    }
  }

  /** Leaving needs no admin either. */
  private void followWarranted(Act act, UserId user, Right right) {
    switch (act.step().warrant().orElse(null)) {
      // A vacancy that was made on purpose lets its maker choose the heir.
      case Warrant.Vacancy _ when seized || limit(user) == Right.OUT ->
          ceilings.merge(user, Right.MEMBER, Right::atMost);
      case Warrant.Vacancy _ -> impose(act, user, right);
      case Confirmation _ -> {} // It decides no seat, so it must not outrank a lost demotion.
      // The seat is the authority's gift, and would be given again after every removal.
      case Rota rota when right != Right.OUT -> {
        if (limit(rota.role()) != Right.OUT && doubtedRole.isEmpty()) {
          impose(act, user, right);
        }
      }
      case Warrant.Departures gone when wasSettledEarlier(gone, user) ->
          decisions.computeIfPresent(user, (_, last) -> last.owedAgain());
      case null, default -> decide(act, user, right);
    }
  }

  private boolean wasSettledEarlier(Warrant.Departures gone, UserId user) {
    return gone.departures().stream()
        .filter(departure -> departure.subject().equals(user))
        .map(Revocation::certificate)
        .allMatch(revokedEarlier::contains);
  }

  private void impose(Act act, UserId user, Right right) {
    ceilings.remove(user);
    put(act, user, right, right);
  }

  private void followUsurper(Act act, Right author, UserId user, Right right) {
    Right before = before(act.step(), user, right);
    // One who is still a member may hand over what was owed, before she steps down.
    boolean isOwed =
        author == Right.MEMBER && owedTo(user).filter(it -> !right.exceeds(it.right)).isPresent();
    if (right.exceeds(before) && !isOwed) {
      ceilings.merge(user, before, Right::atMost);
    }
    seized |= before.atMost(limit(user)).exceeds(right);
    followIfLess(act, user, right);
  }

  /** Taking a right away always counts, since it gives nobody a key. */
  private void followIfLess(Act act, UserId user, Right right) {
    if (before(act.step(), user, right).exceeds(right)) {
      decide(act, user, right);
    }
  }

  private void followAdmin(Act act, UserId user, Right right) {
    RosterStep step = act.step();
    boolean isCatchUp = step.control().catchUp().isPresent();
    boolean raises = right.exceeds(before(step, user, right));
    if (!isCatchUp) {
      lastChoices.put(user, act);
    }
    if (decide(act, user, right)) {
      overruled.computeIfPresent(user, (_, held) -> right.exceeds(held) ? null : held);
      // Any seat confirms an admission, but keeping an admin as she is does not confirm her rights.
      if (isCatchUp || raises || ceilings.get(user) == Right.OUT) {
        ceilings.remove(user);
      }
    }
    // A device that had no doubt of the role seats its rota unasked.
    if (doubtedRole.isPresent() && step.admitted().contains(user)) {
      ceilings.put(user, Right.OUT);
    }
  }

  /** False if an earlier entry still has the last word. */
  private boolean decide(Act act, UserId user, Right right) {
    Moment at = decidedAt(act);
    Decision last = decisions.get(user);
    if (last != null && at.isBefore(last.at)) {
      decisions.put(user, right == last.right ? last : last.owedAgain());
      return false;
    }
    if (last != null && last.forbids(right, at.part())) {
      if (act.step().needsAdmin()) {
        overruled.put(user, last.right);
      }
      return false;
    }
    Right peak = owedTo(user).map(Decision::peak).orElse(right);
    put(act, user, right, peak.atLeast(right).atLeast(before(act.step(), user, right)));
    applyWitnessedDemotion(user);
    return true;
  }

  private void put(Act act, UserId user, Right right, Right peak) {
    boolean lost = history.parts().get(act.part()).lost(act.step().index());
    decisions.put(
        user, new Decision(right, decidedAt(act), peak, act.part(), lost, Optional.of(act)));
  }

  private Moment decidedAt(Act act) {
    return history.decidedAt(act.part(), act.step().index(), act.step().follows());
  }

  /**
   * A plain seat for a member is taken for a demotion, since releases to 0.3.0 did not record
   * which.
   */
  private static Right before(RosterStep step, UserId user, Right after) {
    if (step.admitted().contains(user)) {
      return Right.OUT;
    }
    return step.promoted().contains(user) || (after == Right.OUT && !step.deposed().contains(user))
        ? Right.MEMBER
        : Right.ADMIN;
  }

  private void end(int part, Ending ending) {
    View old = ending.seam().old();
    for (Warrant.LostRemoval lost : ending.witnessed().removalsAfter(ending.seam().lastHeld())) {
      Moment at = history.decidedAt(part, lost.head().index() + 1, Optional.of(lost.follows()));
      UserId sender = lost.removal().sender().subject();
      for (UserId user : lost.removed()) {
        if (sender.equals(user) || counts(lost.head().index() + 1, sender, ending)) {
          putOut(user, at, part);
        } else {
          undated.put(user, new Conflict.Undated(user, Right.OUT, sender));
        }
      }
    }
    ending.putOutElsewhere().forEach(user -> putOut(user, new Moment(part, Long.MAX_VALUE), part));
    for (WitnessedLosses.Demotion lost :
        ending.witnessed().demotionsAfter(ending.seam().lastHeld())) {
      if (lost.sender().filter(sender -> !counts(lost.index(), sender, ending)).isPresent()) {
        continue;
      }
      witnessedDemotions.merge(
          lost.user(),
          history.decidedAt(part, lost.index(), lost.catchUp()),
          (one, other) -> one.isBefore(other) ? other : one);
      applyWitnessedDemotion(lost.user());
    }
    // Entries that the device lacks may have taken back what an earlier part gave.
    decisions.replaceAll(
        (user, last) ->
            (last.part < part
                    ? !ending.seam().isKnown()
                    : old.access().isMember(user)
                        && last.right.exceeds(Right.confirmedIn(old, user)))
                ? last.withoutAct()
                : last);
    ending.doubts().unconfirmed().forEach(user -> ceilings.put(user, Right.OUT));
    old.access().members().keySet().stream()
        .filter(ending.doubts()::isUnconfirmedAdmin)
        .forEach(user -> ceilings.merge(user, Right.MEMBER, Right::atMost));
    revokedEarlier.addAll(old.access().revoked());
    doubtedRole = ending.doubtedRole();
    seized = false;
  }

  /** Only the witness shows the entry, so no chain shows that its sender had the right. */
  private boolean counts(long index, UserId sender, Ending ending) {
    FormerRulers former = ending.formerRulers();
    return index < former.size()
        || history.parts().getLast().view().access().isAdmin(sender)
        || (ending.seam().old().access().isAdmin(sender) && !former.voids(index, sender));
  }

  private void putOut(UserId user, Moment at, int part) {
    Decision removal = new Decision(Right.OUT, at, Right.ADMIN, part, true, Optional.empty());
    decisions.merge(user, removal, (last, _) -> at.isBefore(last.at) ? last : removal);
  }

  /** It admits nobody, since the witness does not show who added them again. */
  private void applyWitnessedDemotion(UserId user) {
    Moment at = witnessedDemotions.get(user);
    Decision last = decisions.get(user);
    if (at != null
        && (last == null || (last.at.isBefore(at) && !(last.owed && last.right == Right.OUT)))) {
      decisions.put(
          user,
          new Decision(
              Right.MEMBER, at, Right.ADMIN, at.part(), true, owedTo(user).flatMap(Decision::act)));
    }
  }
}
