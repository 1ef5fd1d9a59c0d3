package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.LostRights;
import org.chainmail.device.chain.OldChain;
import org.chainmail.device.chain.Repeats;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * The entries by which a successor catches up with what a restore lost. Each supplier gives no
 * entry while only an admin can make it, and the device then sends nothing.
 */
record Losses(Revocations revocations, AuthorityClock clock) {
  /** What the old chain or the witness holds, and the founder did not know of. */
  Optional<Supplier<Optional<Control>>> toRepeat(ConversationState state) {
    OldChain old = OldChain.of(state.view(), state.store()).orElse(null);
    Access access = state.view().access();
    if (old == null) {
      // Where an admin has gone on by hand, the rules let only the keeper place one.
      return access.charter().isKeeper(state.user()) ? holdToRepeat(state) : Optional.empty();
    }
    boolean admin = access.isAdmin(state.user());
    for (Warrant.LostRemoval lost : old.removals()) {
      Control.Members change = lost.change(access);
      if (lost.allows(change, access)) {
        return Optional.of(() -> Optional.of(change));
      }
      // No admin can remove the records keeper, so waiting for that would halt the ward.
      List<UserId> left =
          change.removed().stream().filter(user -> !access.charter().isKeeper(user)).toList();
      if (!left.isEmpty()) {
        return Optional.of(
            () -> Optional.<Control>of(new Control.Members(left, List.of())).filter(_ -> admin));
      }
    }
    Optional<Supplier<Optional<Control>>> hold = holdToRepeat(state);
    if (hold.isPresent()) {
      return hold;
    }
    List<Control.Seat> seats =
        admin
            ? new Repeats(old)
                .owed().stream()
                    .filter(lost -> mayRepeat(lost.seat(), lost.from(), state))
                    .map(Repeats.LostSeat::seat)
                    .toList()
            : List.of();
    return seats.isEmpty() ? Optional.empty() : Optional.of(() -> change(Set.of(), seats, access));
  }

  private boolean mayRepeat(Control.Seat seat, OldChain from, ConversationState state) {
    Access access = state.view().access();
    boolean isLacking =
        access.isMember(seat.user())
            ? access.isAdmin(seat.user()) != seat.admin()
            : !hasDepartedSince(seat, from);
    return isLacking
        && from.lastNaming(seat.user())
            .filter(step -> step.needsAdmin() && isFromPresentAdmin(step, state))
            .isPresent();
  }

  /** An addition settles every departure before it, so a repeat would keep a leaver for good. */
  private boolean hasDepartedSince(Control.Seat seat, OldChain from) {
    return revocations.ofNewcomers(List.of(seat), Access.NONE).stream()
        .anyMatch(from.old().access()::awaitsDeparture);
  }

  /**
   * Repeats a removal or a demotion, though it changes nothing, if the next send gives that seat
   * back. Every member can then tell that the send is a new decision.
   */
  Optional<Supplier<Optional<Control>>> toRestate(ConversationState state) {
    Access access = state.view().access();
    OldChain old = OldChain.of(state.view(), state.store()).orElse(null);
    if (old == null || !access.isAdmin(state.user())) {
      return Optional.empty();
    }
    Set<UserId> removed = new TreeSet<>();
    List<Control.Seat> demoted = new ArrayList<>();
    for (Control.Seat seat : seatsInNextSend(state)) {
      UserId user = seat.user();
      if (access.charter().isKeeper(user) || !new Repeats(old).wouldBeInDoubt(seat)) {
        continue;
      }
      if (!access.isMember(user)) {
        removed.add(user);
      } else if (seat.admin() && !access.isAdmin(user)) {
        demoted.add(new Control.Seat(user, false));
      }
    }
    return removed.isEmpty() && demoted.isEmpty()
        ? Optional.empty()
        : Optional.of(() -> change(removed, demoted, access));
  }

  private static List<Control.Seat> seatsInNextSend(ConversationState state) {
    for (Outgoing send : state.store().pending(state.id(), 1)) {
      if (send.stopReason() == null && send.intent() instanceof Outgoing.Change(Control control)) {
        return Seats.addedBy(control);
      }
    }
    return List.of();
  }

  /** For an admin, unless the ward has been renamed since. No send waits for the keys to it. */
  Optional<Supplier<Optional<Control>>> titleToRepeat(ConversationState state) {
    View view = state.view();
    View renamed =
        OldChain.of(view, state.store())
            .filter(_ -> view.access().isAdmin(state.user()))
            .flatMap(OldChain::renamedUnseen)
            .orElse(null);
    if (renamed == null
        || renamed.title().isEmpty()
        || !isPresentAdmin(state.user(), state)
        || !isFromPresentAdmin(renamed.roster().lastRename().orElseThrow(), state)) {
      return Optional.empty();
    }
    long closings = view.access().closings();
    return Optional.ofNullable(
            Epochs.forSealing(view, state.roster().cutoffs(), state.presumedSeats()))
        .map(
            key ->
                () ->
                    Optional.of(
                        Sealing.sealTitle(
                            key, closings, renamed.title(), state.steps().secrets())));
  }

  private static Optional<Supplier<Optional<Control>>> holdToRepeat(ConversationState state) {
    return LostHolds.isOwedIn(state.view(), state.store())
        ? Optional.of(() -> Optional.of(new Control.Hold(true)))
        : Optional.empty();
  }

  /** A relay can lengthen the old chain for ever, with the help of any admin that it once had. */
  private boolean isFromPresentAdmin(RosterStep old, ConversationState state) {
    return revocations.isCurrent(clock.nowMillis())
        && !revocations.isRevoked(old.device())
        && isPresentAdmin(old.sender(), state);
  }

  private static boolean isPresentAdmin(UserId user, ConversationState state) {
    Cutoffs cutoffs = state.roster().cutoffs();
    return state.view().access().isAdmin(user)
        && !cutoffs.isUnconfirmed(user)
        && !cutoffs.isUnconfirmedAdmin(user)
        && !LostRights.in(state.view(), state.store()).intruders().contains(user);
  }

  /** The seats and rights that no warrant takes away again. */
  Optional<Supplier<Optional<Control>>> toUndo(ConversationState state) {
    Access access = state.view().access();
    LostRights lost = LostRights.in(state.view(), state.store());
    Set<UserId> intruders = lost.intruders();
    if (!access.isAdmin(state.user())) {
      return intruders.isEmpty() ? Optional.empty() : Optional.of(Optional::empty);
    }
    // In a seized ward the next heir would be a false admin too, without end.
    List<Control.Seat> demotions =
        lost.falseAdmins().stream()
            .filter(user -> !lost.isSeized() || !user.equals(state.user()))
            .map(user -> new Control.Seat(user, false))
            .toList();
    return intruders.isEmpty() && demotions.isEmpty()
        ? Optional.empty()
        : Optional.of(() -> change(intruders, demotions, access));
  }

  private Optional<Control> change(Set<UserId> removed, List<Control.Seat> seats, Access access) {
    return Optional.of(
        Seats.asMeant(new Control.Members(List.copyOf(removed), seats), access, List.of())
            .with(revocations.ofNewcomers(seats, access)));
  }
}
