package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * A change of members as a command or a program asks for it. It is one entry, so all of it happens
 * or none.
 *
 * @param admin whether those who are added are admins. Null leaves a member's rights as they are
 */
record MemberChange(List<UserId> removed, List<UserId> added, @Nullable Boolean admin) {
  MemberChange {
    removed = removed.stream().distinct().toList();
    added = added.stream().distinct().toList();
    if (removed.isEmpty() && added.isEmpty()) {
      throw new CommandFailure("Name somebody to add or to remove.");
    }
    if (added.stream().anyMatch(removed::contains)) {
      throw new CommandFailure("One change cannot both add and remove the same person.");
    }
  }

  Send send(DeviceAction action, Device device, Conversation conversation)
      throws InterruptedException, ExecutionException {
    return send(action, device, conversation, Optional.empty());
  }

  Send send(DeviceAction action, Device device, Conversation conversation, Optional<SendId> id)
      throws InterruptedException, ExecutionException {
    if (id.isPresent() && device.outcome(id.get()).get().isPresent()) {
      List<Control.Seat> seats = added.stream().map(user -> seat(user, Optional.empty())).toList();
      return conversation.changeMembers(removed, seats, false, id.get());
    }
    // Before the summary, since an addition may land at any moment.
    List<UserId> coming = conversation.comingMembers().get();
    boolean current =
        (!added.isEmpty() || !nonMembers(newest(device, conversation), coming).isEmpty())
            && action.catchesUp(conversation);
    // Before the summary, which lists a returner until the ward has recorded that they had left.
    List<UserId> departed = current ? conversation.departed().get() : List.of();
    Optional<Summary> known = newest(device, conversation);
    // The chain allows removing a stranger, and a mistyped name must not pass for a removal.
    if (!nonMembers(known, coming).isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "This device knows of no member '%s' there, so nothing was changed. 'chainmail status CONV' lists the members."
              .formatted(Joiner.on("' or '").join(nonMembers(known, coming))));
    }
    // A seat that changes nothing would cost the removal beside it, if a rival removed its holder.
    boolean sparing = current && !removed.isEmpty();
    List<Control.Seat> seats =
        added.stream()
            .map(user -> seat(user, known))
            .filter(seat -> !(sparing && isHeld(seat, known)) || departed.contains(seat.user()))
            .toList();
    return id.isPresent()
        ? conversation.changeMembers(removed, seats, admin == null, id.get())
        : conversation.changeMembers(removed, seats, admin == null);
  }

  boolean undoes(RosterStep step, UserId author) {
    if (!(step.control() instanceof Control.Members made)) {
      return false;
    }
    // A removal must not be lost for the sake of an addition beside it.
    List<UserId> checked = removed.isEmpty() ? added : List.of();
    for (Control.Seat seat : made.added()) {
      // An admin must not put off their removal by seating themselves again and again.
      boolean isWanted = step.admitted().contains(seat.user()) || step.sender().equals(author);
      boolean hasOtherRights = admin != null && admin != seat.admin();
      if ((isWanted && removed.contains(seat.user()))
          || (hasOtherRights && checked.contains(seat.user()))) {
        return true;
      }
    }
    return made.removed().stream().anyMatch(checked::contains);
  }

  /** After a restore the change lands in the newest part, whichever was named. */
  private static Optional<Summary> newest(Device device, Conversation named) {
    return DeviceAction.stored(Successors.onFrom(device, named).getLast());
  }

  static boolean namedAStranger(Outcome outcome) {
    return outcome.equals(new Outcome.Refused(Refusal.UNKNOWN_USER));
  }

  /** If that is why a founding or a change was refused. */
  static void tellWhoIsNotOnStaff(
      DeviceAction action, Device device, List<UserId> users, Outcome outcome)
      throws InterruptedException, ExecutionException {
    if (namedAStranger(outcome)) {
      action.tell(
          "These users are not on the staff, and have no enrolled device: %s. Check the names, or invite them first."
              .formatted(
                  Joiner.on(", ").join(action.await(device.colleagues().notOnStaff(users)))));
    }
  }

  private List<UserId> nonMembers(Optional<Summary> known, List<UserId> coming) {
    return removed.stream()
        .filter(user -> !coming.contains(user))
        .filter(user -> known.filter(it -> it.members().containsKey(user)).isEmpty())
        .toList();
  }

  private static boolean isHeld(Control.Seat seat, Optional<Summary> known) {
    return known
        .filter(
            it ->
                it.members().containsKey(seat.user())
                    && !it.unconfirmed().contains(seat.user())
                    && it.isAdmin(seat.user()) == seat.admin())
        .isPresent();
  }

  /** Confirming someone does not confirm the rights that a revoked device gave them. */
  private Control.Seat seat(UserId user, Optional<Summary> known) {
    boolean isAdmin =
        known.filter(it -> it.isAdmin(user) && !it.unconfirmed().contains(user)).isPresent();
    return new Control.Seat(user, Objects.requireNonNullElse(admin, isAdmin));
  }
}
