package org.chainmail.device.conversation;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.client.Alarm;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Status;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.chain.SuccessorSeats;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.host.Callback;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/**
 * Who belongs in the successor of a frozen conversation: nobody who was removed on any branch, or
 * in entries that a restore has lost. The founder leaves out those that the witness knows of, and
 * the other devices remove the rest.
 */
public final class ManualSuccessor {

  private ManualSuccessor() {}

  /**
   * For a device that has just caught up as far as it can.
   *
   * @param kept from any branch, this device's own included; empty if no witness answered
   */
  public static void describe(
      ActiveConversation old,
      Optional<Kept> kept,
      boolean hasWitness,
      List<UserId> leavers,
      Callback<NewConversation> result) {

    ConversationState state = old.state;
    Status status = old.summary().status();
    View view = state.view();
    UserId self = state.user();
    Cutoffs cutoffs = state.roster().cutoffs();
    Set<UserId> removed = removedElsewhere(state, kept.orElse(Kept.NOTHING).removals());

    Optional<ConversationId> earlier =
        Continuations.of(view, state.store())
            .filter(next -> !removed.contains(founderOf(next, state)));
    boolean restorable = state.isRestored() || (old.gap.isClosed() && !view.standing().isForked());
    if (!view.access().isAdmin(self)
        || cutoffs.isUnconfirmed(self)
        || cutoffs.isUnconfirmedAdmin(self)) {
      result.fail("only an admin can continue a conversation in a successor");
    } else if (earlier.isPresent()) {
      result.fail(
          "%s has continued it already: go on in %s"
              .formatted(founderOf(earlier.get(), state), earlier.get()));
    } else if (restorable && !old.hasFalseSuccessor()) {
      result.fail(
          "the relay was restored from a backup, and this conversation goes on by itself once the"
              + " operator has run 'chainmail cluster resume': send in it as before");
    } else if (!status.isStopped() && status.missing().isEmpty()) {
      result.fail("this conversation is in order, so it needs no successor: go on in it");
    } else if (kept.map(Kept::mayLackLosses).orElse(true)
        && !view.standing().isForked()
        && hasWitness) {
      result.fail(
          (kept.isEmpty() ? "no witness" : "only one of its two witnesses")
              + " answered, so this device cannot tell who was removed in the entries that the"
              + " relay lacks: try again, or start a new conversation with the members you choose");
    } else if (removed.contains(self)) {
      result.fail(
          "you were removed by an entry that this device lacks, so another admin must continue it");
    } else if (!view.isTrusted()) {
      result.fail("nobody has confirmed this device's list of members: use another device");
    } else if (Titles.isLocked(state)) {
      result.fail("this device lacks the key to the title: use another device");
    } else {
      List<Control.Seat> seats =
          SuccessorSeats.of(state).stream()
              .filter(seat -> !removed.contains(seat.user()) && !leavers.contains(seat.user()))
              .toList();
      result.accept(
          new NewConversation(
              view.title(), seats, Optional.of(citation(state, kept.orElse(Kept.NOTHING)))));
    }
  }

  private static UserId founderOf(ConversationId successor, ConversationState old) {
    return old.store().entries(successor, 0, 0).getFirst().entry().sender().subject();
  }

  private static Control.Predecessor citation(ConversationState state, Kept kept) {
    Optional<Alarm.Fork> fork = state.view().standing().fork();
    long index =
        Math.max(0, fork.map(Alarm.Fork::agreedAtMost).orElse(state.view().head().index()));
    Head lastAgreed = new Head(index, Objects.requireNonNullElse(state.hashAt(index), Hash.ZERO));
    Hash evidence = fork.map(alarm -> alarm.evidence().digest()).orElse(Hash.ZERO);
    boolean heldElsewhere =
        kept.of(Kind.HOLD).stream()
            .map(Ruling::head)
            .filter(hold -> hold.index() >= state.view().origin().oldest())
            .anyMatch(hold -> !hold.hash().equals(state.hashAt(hold.index())));
    return new Control.Predecessor(
        state.id(),
        lastAgreed,
        evidence,
        Optional.empty(),
        heldElsewhere || LostHolds.binds(state.view(), state.store())
            ? Control.Predecessor.Terms.SOLE_AND_HELD
            : Control.Predecessor.Terms.SOLE);
  }

  private static Set<UserId> removedElsewhere(
      ConversationState state, List<RosterChange> removals) {
    Set<UserId> removed = new HashSet<>();
    for (RosterChange change : removals) {
      boolean held = change.index() >= state.view().origin().oldest();
      List<UserId> removedHere = removedAt(state, change.index());
      for (UserId user : change.removed()) {
        Access.Member member = state.view().access().members().get(user);
        boolean undone =
            member != null
                && member.admittedAt() >= change.index()
                && (!held || removedHere.contains(user));
        if (!undone) {
          removed.add(user);
        }
      }
    }
    return removed;
  }

  /**
   * The device has just met a successor. Once it has all of it, it repeats what the founder missed.
   */
  public static void review(
      ActiveConversation successor, Control.Predecessor cited, ActiveConversations all) {
    successor.waiters.until(
        () -> {
          if (!successor.gap.isLevel()) {
            return successor.state.view().standing().isForked();
          }
          Access access = successor.state.view().access();
          Set<UserId> missed =
              missedByFounder(all.get(cited.conversation()).state, cited.lastAgreed());
          // Whoever was added later was added on purpose.
          missed.retainAll(
              Maps.filterValues(access.members(), member -> member.admittedAt() == 0).keySet());
          if (!access.isAdmin(successor.state.user())) {
            missed.retainAll(Set.of(successor.state.user()));
          }
          if (!missed.isEmpty()) {
            successor.outbox().enqueueOwn(new Control.Members(List.copyOf(missed), List.of()));
          }
          return true;
        });
  }

  private static Set<UserId> missedByFounder(ConversationState old, Head lastAgreed) {
    Set<UserId> missed = new TreeSet<>();
    if (old.view().head().index() < lastAgreed.index() && !old.view().standing().isForked()) {
      return missed; // It is this device that lacks entries.
    }
    long known = lastAgreed.hash().equals(old.hashAt(lastAgreed.index())) ? lastAgreed.index() : 0;
    old.rosterIndexes().stream()
        .filter(index -> index > known)
        .forEach(index -> missed.addAll(removedAt(old, index)));
    missed.removeIf(old.view().access()::isMember);
    return missed;
  }

  private static List<UserId> removedAt(ConversationState state, long index) {
    for (StoredEntry stored : state.entries(index, index)) {
      if (stored.changesRoster()
          && Seats.controlOf(stored.entry()) instanceof Control.Members change) {
        return change.removed();
      }
    }
    return List.of();
  }
}
