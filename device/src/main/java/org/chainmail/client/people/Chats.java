package org.chainmail.client.people;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.Names;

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

  /** Those of the user's conversations that a new one with this title would be mistaken for. */
  public static List<Summary> titledLike(UserId self, String title, Collection<Summary> known) {
    return known.stream()
        .filter(it -> !title.isBlank() && Names.same(it.title(), title))
        .filter(it -> it.members().containsKey(self) && isOpen(it))
        .toList();
  }

  private static boolean isOpen(Summary summary) {
    return summary.successor().isEmpty()
        && summary.status().state() != Status.State.FORKED
        && !summary.status().waitingFor().contains(Status.Wait.SUCCESSOR);
  }
}
