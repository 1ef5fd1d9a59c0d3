package org.chainmail.device.chain;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;

/**
 * Who must sit in the successor of a restored conversation: exactly those who sat in it at the
 * entry that the founder cites. Any member may found it, so every other checks that.
 */
public final class SuccessorSeats {
  private SuccessorSeats() {}

  /** At the head. The keeper is seated anew by the policy, and the unconfirmed by an admin. */
  public static List<Control.Seat> of(ConversationState old) {
    return confirmed(listed(old.view().access()), old.roster().cutoffs());
  }

  /** As a successor's founding lists them: by length of service at an index, and then by login. */
  public static List<Control.Seat> bySeniority(List<Control.Seat> seats, long index, View old) {
    List<UserId> founders =
        old.access().charter().restored().map(Charter.Restored::seniority).orElse(List.of());
    Map<UserId, Long> admissions = admissionsThrough(index, old);
    Comparator<UserId> order =
        Comparator.<UserId>comparingLong(user -> admissions.getOrDefault(user, 0L))
            .thenComparingInt(
                user -> admissions.getOrDefault(user, 0L) == 0 ? founders.indexOf(user) : 0)
            .thenComparing(Comparator.naturalOrder());
    return seats.stream().sorted(Comparator.comparing(Control.Seat::user, order)).toList();
  }

  private static Map<UserId, Long> admissionsThrough(long index, View old) {
    Map<UserId, Long> admissions =
        new HashMap<>(
            Maps.filterValues(
                Maps.transformValues(old.access().members(), Access.Member::admittedAt),
                at -> at <= index));
    old.roster().steps().stream()
        .filter(step -> step.index() <= index)
        .forEach(step -> step.admitted().forEach(user -> admissions.put(user, step.index())));
    return admissions;
  }

  /** A device whose steps do not go back to the founding cannot place those who have left since. */
  private static boolean areBySeniority(List<Control.Seat> seats, long index, View old) {
    Set<UserId> onRecord = admissionsThrough(index, old).keySet();
    List<Control.Seat> placed =
        seats.stream()
            .filter(seat -> old.roster().isFromFounding() || onRecord.contains(seat.user()))
            .toList();
    return placed.equals(bySeniority(placed, index, old));
  }

  /**
   * Whether this device saw in time all that it lets stand of another's changes. Its founding then
   * vouches for them, by not carrying that device's revocation.
   */
  public static boolean vouchesFor(Hash revoked, ConversationState old) {
    RosterLog roster = old.roster();
    long seen = roster.claimOn(revoked, old.view().chain()).seen();
    List<RosterStep> standing =
        roster.steps().stream()
            .filter(step -> step.device().equals(revoked) && roster.cutoffs().upholds(step))
            .toList();
    return !old.view().access().revoked().contains(revoked)
        && !standing.isEmpty()
        && standing.getLast().seq() <= seen;
  }

  /**
   * For a device whose chain has reached the entry that the claim cites. A closed chain cannot
   * settle what a revoked device did too late, so the founder may doubt any of that. What this
   * device doubts and the founder did not is left to {@link WantedRoster}.
   */
  public static boolean bearOut(
      KnownSuccessor.Claim claim, Control.Predecessor citation, ConversationState old) {
    long cited = claim.lastAgreed().index();
    List<Control.Seat> seats = claim.seats();
    if (citation.terms() == Control.Predecessor.Terms.KEEPER_FIRST) {
      if (seats.isEmpty() || !isGuestsSeat(seats.getFirst(), cited, old)) {
        return false;
      }
      seats = seats.subList(1, seats.size());
    }
    Hash held = old.hashAt(cited);
    Map<UserId, Boolean> claimed = rights(seats);
    Map<UserId, Boolean> listed = listed(old.view().access());
    for (UserId user : changedAfter(cited, old.view())) {
      listed.remove(user);
      seatAt(cited, user, old, Optional.ofNullable(claimed.get(user)))
          .ifPresent(admin -> listed.put(user, admin));
    }

    List<RosterStep> steps =
        old.roster().steps().stream().filter(step -> step.index() <= cited).toList();
    Predicate<Hash> isRevoked = old.revocationNews().isRevoked();
    Cutoffs strictest = Cutoffs.doubting(steps, step -> isRevoked.test(step.device()));
    Cutoffs mildest = Cutoffs.doubting(steps, _ -> false);
    return (held == null || held.equals(claim.lastAgreed().hash()))
        && (!citation.bySeniority() || areBySeniority(seats, cited, old.view()))
        && covers(claimed, rights(confirmed(listed, strictest)))
        && covers(rights(confirmed(listed, mildest)), claimed);
  }

  private static boolean isGuestsSeat(Control.Seat seat, long index, ConversationState old) {
    boolean changed = changedAfter(index, old.view()).contains(seat.user());
    return !seat.admin()
        && (changed
            ? wasGuestAt(index, seat.user(), old) && !wasOutAt(index, seat.user(), old)
            : old.view().access().charter().guest().equals(Optional.of(seat.user())));
  }

  private static boolean wasOutAt(long index, UserId user, ConversationState old) {
    return old.roster().steps().reversed().stream()
        .filter(step -> step.index() <= index && step.names(user))
        .findFirst()
        .filter(step -> !Seats.usersAddedBy(step.control()).contains(user))
        .isPresent();
  }

  private static boolean covers(Map<UserId, Boolean> more, Map<UserId, Boolean> fewer) {
    return fewer.entrySet().stream()
        .allMatch(
            seat ->
                more.containsKey(seat.getKey())
                    && (more.getOrDefault(seat.getKey(), false) || !seat.getValue()));
  }

  /** Whether each member but the guest is an admin. */
  private static Map<UserId, Boolean> listed(Access access) {
    Map<UserId, Boolean> rights =
        new TreeMap<>(Maps.transformValues(access.members(), Access.Member::admin));
    access.charter().guest().ifPresent(rights::remove);
    return rights;
  }

  private static List<Control.Seat> confirmed(Map<UserId, Boolean> listed, Cutoffs cutoffs) {
    return listed.entrySet().stream()
        .filter(seat -> !cutoffs.isUnconfirmed(seat.getKey()))
        .map(
            seat ->
                new Control.Seat(
                    seat.getKey(), seat.getValue() && !cutoffs.isUnconfirmedAdmin(seat.getKey())))
        .toList();
  }

  static Set<UserId> changedAfter(long index, View old) {
    Set<UserId> changed = new TreeSet<>();
    for (RosterStep step : old.roster().steps()) {
      if (step.index() > index && step.control() instanceof Control.Members change) {
        changed.addAll(change.removed());
        changed.addAll(Seats.usersAddedBy(change));
      }
    }
    return changed;
  }

  /**
   * Whether they were an admin, if a member. {@code otherwise} stands for what is not on record.
   */
  private static Optional<Boolean> seatAt(
      long index, UserId user, ConversationState old, Optional<Boolean> otherwise) {
    for (RosterStep step : old.roster().steps().reversed()) {
      if (step.index() <= index && step.names(user)) {
        return wasGuestAt(index, user, old)
            ? Optional.empty()
            : Optional.ofNullable(rights(Seats.addedBy(step.control())).get(user));
      }
    }
    List<StoredEntry> founding = old.roster().isFromFounding() ? old.entries(0, 0) : List.of();
    if (wasFirstGuest(user, old)) {
      return Optional.empty();
    }
    return founding.isEmpty()
        ? otherwise
        : Optional.ofNullable(
            rights(Seats.addedBy(Seats.controlOf(founding.getFirst().entry()))).get(user));
  }

  /** A keeper whom a policy admitted stays a guest, whatever rights they are given afterwards. */
  private static boolean wasGuestAt(long index, UserId user, ConversationState old) {
    return old.roster().steps().reversed().stream()
        .filter(step -> step.index() <= index && step.admitted().contains(user))
        .findFirst()
        .map(step -> step.warrant().filter(RecordsPolicy.class::isInstance).isPresent())
        .orElseGet(() -> wasFirstGuest(user, old));
  }

  private static boolean wasFirstGuest(UserId user, ConversationState old) {
    return old.entries(0, 0).stream()
        .map(first -> ((Control.Found) Control.of(first.entry())).guest())
        .anyMatch(Optional.of(user)::equals);
  }

  private static Map<UserId, Boolean> rights(List<Control.Seat> seats) {
    Map<UserId, Boolean> rights = new TreeMap<>();
    seats.forEach(seat -> rights.put(seat.user(), seat.admin()));
    return rights;
  }
}
