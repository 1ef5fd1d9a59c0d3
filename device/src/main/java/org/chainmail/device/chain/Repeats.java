package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Which of a successor's changes may only repeat what a restore lost. A device repeats the last
 * change that it holds, and does not mark that. So whatever looks like a repeat yields to a later
 * change on the old chain, whenever that comes back.
 */
public record Repeats(OldChain chain) {
  /** A seat that a part gave after its successor's founder last saw it, as it last stood there. */
  public record LostSeat(Control.Seat seat, OldChain from) {}

  /** Those of every earlier part about which nothing has been decided since. */
  public List<LostSeat> owed() {
    return line()
        .flatMap(each -> each.chain.seats().stream().map(seat -> new LostSeat(seat, each.chain)))
        .filter(lost -> bearingOn(lost.seat.user()).anyMatch(it -> it.isFor(lost.from)))
        .filter(lost -> !isDecidedAnew(lost.seat.user()) && !isUndoneAtWitness(lost.seat))
        .toList();
  }

  /** Whether the seat, if it were given now, could later be taken for a superseded repeat. */
  public boolean wouldBeInDoubt(Control.Seat seat) {
    return !isDecidedAnew(seat.user()) && (wasGivenAndUndone(seat) || isUndoneAtWitness(seat));
  }

  /** Whether a step's seat may repeat one that an earlier part went on to take away. */
  boolean mayBeSuperseded(Control.Seat seat, RosterStep step) {
    return wasGivenAndUndone(seat) && !isDecidedBefore(step.index(), seat.user());
  }

  /** Those whose lost admission was undone, or with {@code admin} their lost rights. */
  List<UserId> superseded(boolean admin) {
    return line()
        .flatMap(Repeats::given)
        .map(Control.Seat::user)
        .distinct()
        .filter(user -> wasGivenAndUndone(new Control.Seat(user, admin)))
        .toList();
  }

  /** Whether every rename of the successor gives a lost title, and none the last of those. */
  boolean giveOnlySupersededTitles() {
    List<Optional<String>> lost =
        titlesAfter(chain.lastAgreed(), chain.old()).filter(Optional::isPresent).toList();
    return titlesAfter(0, chain.successor())
        .allMatch(title -> lost.contains(title) && !title.get().equals(chain.old().title()));
  }

  /** For this restore and the ones before it, as far back as the device holds every part. */
  private Stream<Repeats> line() {
    View old = chain.old();
    Stream<Repeats> earlier =
        OldChain.of(old, chain.store()).stream()
            .filter(_ -> old.head().index() >= chain.lastAgreed() && old.roster().isVerified())
            .flatMap(before -> new Repeats(before).line());
    return Stream.concat(Stream.of(this), earlier);
  }

  /** The same, back to the newest of the earlier parts that decided anything about the user. */
  private Stream<Repeats> bearingOn(UserId user) {
    return line().takeWhile(each -> each.isFor(chain) || !each.isDecidedAnew(user));
  }

  private boolean isFor(OldChain other) {
    return chain.old().id().equals(other.old().id());
  }

  private boolean isDecidedAnew(UserId user) {
    return isDecidedBefore(Long.MAX_VALUE, user);
  }

  private boolean isDecidedBefore(long index, UserId user) {
    return chain.successor().roster().steps().stream()
        .anyMatch(step -> step.index() < index && step.names(user) && decides(step, user));
  }

  /** Not if it settles a return, or only catches up with what the old chain may have undone. */
  private boolean decides(RosterStep step, UserId user) {
    return switch (step.warrant().orElse(null)) {
      case Warrant.LostRemoval _ -> false;
      case Warrant.Departures(List<Revocation> departures) ->
          departures.stream()
              .filter(departure -> departure.subject().equals(user))
              .anyMatch(it -> !chain.old().access().revoked().contains(it.certificate()));
      case null, default -> !((Control.Members) step.control()).settlesAReturn();
    };
  }

  private boolean wasGivenAndUndone(Control.Seat seat) {
    return bearingOn(seat.user())
        .filter(each -> each.gave(seat))
        .findFirst()
        .filter(each -> !each.leftStanding(seat) || isUndoneAtWitness(seat))
        .isPresent();
  }

  private Stream<Control.Seat> given() {
    return standingAfter(chain.lastAgreed(), chain.old())
        .filter(RosterStep::needsAdmin)
        .flatMap(step -> Seats.addedBy(step.control()).stream());
  }

  private boolean gave(Control.Seat seat) {
    return given().anyMatch(it -> it.user().equals(seat.user()) && (it.admin() || !seat.admin()));
  }

  private boolean leftStanding(Control.Seat seat) {
    Access access = chain.old().access();
    return seat.admin() ? access.isAdmin(seat.user()) : access.isMember(seat.user());
  }

  private boolean isUndoneAtWitness(Control.Seat seat) {
    return bearingOn(seat.user()).anyMatch(each -> each.witnessShowsLossOf(seat));
  }

  private boolean witnessShowsLossOf(Control.Seat seat) {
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
