package org.chainmail.device.chain;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** A restored conversation, as seen from its successor. The two are one ward to their members. */
public record OldChain(View old, View successor, long lastAgreed, DeviceStore store) {
  private static final int SCAN_ENTRIES = 16;

  /** Empty unless it is a restore's successor. */
  public static Optional<OldChain> of(View successor, DeviceStore store) {
    return successor
        .access()
        .charter()
        .restored()
        .map(
            restored ->
                new OldChain(
                    Objects.requireNonNullElseGet(
                        store.view(restored.predecessor()),
                        () -> View.empty(restored.predecessor())),
                    successor,
                    restored.lastAgreed(),
                    store));
  }

  /** If so, this device is no newcomer to the successor, and doubts what it would have there. */
  public static boolean wasFollowed(Control.Found successor, DeviceStore store) {
    return successor
        .predecessor()
        .filter(cited -> cited.notice().isPresent())
        .map(cited -> store.view(cited.conversation()))
        .filter(old -> old.roster().isFollowing())
        .isPresent();
  }

  /** Whether a user was seated in a later part, and so reads all of this one. */
  static boolean wasJoinedLater(View old, UserId user, DeviceStore store) {
    return KnownSuccessor.of(old.id(), store)
        .likeliest(old)
        .map(store::view)
        .filter(next -> isNewcomer(user, next) || wasJoinedLater(next, user, store))
        .isPresent();
  }

  public static boolean isNewcomer(UserId user, View successor) {
    return successor.access().isMember(user) && !successor.access().isFoundingMember(user);
  }

  /** Whether sends that were queued in an earlier part have yet to move on. */
  public boolean hasPendingSends() {
    return !store.pending(old.id(), 1).isEmpty()
        || of(old, store).filter(OldChain::hasPendingSends).isPresent();
  }

  /** The newest part that the device has yet to fetch. It cannot tell what came before that. */
  Optional<ConversationId> missingPart() {
    return old.chain().isEmpty()
        ? Optional.of(old.id())
        : of(old, store).flatMap(OldChain::missingPart);
  }

  /** Whether the ward goes on in another successor than this one. */
  public boolean goesOnElsewhere() {
    return KnownSuccessor.of(old.id(), store).displaced().contains(successor.id());
  }

  /** The entry of the old chain that last seated or removed a user. */
  public Optional<RosterStep> lastNaming(UserId user) {
    return old.roster().steps().reversed().stream().filter(step -> step.names(user)).findFirst();
  }

  /** The removals that the founder may not have seen. Entries can be handed back at any time. */
  public List<Warrant.LostRemoval> removals() {
    List<Warrant.LostRemoval> removals = new ArrayList<>(witnessed().removalsAfter(lastHeld()));
    for (RosterStep step : old.roster().steps()) {
      if (step.index() > lastAgreed
          && step.warrant().isEmpty()
          && step.control() instanceof Control.Members change
          && !change.removed().stream().allMatch(old.access()::isMember)) {
        for (StoredEntry stored : store.entries(old.id(), step.index(), step.index())) {
          removals.add(
              new Warrant.LostRemoval(
                  new Head(step.index() - 1, stored.previous()), stored.entry()));
        }
      }
    }
    return removals;
  }

  /** The same for additions and changes of rights, as they last stood. */
  public List<Control.Seat> seats() {
    Set<UserId> changed = SuccessorSeats.changedAfter(lastAgreed, old);
    witnessed()
        .removalsAfter(lastHeld())
        .forEach(later -> later.removed().forEach(changed::remove));
    List<UserId> demotedLater = witnessed().demotedAfter(lastHeld());
    return changed.isEmpty()
        ? List.of()
        : SuccessorSeats.of(old).stream()
            .filter(seat -> changed.contains(seat.user()))
            .map(
                seat ->
                    demotedLater.contains(seat.user())
                        ? new Control.Seat(seat.user(), false)
                        : seat)
            .toList();
  }

  /** The part that has the ward's newest rename, if its successor has yet to be given that. */
  public Optional<View> renamedUnseen() {
    if (!new Repeats(this).giveOnlySupersededTitles()
        || !KnownSuccessor.isChosen(successor, old, store)) {
      return Optional.empty();
    }
    return old.roster().lastRename().isEmpty()
        ? of(old, store).flatMap(OldChain::renamedUnseen)
        : old.roster().lastRename().filter(step -> step.index() > lastAgreed).map(_ -> old);
  }

  /** This device's doubts of the old chain's seats, less those that the successor has answered. */
  Cutoffs doubts() {
    Cutoffs own = old.roster().cutoffs();
    return old.roster().steps().stream().noneMatch(own::isLate)
        ? own
        : Cutoffs.doubting(old.roster().steps(), step -> own.isLate(step) && !isVouchedFor(step));
  }

  /**
   * A device records the revocations of admins' devices before it writes anything else. So an entry
   * ahead of that record shows that the step reached its author in time.
   */
  private boolean isVouchedFor(RosterStep late) {
    boolean isUnrecorded =
        founding()
            .filter(found -> found.members().contains(new Control.Seat(late.sender(), true)))
            .filter(
                found ->
                    !Lists.transform(found.revoked(), Revocation::certificate)
                        .contains(late.device()))
            .isPresent();
    // Nobody need record it once its user has left.
    long last =
        Stream.concat(
                successor.roster().claimsOn(late.device()).stream(),
                successor.roster().steps().stream().filter(step -> step.names(late.sender())))
            .mapToLong(RosterStep::index)
            .reduce(SCAN_ENTRIES, Math::min);
    return isUnrecorded
        && store.entries(successor.id(), 0, last - 1).stream()
            .filter(it -> it.index() == 0 || it.entry().header().kind() == Kind.MESSAGE)
            .filter(it -> !successor.roster().cutoffs().disowns(it.entry(), it.index()))
            .map(it -> it.entry().sender().subject())
            .anyMatch(user -> old.access().isMember(user) && old.roster().cutoffs().mayVouch(user));
  }

  /** Those whom the old chain, or a displaced successor, put out after the founder's entry. */
  Set<UserId> putOut() {
    Set<UserId> users = putOutAfter(lastAgreed, old);
    witnessed().removalsAfter(lastHeld()).forEach(lost -> users.addAll(lost.removed()));
    if (!goesOnElsewhere()) {
      for (ConversationId id : KnownSuccessor.of(old.id(), store).displaced()) {
        Optional.ofNullable(store.view(id)).ifPresent(rival -> users.addAll(putOutAfter(0, rival)));
      }
    }
    return users;
  }

  /** Those whom the old chain left no admins after the founder's entry. */
  Set<UserId> demoted() {
    Set<UserId> users = new TreeSet<>(witnessed().demotedAfter(lastHeld()));
    seats().stream().filter(seat -> !seat.admin()).forEach(seat -> users.add(seat.user()));
    return users;
  }

  private static Set<UserId> putOutAfter(long index, View view) {
    Set<UserId> users = SuccessorSeats.changedAfter(index, view);
    users.removeIf(
        user -> view.access().isMember(user) && !view.roster().cutoffs().isUnconfirmed(user));
    return users;
  }

  WitnessedLosses witnessed() {
    return WitnessedLosses.of(old.id(), store);
  }

  /** Whether the successor was founded with this user. */
  boolean wasSeated(UserId user) {
    return founding().filter(found -> Seats.usersAddedBy(found).contains(user)).isPresent();
  }

  /** Empty for a joiner, which doubts nothing from before it joined. */
  private Optional<Control.Found> founding() {
    return store.entries(successor.id(), 0, 0).stream()
        .map(first -> (Control.Found) Control.of(first.entry()))
        .findAny();
  }

  long lastHeld() {
    return Math.max(lastAgreed, old.head().index());
  }
}
