package org.chainmail.device.content;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.keys.Titles;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** Tells a one-to-one chat from a group. */
public final class Partners {
  private Partners() {}

  /** The other user, if it has no title and nobody but the two has ever been a member. */
  public static Optional<UserId> in(ConversationState state) {
    return state.view().keyring().keys().isEmpty() ? Optional.empty() : evenIfLocked(state);
  }

  /** Also on a device that has no key, which goes by the length of the sealed title. */
  public static Optional<UserId> evenIfLocked(ConversationState state) {
    View view = state.view();
    Set<UserId> members = view.chosenMembers();
    // Without the beginning there is no knowing who has left.
    if (!view.isChat()
        || (members.size() < 2 && view.origin().oldest() > 0)
        || Titles.hasOne(state)
        || Titles.isInDoubt(state)) {
      return Optional.empty();
    }
    Set<UserId> everyone = new HashSet<>(members);
    for (long index : state.rosterIndexes()) {
      state.entries(index, index).stream()
          .map(stored -> Seats.controlOf(stored.entry()))
          .filter(
              control ->
                  !(control instanceof Control.Members change && change.warrant().isPresent()))
          .forEach(control -> everyone.addAll(Seats.usersAddedBy(control)));
    }
    return everyone.remove(state.user()) && everyone.size() == 1
        ? everyone.stream().findAny()
        : Optional.empty();
  }
}
