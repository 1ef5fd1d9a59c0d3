package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Which of a successor's changes may only repeat what a restore lost. A device repeats the last
 * change that it holds, and does not mark that. So whatever looks like a repeat yields to a later
 * change on the old chain, whenever that comes back.
 */
public record Repeats(OldChain chain) {
  /** If so, no device repeats a seat of theirs any more. */
  public boolean isDecidedAnew(UserId user) {
    return isDecidedBefore(Long.MAX_VALUE, user);
  }

  /** Whether the seat, if it were given now, could later be taken for a superseded repeat. */
  public boolean wouldBeInDoubt(Control.Seat seat) {
    return !isDecidedAnew(seat.user()) && (wasGivenAndUndone(seat) || isUndoneAtWitness(seat));
  }

  /** Whether a step's seat may repeat one that the old chain went on to take away. */
  boolean mayBeSuperseded(Control.Seat seat, RosterStep step) {
    return wasGivenAndUndone(seat) && !isDecidedBefore(step.index(), seat.user());
  }

  /** Whether every rename of the successor gives a lost title, and none the last of those. */
  boolean giveOnlySupersededTitles() {
    List<Optional<String>> lost =
        titlesAfter(chain.lastAgreed(), chain.old()).filter(Optional::isPresent).toList();
    return titlesAfter(0, chain.successor())
        .allMatch(title -> lost.contains(title) && !title.get().equals(chain.old().title()));
  }

  /** Settling a return decides nothing, and the old chain may have undone a repeated removal. */
  private boolean isDecidedBefore(long index, UserId user) {
    return chain.successor().roster().steps().stream()
        .filter(step -> step.index() < index && step.names(user))
        .filter(step -> !((Control.Members) step.control()).settlesAReturn())
        .anyMatch(step -> !(step.warrant().orElse(null) instanceof Warrant.LostRemoval));
  }

  private boolean wasGivenAndUndone(Control.Seat seat) {
    View old = chain.old();
    UserId user = seat.user();
    boolean isHeld = seat.admin() ? old.access().isAdmin(user) : old.access().isMember(user);
    return (!isHeld || isUndoneAtWitness(seat))
        && standingAfter(chain.lastAgreed(), old)
            .filter(RosterStep::needsAdmin)
            .flatMap(step -> Seats.addedBy(step.control()).stream())
            .anyMatch(given -> given.user().equals(user) && (given.admin() || !seat.admin()));
  }

  private boolean isUndoneAtWitness(Control.Seat seat) {
    WitnessedLosses witnessed = chain.witnessed();
    return witnessed.removalsAfter(chain.lastHeld()).stream()
            .anyMatch(lost -> lost.removed().contains(seat.user()))
        || (seat.admin() && witnessed.demotedAfter(chain.lastHeld()).contains(seat.user()));
  }

  /** Empty for each that this device cannot read. */
  private static Stream<Optional<String>> titlesAfter(long index, View part) {
    return standingAfter(index, part)
        .filter(step -> step.control() instanceof Control.Rename)
        .map(step -> Sealing.openTitle(part.keyring().keys(), (Control.Rename) step.control()));
  }

  private static Stream<RosterStep> standingAfter(long index, View part) {
    return part.roster().steps().stream()
        .filter(step -> step.index() > index && part.roster().cutoffs().upholds(step));
  }
}
