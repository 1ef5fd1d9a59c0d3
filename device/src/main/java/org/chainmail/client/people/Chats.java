package org.chainmail.client.people;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.UserId;

/**
 * Two people have one chat. They may have more conversations, since both can start one at the same
 * moment, and whoever leaves one cannot return unasked. Both then pick the same one to go on in.
 */
public final class Chats {
  private Chats() {}

  /** The one to write in. If the partner has left it, they must first be added again. */
  public static Optional<Summary> current(UserId self, UserId partner, Collection<Summary> known) {
    return known.stream()
        .filter(chat -> chat.partner().equals(Optional.of(partner)) && isOpen(chat))
        .filter(chat -> chat.members().containsKey(self))
        .filter(chat -> chat.members().containsKey(partner) || chat.isAdmin(self))
        .min(
            Comparator.comparing((Summary chat) -> !chat.members().containsKey(partner))
                .thenComparing(chat -> chat.id().toString()));
  }

  /** Whether messages can still be written there. Those that wait for the operator are kept. */
  public static boolean isOpen(Summary summary) {
    Set<Status.Wait> waits = summary.status().waitingFor();
    return summary.successor().isEmpty()
        && summary.status().state() != Status.State.FORKED
        && (!waits.contains(Status.Wait.SUCCESSOR) || waits.contains(Status.Wait.OPERATOR));
  }
}
