package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.LaterClaim;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/** A restored part takes no more entries, so members settle its cut-offs in the parts after it. */
public final class EarlierCutoffs {
  private EarlierCutoffs() {}

  /** This device's word on another's entries in an earlier part. */
  public record Due(Hash device, Control.EarlierCutoff claim) {}

  /**
   * The claims that would change an earlier part's cut-offs, and that the device has yet to post.
   */
  public static List<Due> dueIn(ConversationState state) {
    List<Due> due = new ArrayList<>(0);
    for (Seam seam : Seam.allBefore(state.view(), state.store())) {
      View old = seam.old();
      if (old.roster().isUnsettled()
          && seam.isKnown()
          && !old.awaitsDating()
          && state.parts().line(old.id()).contains(state.id())) {
        for (Hash device : old.roster().disputed(state.self())) {
          due.add(
              new Due(
                  device,
                  new Control.EarlierCutoff(old.id(), old.roster().claimOn(device, old.chain()))));
        }
      }
    }
    due.removeIf(it -> isPosted(it, state));
    return due;
  }

  private static boolean isPosted(Due due, ConversationState state) {
    return state.view().roster().claimsOn(due.device).stream()
        .filter(step -> step.device().equals(state.device()))
        .anyMatch(
            step -> ((Control.Revoke) step.control()).earlier().equals(Optional.of(due.claim)));
  }

  /** Gives a restored part the claims on it that its successors hold. False if it had them. */
  public static boolean collect(ConversationState old) {
    List<LaterClaim> claims = on(old.view(), old.parts());
    boolean isNews = !claims.equals(old.view().roster().laterClaims());
    if (isNews) {
      old.put(old.roster().withLaterClaims(claims, old.view().chain()));
    }
    return isNews;
  }

  /** The earlier parts that have yet to collect what this one holds. */
  public static List<ConversationId> uncollected(ConversationState state) {
    return Seam.allBefore(state.view(), state.store()).stream()
        .map(Seam::old)
        .filter(old -> !on(old, state.parts()).equals(old.roster().laterClaims()))
        .map(View::id)
        .toList();
  }

  private static List<LaterClaim> on(View old, WardParts parts) {
    return parts.line(old.id()).stream()
        .skip(1)
        .filter(_ -> !old.chain().isEmpty())
        .map(parts.store()::view)
        .filter(Objects::nonNull)
        .flatMap(
            later ->
                later.roster().earlierCutoffs().stream()
                    .flatMap(step -> asClaimOn(old, step, later).stream()))
        .toList();
  }

  /** Anyone may doubt. To vouch, one must have been a member then, and be in good standing now. */
  private static Optional<LaterClaim> asClaimOn(View old, RosterStep step, View later) {
    Control.Revoke revoke = (Control.Revoke) step.control();
    boolean mayVouch =
        old.access().isMember(step.sender()) && later.roster().cutoffs().upholds(step);
    return revoke
        .earlier()
        .filter(it -> it.part().equals(old.id()))
        .map(Control.EarlierCutoff::cutoff)
        .map(it -> mayVouch ? it : new Control.Cutoff(it.stands(), 0, it.doubtedFrom()))
        .map(it -> new LaterClaim(step.sender(), step.device(), revoke.revocation(), it));
  }
}
