package org.chainmail.device.sending;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;

/**
 * A chat puts its partner's departure off, and would carry it out on becoming a ward. Only an admin
 * can make it one, so an admin first settles the departures of whoever has returned.
 */
record Returns(Access access, List<Revocation> putOff) {
  static Returns in(ConversationState state, Revocations revocations) {
    Access access = state.view().access();
    Cutoffs cutoffs = state.roster().cutoffs();
    // Seating them again would also confirm them.
    return new Returns(
        access,
        state.view().isChat() && access.isAdmin(state.user())
            ? revocations.departuresIn(access).stream()
                .filter(it -> !cutoffs.isUnconfirmed(it.subject()))
                .filter(it -> !cutoffs.isUnconfirmedAdmin(it.subject()))
                .toList()
            : List.of());
  }

  /** A founding that was made on an old list lacks departures from before it lands. */
  static Returns missedBy(Control.Found found, Access founded, Revocations revocations) {
    // A successor must still drop those whom its predecessor would have.
    return new Returns(
        founded, found.predecessor().isEmpty() ? revocations.departuresIn(founded) : List.of());
  }

  Optional<Control> settle(List<Certificate> devices, DirectoryLookups directory) {
    Predicate<UserId> isBack =
        user ->
            directory.isAwaited(user) || devices.stream().anyMatch(it -> it.subject().equals(user));
    List<Revocation> over = putOff.stream().filter(it -> isBack.test(it.subject())).toList();
    List<UserId> back = over.stream().map(Revocation::subject).distinct().toList();
    List<Control.Seat> seats =
        back.stream().map(user -> new Control.Seat(user, access.isAdmin(user))).toList();
    return over.isEmpty()
        ? Optional.empty()
        : Optional.of(new Control.Members(List.of(), seats, back).with(over));
  }
}
