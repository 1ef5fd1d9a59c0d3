package org.chainmail.device.chain;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Who sits in a successor, or is its admin, only because a restore lost a change. Whoever lost a
 * power on the old chain must not find it again here, nor pass it on.
 */
public final class LostRights {
  private final View successor;
  private final Set<UserId> intruders = new TreeSet<>();

  /** Those of them whom only a new admission lets stay. An admin can confirm the others. */
  private final Set<UserId> putOut = new TreeSet<>();

  private final Set<UserId> demoted = new TreeSet<>();

  /** Whether one without the right has put others out, and no rightful admin has acted since. */
  private boolean seized;

  private LostRights(View successor) {
    this.successor = successor;
  }

  /** Names nobody unless it is a restore's successor. */
  public static LostRights in(View successor, DeviceStore store) {
    LostRights rights = new LostRights(successor);
    OldChain.of(successor, store).ifPresent(rights::replay);
    return rights;
  }

  /**
   * The members whom the old chain put out, and all whom anyone without the right let in. The
   * unconfirmed are left out, as they get no key anyway.
   */
  public Set<UserId> intruders() {
    return Sets.filter(seatedIntruders(), user -> !successor.access().charter().isKeeper(user));
  }

  /** With the keeper, who may stay only until replaced. A closed part never hears of that. */
  private Set<UserId> seatedIntruders() {
    return Sets.filter(
        intruders,
        user ->
            successor.access().isMember(user) && !successor.roster().cutoffs().isUnconfirmed(user));
  }

  /** The admins who should be plain members. */
  public Set<UserId> falseAdmins() {
    return Sets.filter(
        demoted, user -> successor.access().isAdmin(user) && !intruders.contains(user));
  }

  public boolean isSeized() {
    return seized;
  }

  /** Whether only a new successor can give the ward a rightful admin again. */
  public boolean isBeyondRepair() {
    Set<UserId> admins =
        Maps.filterValues(successor.access().members(), Access.Member::admin).keySet();
    return admins.stream().noneMatch(this::isEntitled)
        && (seized || admins.stream().anyMatch(intruders::contains));
  }

  private boolean isEntitled(UserId user) {
    return !intruders.contains(user) && !demoted.contains(user);
  }

  private void replay(OldChain chain) {
    LostRights earlier = in(chain.old(), chain.store());
    Repeats repeats = new Repeats(chain);
    putOut.addAll(chain.putOut());
    putOut.addAll(repeats.superseded(false));
    earlier.seatedIntruders().stream().filter(earlier.putOut::contains).forEach(putOut::add);
    intruders.addAll(putOut);
    intruders.addAll(earlier.seatedIntruders());
    demoted.addAll(chain.demoted());
    demoted.addAll(repeats.superseded(true));
    demoted.addAll(earlier.falseAdmins());
    Cutoffs doubts = chain.doubts();
    intruders.addAll(doubts.unconfirmed());
    chain.old().access().members().keySet().stream()
        .filter(doubts::isUnconfirmedAdmin)
        .forEach(demoted::add);
    Optional<UserId> doubtedRole =
        doubts.unconfirmed().stream()
            .filter(user -> user.isRole() && chain.wasSeated(user))
            .findAny();
    for (RosterStep step : successor.roster().steps()) {
      doubtedRole = doubtedRole.filter(role -> !step.names(role));
      if (step.warrant().orElse(null) instanceof Warrant.Vacancy) {
        // A vacancy that was made on purpose lets its maker choose the heir.
        step.promoted().forEach(seized ? demoted::add : demoted::remove);
      } else if (step.warrant().orElse(null) instanceof Rota rota
          && !intruders.contains(rota.role())
          && doubtedRole.isEmpty()) {
        // The seat is the authority's gift, and would be given again after every removal.
        step.admitted().forEach(intruders::remove);
      } else if (step.needsAdmin()
          && (!isEntitled(step.sender())
              || chain.old().access().revoked().contains(step.device()))) {
        disallow(step, demoted.contains(step.sender()) ? chain.seats() : List.of());
      } else if (step.needsAdmin() && successor.roster().cutoffs().upholds(step)) {
        allow(step, repeats);
        // A device that had no doubt of the role seats its rota unasked.
        doubtedRole.ifPresent(_ -> intruders.addAll(step.admitted()));
      }
    }
  }

  /** {@code repeated} are the seats that the old chain gave, which anyone may give again. */
  private void disallow(RosterStep step, List<Control.Seat> repeated) {
    Control.Members change = (Control.Members) step.control();
    for (Control.Seat seat : change.added()) {
      if (repeated.contains(seat)) {
        continue;
      }
      if (step.admitted().contains(seat.user())) {
        intruders.add(seat.user());
      } else if (step.promoted().contains(seat.user())) {
        demoted.add(seat.user());
      } else {
        seized |= !seat.admin() && isEntitled(seat.user());
      }
    }
    seized |= change.removed().stream().anyMatch(this::isEntitled);
  }

  /** A change of rights may have been made before its admin knew of the loss, and undoes none. */
  private void allow(RosterStep step, Repeats repeats) {
    seized = false;
    for (Control.Seat seat : Seats.addedBy(step.control())) {
      UserId user = seat.user();
      boolean admitted = step.admitted().contains(user);
      if (isEntitled(user) || repeats.mayBeSuperseded(seat, step)) {
        continue;
      }
      if (admitted || step.promoted().contains(user)) {
        demoted.remove(user);
      }
      if (admitted || !putOut.contains(user)) {
        intruders.remove(user);
      }
    }
  }
}
