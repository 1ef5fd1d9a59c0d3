package org.chainmail.client.engine;

import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.roster.RosterLog;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Revocation;

/** The roster entries that a device writes by itself. */
final class RosterUpkeep {
  private RosterUpkeep() {}

  /** Whether other members need an entry from this device, even if it has nothing to send. */
  static boolean isUrgent(Room room) {
    return room.isMember()
        && room.view().roster().isVerified()
        && (needsLink(room) || !room.roster().disputed(room.engine.signer.certificate()).isEmpty());
  }

  /**
   * What must land before anything else from this device: others take its entries as a sign that it
   * knew of no further revocation.
   */
  static List<Control> due(Room room) {
    View view = room.view();
    RosterLog roster = room.roster();
    Set<Revocation> unrecorded =
        new LinkedHashSet<>(
            room.engine.revocations.unrecordedIn(view.access(), Limits.RUN_ENTRIES));
    for (Hash device :
        Iterables.concat(
            roster.unrecorded(view.access()), roster.disputed(room.engine.signer.certificate()))) {
      revocationOf(room, device).ifPresent(unrecorded::add);
    }
    if (unrecorded.isEmpty()) {
      return needsLink(room) ? List.of(new Control.Members(List.of(), List.of())) : List.of();
    }
    return unrecorded.stream()
        .limit(Limits.RUN_ENTRIES)
        .<Control>map(
            revocation ->
                new Control.Revoke(
                    revocation,
                    Optional.of(roster.claimOn(revocation.certificate(), view.chain()))))
        .toList();
  }

  private static Optional<Revocation> revocationOf(Room room, Hash device) {
    return room.engine
        .revocations
        .of(device)
        .or(
            () ->
                room.roster().claimsOn(device).stream()
                    .findFirst()
                    .map(step -> ((Control.Revoke) step.control()).revocation()));
  }

  /** An admin's empty change spares every joiner of a version 1 chain from reading all of it. */
  private static boolean needsLink(Room room) {
    View view = room.view();
    return view.roster().proof() == RosterLog.Proof.LOCAL
        && Join.isWorthwhile(view.head().index())
        && view.access().isAdmin(room.engine.user());
  }
}
