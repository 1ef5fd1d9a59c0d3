package org.chainmail.client.people;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Control;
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

  /** As {@link Device#chatWith}. */
  public static CompletableFuture<Conversation> open(Device device, UserId partner) {
    if (partner.equals(device.user())) {
      return CompletableFuture.failedFuture(new ChainmailException("a chat needs a colleague"));
    }
    return device
        .conversations()
        .thenCompose(
            known ->
                current(device.user(), partner, known)
                    .map(chat -> resume(device.conversation(chat.id()), chat, partner))
                    .orElseGet(() -> start(device, partner)));
  }

  // In a chat of two, neither is in charge of the other.
  private static CompletableFuture<Conversation> start(Device device, UserId partner) {
    return device.found(NewConversation.ofAdmins("", List.of(partner))).thenCompose(Chats::saved);
  }

  private static CompletableFuture<Conversation> resume(
      Conversation conversation, Summary chat, UserId partner) {
    return chat.members().containsKey(partner)
        ? CompletableFuture.completedFuture(conversation)
        : saved(conversation.changeMembers(List.of(), List.of(new Control.Seat(partner, true))));
  }

  private static CompletableFuture<Conversation> saved(Send change) {
    return change
        .settled()
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Refused(Refusal reason)) {
                throw new ChainmailException("no chat was opened, because " + reason.explanation());
              }
              return change.conversation();
            });
  }

  /** Those of the user's conversations that a new one with this title would be mistaken for. */
  public static List<Summary> titledLike(UserId self, String title, Collection<Summary> known) {
    return known.stream()
        .filter(it -> !title.isBlank() && Names.same(it.title(), title))
        .filter(it -> it.members().containsKey(self) && isOpen(it))
        .toList();
  }

  private static boolean isOpen(Summary summary) {
    return summary.status().state() != Status.State.FORKED
        && !summary.status().waitingFor().contains(Status.Wait.SUCCESSOR);
  }
}
