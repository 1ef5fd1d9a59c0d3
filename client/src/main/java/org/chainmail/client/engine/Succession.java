package org.chainmail.client.engine;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Alarm;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Status;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.heads.RosterChange;

/**
 * Who belongs in the successor of a frozen conversation: nobody who was removed on any branch, or
 * in entries that a restore has lost. The founder leaves out those that the witness knows of, and
 * the other devices remove the rest.
 */
final class Succession {

  private Succession() {}

  /**
   * For a device that has just caught up as far as it can.
   *
   * @param removals from any branch, this device's own included; empty if no witness answered
   */
  static void describe(
      Room room, Optional<List<RosterChange>> removals, CompletableFuture<NewConversation> result) {
    Steps steps = room.engine.steps;
    View view = room.view();
    UserId self = room.engine.user();
    Set<UserId> removed = removedElsewhere(room, removals.orElse(List.of()));
    Status status = Summaries.of(room).status();
    if (!view.access().isAdmin(self) || view.roster().cutoffs().isUnconfirmed(self)) {
      steps.fail(result, "only an admin can continue a conversation in a successor");
    } else if (!status.isStopped() && status.missing().isEmpty()) {
      steps.fail(result, "this conversation is in order, so it needs no successor: go on in it");
    } else if (removals.isEmpty() && !view.standing().isForked() && hasWitness(room)) {
      steps.fail(
          result,
          "no witness answered, so this device cannot tell who was removed in the entries that the"
              + " relay lacks: try again, or start a new conversation with the members you choose");
    } else if (removed.contains(self)) {
      steps.fail(
          result,
          "you were removed by an entry that this device lacks, so another admin must continue it");
    } else if (!view.isTrusted()) {
      steps.fail(result, "nobody has confirmed this device's list of members: use another device");
    } else {
      List<Control.Seat> seats = new ArrayList<>();
      view.access()
          .members()
          .minusAll(removed)
          .minusAll(view.roster().cutoffs().unconfirmed())
          .forEach((user, member) -> seats.add(new Control.Seat(user, member.admin())));
      steps.complete(
          result, new NewConversation(view.keyring().title(), seats, Optional.of(citation(room))));
    }
  }

  private static boolean hasWitness(Room room) {
    return !room.engine.setup.credentials().witnesses().isEmpty();
  }

  private static Control.Predecessor citation(Room room) {
    Optional<Alarm.Fork> fork = room.view().standing().fork();
    long index = Math.max(0, fork.map(Alarm.Fork::agreedAtMost).orElse(room.view().head().index()));
    Head lastAgreed = new Head(index, Objects.requireNonNullElse(room.hashAt(index), Hash.ZERO));
    Hash evidence = fork.map(alarm -> alarm.evidence().digest()).orElse(Hash.ZERO);
    return new Control.Predecessor(room.id, lastAgreed, evidence);
  }

  private static Set<UserId> removedElsewhere(Room room, List<RosterChange> removals) {
    Set<UserId> removed = new HashSet<>();
    for (RosterChange change : removals) {
      boolean held = change.index() >= room.view().origin().oldest();
      List<UserId> removedHere = removedAt(room, change.index());
      for (UserId user : change.removed()) {
        Access.Member member = room.view().access().members().get(user);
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
  static void review(Room successor, Control.Predecessor cited) {
    successor.until(
        () -> {
          if (!successor.fetcher.isLevel()) {
            return successor.view().standing().isForked();
          }
          Access access = successor.view().access();
          Set<UserId> missed =
              missedByFounder(successor.engine.room(cited.conversation()), cited.lastAgreed());
          // Whoever was added later was added on purpose.
          missed.retainAll(
              Maps.filterValues(access.members(), member -> member.admittedAt() == 0).keySet());
          if (!access.isAdmin(successor.engine.user())) {
            missed.retainAll(Set.of(successor.engine.user()));
          }
          if (!missed.isEmpty()) {
            successor.outbox.enqueueOwn(new Control.Members(List.copyOf(missed), List.of()));
          }
          return true;
        });
  }

  private static Set<UserId> missedByFounder(Room old, Head lastAgreed) {
    Set<UserId> missed = new TreeSet<>();
    if (old.view().head().index() < lastAgreed.index() && !old.view().standing().isForked()) {
      return missed; // It is this device that lacks entries.
    }
    long known = lastAgreed.hash().equals(old.hashAt(lastAgreed.index())) ? lastAgreed.index() : 0;
    old.engine.store.rosterIndexes(old.id).stream()
        .filter(index -> index > known)
        .forEach(index -> missed.addAll(removedAt(old, index)));
    missed.removeIf(old.view().access()::isMember);
    return missed;
  }

  private static List<UserId> removedAt(Room room, long index) {
    for (StoredEntry stored : room.engine.store.entries(room.id, index, index)) {
      if (stored.changesRoster()
          && Seats.controlOf(stored.entry()) instanceof Control.Members change) {
        return change.removed();
      }
    }
    return List.of();
  }
}
