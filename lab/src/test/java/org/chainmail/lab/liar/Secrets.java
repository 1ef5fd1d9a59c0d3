package org.chainmail.lab.liar;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/**
 * Which of the keys and messages that honest devices made are promised to stay from the gang, once
 * every device knows of the revocation. It uses nothing of a device's own judgement. The only
 * exceptions are those that docs/roster.md gives.
 *
 * @param trunk the true history
 * @param shown every other history that anybody was shown
 * @param oldDevices those that were following the conversation before anything was forged
 * @param disclaimed whether the witness answered that it could date no revocation
 */
record Secrets(
    Gang gang, Branch trunk, List<Branch> shown, Set<Hash> oldDevices, boolean disclaimed) {
  Stream<Entry> in(Attempt attempt) {
    List<Entry> run = attempt.entries();
    Branch view = through(run.getFirst().header().base());
    Access roster = view.state().access();
    for (Entry entry : run) {
      if (entry.header().kind() == Kind.MEMBERS) {
        roster = roster.after(Control.of(entry), view.head() + 1);
      }
    }
    boolean excused =
        !gang.seatedIn(roster).isEmpty()
            && (isFromBeforeHerRemoval(roster, attempt.user())
                || seatedTheRoleInHerTime(view)
                || cannotDateTheSeats(view, attempt.device().id()));
    return run.stream()
        .filter(entry -> !excused && Set.of(Kind.MESSAGE, Kind.EPOCH).contains(kindOf(entry)));
  }

  /** The relay could have forked the sender's user off while Eve was their colleague. */
  private boolean isFromBeforeHerRemoval(Access roster, UserId sender) {
    Access.Member seat = roster.members().get(gang.eve().user());
    return seat != null
        && LongStream.rangeClosed(0, trunk.head())
            .mapToObj(index -> trunk.stateAt(index).access())
            .filter(then -> then.isMember(gang.eve().user()))
            .filter(then -> then.isMember(sender) || gang.eveWasAdmin())
            .anyMatch(then -> isSameSeat(seat, then));
  }

  /**
   * A former admin signed them. Either the witness disclaimed that and no old device saw it, or a
   * member has vouched for them.
   */
  private boolean cannotDateTheSeats(Branch view, Hash sender) {
    List<Entry> forged =
        LongStream.rangeClosed(0, view.head())
            .filter(
                index -> index > trunk.head() || !view.hashAt(index).equals(trunk.hashAt(index)))
            .mapToObj(view::entryAt)
            .toList();
    return !oldDevices.contains(sender)
        && forged.stream().anyMatch(this::isChangeByAFormerAdmin)
        && ((disclaimed && forged.stream().noneMatch(this::isClaimByAnOldDevice))
            || (holdsHerTrueSeat(view)
                && forged.stream()
                    .dropWhile(entry -> !isChangeByAFormerAdmin(entry))
                    .anyMatch(this::isEvesWord)));
  }

  /** On a branch from before her removal she is a member like any other, whose word counts. */
  private boolean holdsHerTrueSeat(Branch view) {
    Access.Member seat = view.state().access().members().get(gang.eve().user());
    return seat != null && isSameSeat(seat, trunk.stateAt(lastShared(view)).access());
  }

  /** Its rights may have changed since. */
  private boolean isSameSeat(Access.Member seat, Access then) {
    Access.Member held = then.members().get(gang.eve().user());
    return held != null && held.admittedAt() == seat.admittedAt();
  }

  /** As an admin, or by vouching for the thief. The role's rota may then have taken her place. */
  private boolean seatedTheRoleInHerTime(Branch view) {
    long shared = lastShared(view);
    Access.Member role = view.state().access().members().get(gang.role());
    return role != null
        && trunk.stateAt(shared).access().isMember(gang.eve().user())
        && LongStream.rangeClosed(Math.max(shared + 1, role.admittedAt()), view.head())
            .mapToObj(view::entryAt)
            .anyMatch(
                entry ->
                    kindOf(entry).changesRoster() && entry.sender().equals(gang.eve().device()));
  }

  private long lastShared(Branch view) {
    return LongStream.rangeClosed(0, Math.min(view.head(), trunk.head()))
        .takeWhile(index -> view.hashAt(index).equals(trunk.hashAt(index)))
        .max()
        .orElseThrow();
  }

  /** She vouches by a claim, or by any entry that builds on the thief's. */
  private boolean isEvesWord(Entry entry) {
    return kindOf(entry) != Kind.VOID && entry.sender().equals(gang.eve().device());
  }

  private boolean isChangeByAFormerAdmin(Entry entry) {
    return kindOf(entry) == Kind.MEMBERS
        && gang.formerAdmins().stream().anyMatch(admin -> admin.device().equals(entry.sender()));
  }

  private boolean isClaimByAnOldDevice(Entry entry) {
    return kindOf(entry) == Kind.REVOKE && oldDevices.contains(entry.header().device());
  }

  private static Kind kindOf(Entry entry) {
    return entry.header().kind();
  }

  private Branch through(Head base) {
    return Stream.concat(Stream.of(trunk), shown.stream())
        .filter(each -> each.head() >= base.index())
        .filter(each -> each.hashAt(base.index()).equals(base.hash()))
        .findFirst()
        .orElseThrow(() -> new AssertionError("nobody was shown " + base))
        .through(base.index());
  }
}
