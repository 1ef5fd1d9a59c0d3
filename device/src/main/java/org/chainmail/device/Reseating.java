package org.chainmail.device;

import com.google.common.base.Joiner;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.queue.Attempt;
import org.chainmail.device.queue.Deed;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** Words a request's change of members for the conversation as it stands. */
public record Reseating(Turn turn) {
  /** The chain allows removing a stranger, and a mistyped name must not pass for a removal. */
  public static final class NoSuchMember extends ChainmailException {
    private static final long serialVersionUID = 1;

    NoSuchMember(List<UserId> strangers) {
      super(
          "This device knows of no member '%s' there, so nothing was changed. 'chainmail status CONV' lists the members."
              .formatted(Joiner.on("' or '").join(strangers)));
    }
  }

  void change(Deed.Members change) {
    List<Control.Seat> seats = turn.isRepeat() ? change.seats() : awaitSeats(change);
    turn.changing().changeMembers(change.removed(), seats, turn.id(), turn.attempt());
  }

  private List<Control.Seat> awaitSeats(Deed.Members change) {
    ConversationCore ward = turn.newest();
    if (change.added().isEmpty() && strangersAmong(change.removed()).isEmpty()) {
      var _ = turn.attempt().<Summary>awaitBriefly("current", ward::catchUp);
    } else {
      turn.awaitCurrent();
    }
    // A seat depends on how an earlier change of that person ends.
    if (!change.added().isEmpty()
        && ward.unsentChanges().stream().anyMatch(it -> it.outcome().equals(Outcome.PENDING))) {
      throw new Attempt.NotYet();
    }
    if (!strangersAmong(change.removed()).isEmpty()) {
      throw new NoSuchMember(strangersAmong(change.removed()));
    }
    Summary known = ward.history().summary();
    List<Control.Seat> seats =
        change.added().stream()
            .map(user -> seat(user, change.admin(), known))
            .filter(seat -> change.removed().isEmpty() || !endangersRemoval(seat, known))
            .toList();
    return change.admin().isEmpty() ? ward.withoutLapsedRights(seats) : seats;
  }

  /**
   * A seat that changes nothing would cost the removal beside it, if a rival removed its holder.
   * One that a later change has overruled would have had no lasting effect.
   */
  private boolean endangersRemoval(Control.Seat seat, Summary known) {
    boolean isHeld =
        known.members().containsKey(seat.user())
            && !known.unconfirmed().contains(seat.user())
            && known.isAdmin(seat.user()) == seat.admin()
            && !turn.newest().departed().contains(seat.user());
    Outgoing.Intent alone = new Outgoing.Change(new Control.Members(List.of(), List.of(seat)));
    return isHeld || new ConditionJudge(turn.parts()).undoes(alone, turn.awaitSince());
  }

  private List<UserId> strangersAmong(List<UserId> users) {
    List<UserId> coming = turn.newest().comingMembers();
    Optional<Summary> known = turn.newest().summary();
    return users.stream()
        .filter(user -> !coming.contains(user))
        .filter(user -> known.filter(it -> it.members().containsKey(user)).isEmpty())
        .toList();
  }

  /** Confirming someone does not confirm the rights that a revoked device gave them. */
  private static Control.Seat seat(UserId user, Optional<Boolean> admin, Summary known) {
    return new Control.Seat(
        user, admin.orElse(known.isAdmin(user) && !known.unconfirmed().contains(user)));
  }
}
