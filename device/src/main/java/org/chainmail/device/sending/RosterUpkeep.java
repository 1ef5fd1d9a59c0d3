package org.chainmail.device.sending;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EarlierCutoffs;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Revocation;

/** The roster entries that a device writes by itself. */
public final class RosterUpkeep {
  private RosterUpkeep() {}

  /** Whether other members need an entry from this device, even if it has nothing to send. */
  public static boolean isUrgent(ConversationState state) {
    RosterLog roster = state.roster();
    return roster.isVerified()
        && (needsLink(state)
            || (!state.isRestored() && !EarlierCutoffs.dueIn(state).isEmpty())
            || (roster.isUnsettled() && !roster.disputed(state.self()).isEmpty()))
        && state.isMember();
  }

  /**
   * What must land before anything else from this device: others take its entries as a sign that it
   * knew of no further revocation.
   */
  static List<Control> due(ConversationState state, Revocations revocations) {
    View view = state.view();
    RosterLog roster = state.roster();
    Set<Revocation> unrecorded = new LinkedHashSet<>(revocations.unrecordedIn(view.access()));
    if (!unrecorded.isEmpty() && removesLeaversNext(state, revocations)) {
      // A device that never wrote here has no entry to vouch for, and a leaver's will have none.
      unrecorded.removeIf(revocation -> view.chain().lastSeq(revocation.certificate()) == 0);
    }
    for (Hash device :
        Iterables.concat(roster.unrecorded(view.access()), roster.disputed(state.self()))) {
      revocationOf(state, revocations, device).ifPresent(unrecorded::add);
    }
    if (unrecorded.isEmpty()) {
      return needsLink(state)
          ? List.of(new Control.Members(List.of(), List.of()))
          : earlierCutoffs(state, revocations);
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

  /** It is asked again what is due once they have gone, and before it sends anything. */
  private static boolean removesLeaversNext(ConversationState state, Revocations revocations) {
    return !state.roster().cutoffs().isUnconfirmed(state.user())
        && !Warrants.departuresDue(state, revocations).isEmpty();
  }

  /** If not, the archived revocations that it needs are being fetched. */
  static boolean canTellWhatIsDue(ConversationState state, Revocations revocations) {
    Access access = state.view().access();
    Iterable<Hash> devices =
        () ->
            Iterables.concat(
                    state.roster().unrecorded(access),
                    state.roster().disputed(state.self()),
                    Iterables.transform(EarlierCutoffs.dueIn(state), EarlierCutoffs.Due::device))
                .iterator();
    return revocations.hasAllOf(access.members().keySet()) && revocations.hasAllOfDevices(devices);
  }

  private static List<Control> earlierCutoffs(ConversationState state, Revocations revocations) {
    List<Control> entries = new ArrayList<>(0);
    for (EarlierCutoffs.Due due :
        Iterables.limit(EarlierCutoffs.dueIn(state), Limits.RUN_ENTRIES)) {
      Control.Cutoff here = state.roster().claimOn(due.device(), state.view().chain());
      revocationOf(state, revocations, due.device())
          .ifPresent(
              it ->
                  entries.add(new Control.Revoke(it, Optional.of(here), Optional.of(due.claim()))));
    }
    return entries;
  }

  private static Optional<Revocation> revocationOf(
      ConversationState state, Revocations revocations, Hash device) {
    return revocations
        .of(device)
        .or(
            () ->
                state.roster().claimsOn(device).stream()
                    .findFirst()
                    .map(step -> ((Control.Revoke) step.control()).revocation()));
  }

  /** An admin's empty change spares every joiner of a version 1 chain from reading all of it. */
  private static boolean needsLink(ConversationState state) {
    View view = state.view();
    return view.roster().proof() == RosterLog.Proof.LOCAL
        && Gap.isLong(view.head().index())
        && view.access().isAdmin(state.user());
  }
}
