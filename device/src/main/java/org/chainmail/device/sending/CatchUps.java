package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.Right;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.chain.WantedRoster;
import org.chainmail.device.chain.WantedRoster.Change;
import org.chainmail.device.chain.WitnessedLosses;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.keys.Epochs;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** The entries by which this device brings a successor into line with its {@link WantedRoster}. */
final class CatchUps implements WantedRoster.Staff {
  final WantedRoster wanted;
  private final ConversationState state;
  private final Access access;
  private final Revocations revocations;
  private final AuthorityClock clock;

  CatchUps(ConversationState state, Revocations revocations, AuthorityClock clock) {
    this.state = state;
    this.revocations = revocations;
    this.clock = clock;
    access = state.view().access();
    wanted = WantedRoster.in(state.view(), state.store());
  }

  @Override
  public boolean isKnown() {
    return revocations.isCurrent(clock.nowMillis());
  }

  @Override
  public boolean isRevoked(Hash device) {
    return revocations.isRevoked(device);
  }

  @Override
  public boolean hasLeftSince(UserId user, Access roster) {
    return revocations.ofNewcomers(List.of(new Control.Seat(user, false)), Access.NONE).stream()
        .anyMatch(roster::awaitsDeparture);
  }

  /**
   * A removal or a hold that any member may repeat, or else the rights that an admin gives again.
   */
  Optional<Control> repeat() {
    Seam seam = Seam.before(state.view(), state.store()).orElse(null);
    if (seam == null) {
      // Where an admin has gone on by hand, the rules let only the keeper place one.
      return access.charter().isKeeper(state.user()) ? hold() : Optional.empty();
    }
    return provedRemoval(seam).or(this::hold).or(() -> firstOf(wanted.grants(state.user(), this)));
  }

  private Optional<Control> provedRemoval(Seam seam) {
    View old = seam.old();
    Stream<Warrant.LostRemoval> held =
        old.roster().steps().stream()
            .filter(step -> step.index() > seam.lastAgreed() && step.warrant().isEmpty())
            .filter(
                step -> step.control() instanceof Control.Members change && isDue(change.removed()))
            .flatMap(step -> state.store().entries(old.id(), step.index(), step.index()).stream())
            .map(
                it -> new Warrant.LostRemoval(new Head(it.index() - 1, it.previous()), it.entry()));
    return Stream.concat(
            WitnessedLosses.of(old.id(), state.store()).removalsAfter(seam.lastHeld()).stream(),
            held)
        .filter(lost -> isDue(lost.removed()) && lost.allows(lost.change(access), access))
        .<Control>map(lost -> lost.change(access))
        .findFirst();
  }

  private boolean isDue(List<UserId> removed) {
    return removed.stream()
        .anyMatch(user -> access.isFoundingMember(user) && wanted.limit(user) == Right.OUT);
  }

  private Optional<Control> hold() {
    return LostHolds.isOwedIn(state.view(), state.store())
        ? Optional.of(new Control.Hold(true))
        : Optional.empty();
  }

  /** For an admin: takes away the seats and rights that no warrant does. */
  Optional<Control> cut() {
    // In a seized ward the next heir would be a false admin too, without end.
    return firstOf(
        wanted.cuts().stream()
            .filter(_ -> access.isAdmin(state.user()))
            .filter(cut -> !(isOwn(cut) && cut.right() == Right.MEMBER && wanted.isSeized()))
            .toList());
  }

  /** Whether someone must be put out first, and this user cannot do it. */
  boolean awaitsAdmin() {
    return !access.isAdmin(state.user()) && !wanted.intruders().isEmpty();
  }

  /**
   * Repeats a removal or a demotion, though it changes nothing, if the next send gives that seat
   * back. Every member can then tell that the send was made in the knowledge of it.
   */
  Optional<Control> restatement() {
    if (access.charter().restored().isEmpty() || !access.isAdmin(state.user())) {
      return Optional.empty();
    }
    return firstOf(
        seatsInNextSend().stream()
            .filter(wanted::wouldConflict)
            .filter(
                seat ->
                    !access.isMember(seat.user())
                        || (seat.admin()
                            && !access.isAdmin(seat.user())
                            && wanted.limit(seat.user()) != Right.OUT))
            .map(
                seat ->
                    new Change(
                        seat.user(),
                        access.isMember(seat.user()) ? Right.MEMBER : Right.OUT,
                        Optional.empty()))
            .toList());
  }

  private List<Control.Seat> seatsInNextSend() {
    for (Outgoing send : state.store().pending(state.id(), 1)) {
      if (send.stopReason() == null && send.intent() instanceof Outgoing.Change(Control control)) {
        return Seats.addedBy(control);
      }
    }
    return List.of();
  }

  /** No send waits for the keys to it. It is sealed only when it is asked for. */
  Optional<Supplier<Optional<Control>>> title() {
    return wanted
        .title(state.user(), this)
        .flatMap(
            title ->
                Optional.ofNullable(
                        Epochs.forSealing(
                            state.view(), state.roster().cutoffs(), state.presumedSeats()))
                    .map(key -> () -> Optional.of(seal(title, key))));
  }

  private Control seal(WantedRoster.Title title, EpochKey key) {
    return Sealing.sealTitle(key, access.closings(), title.text(), state.steps().secrets())
        .marked(title.mark());
  }

  /**
   * Those that share a mark share an entry. The user's own goes last, since it may end her rights.
   */
  private Optional<Control> firstOf(List<Change> changes) {
    if (changes.isEmpty()) {
      return Optional.empty();
    }
    Map<Optional<Control.CatchUp>, List<Change>> byMark = new LinkedHashMap<>();
    changes.forEach(it -> byMark.computeIfAbsent(it.mark(), _ -> new ArrayList<>()).add(it));
    return byMark.entrySet().stream()
        .min(Comparator.comparing(batch -> batch.getValue().stream().anyMatch(this::isOwn)))
        .map(batch -> entryFor(batch.getValue()).marked(batch.getKey()));
  }

  private Control.Members entryFor(List<Change> changes) {
    List<UserId> removed =
        changes.stream().filter(it -> it.right() == Right.OUT).map(Change::user).toList();
    List<Control.Seat> seats =
        changes.stream()
            .filter(it -> it.right() != Right.OUT)
            .map(it -> new Control.Seat(it.user(), it.right() == Right.ADMIN))
            .toList();
    return Seats.asMeant(new Control.Members(removed, seats), access, List.of())
        .with(revocations.ofNewcomers(seats, access));
  }

  private boolean isOwn(Change change) {
    return change.user().equals(state.user());
  }
}
