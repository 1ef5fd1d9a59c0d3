package org.chainmail.device.chain;

import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/**
 * A restored conversation, as seen from its successor. The two are one ward to their members, so
 * whoever lost a power on either chain must not find it again on the other.
 */
public record OldChain(View old, View successor, long lastAgreed, DeviceStore store) {
  /** Empty unless it is a restore's successor, and this device holds what it continues. */
  public static Optional<OldChain> of(View successor, DeviceStore store) {
    return successor
        .access()
        .charter()
        .restored()
        .flatMap(
            restored ->
                Optional.ofNullable(store.view(restored.predecessor()))
                    .map(old -> new OldChain(old, successor, restored.lastAgreed(), store)));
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

  /**
   * The members whom the old chain put out after the entry that the founder cited, and all whom
   * they or its revoked devices let in. The unconfirmed are left out, as they get no key anyway.
   */
  public static Set<UserId> intrudersIn(View successor, DeviceStore store) {
    return of(successor, store).map(OldChain::intruders).orElse(Set.of());
  }

  /** The entry of the old chain that last seated or removed a user. */
  public Optional<RosterStep> lastNaming(UserId user) {
    return old.roster().steps().reversed().stream().filter(step -> step.names(user)).findFirst();
  }

  private Set<UserId> intruders() {
    Access access = successor.access();
    Cutoffs cutoffs = successor.roster().cutoffs();
    Set<UserId> putOut = putOut();
    Set<UserId> intruders = new TreeSet<>(putOut);
    for (RosterStep step : successor.roster().steps()) {
      if (!step.needsAdmin()) {
        continue;
      }
      if (intruders.contains(step.sender()) || old.access().revoked().contains(step.device())) {
        intruders.addAll(step.admitted());
      } else if (cutoffs.upholds(step)) {
        // A change of rights may have been made before its admin knew of the removal.
        Seats.usersAddedBy(step.control()).stream()
            .filter(user -> !putOut.contains(user) || step.admitted().contains(user))
            .forEach(intruders::remove);
      }
    }
    intruders.removeIf(
        user ->
            !access.isMember(user)
                || cutoffs.isUnconfirmed(user)
                || access.charter().isKeeper(user));
    return intruders;
  }

  private Set<UserId> putOut() {
    Set<UserId> users = new TreeSet<>();
    for (RosterStep step : old.roster().steps().reversed()) {
      if (step.index() <= lastAgreed) {
        break;
      }
      if (step.control() instanceof Control.Members change) {
        users.addAll(change.removed());
        users.addAll(Seats.usersAddedBy(change));
      }
    }
    users.removeIf(
        user -> old.access().isMember(user) && !old.roster().cutoffs().isUnconfirmed(user));
    Sequel.of(old.id(), store).removals().stream()
        .filter(witnessed -> witnessed.head().index() >= Math.max(lastAgreed, old.head().index()))
        .forEach(witnessed -> users.addAll(witnessed.removed()));
    users.addAll(intrudersIn(old, store));
    return users;
  }
}
