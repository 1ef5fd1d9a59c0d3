package org.chainmail.device.sending;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Function;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.keys.Titles;
import org.chainmail.protocol.ConversationId;

/** Release 0.5.0 kept the title that a send was addressed to in a note beside it. */
public final class NotedTitles {
  private NotedTitles() {}

  /** It bound a message to no patient, so one is taken from the title that its author had seen. */
  public static void bindToPatients(
      DeviceStore store, Function<ConversationId, ConversationState> states) {
    for (Outgoing send : store.pendingInAny(store.withPendingSends())) {
      if (send.stamp() == null
          && send.conditions().isEmpty()
          && send.intent() instanceof Outgoing.Post post
          && !post.skipped().contains(0)
          && Content.goesByTitle(post.payload())) {
        ConversationState state = states.apply(send.conversation());
        String title = Titles.asSeenAt(post.seen(), state).orElseGet(() -> state.view().title());
        if (!title.isEmpty()) {
          store.put(send.requiring(List.of(new Condition.About(Patient.inTitle(title)))));
        }
      }
    }
  }

  public static void moveIntoSends(DeviceStore store) {
    if (store.note("addressed-until") == null) {
      return;
    }
    for (Outgoing send : store.pendingInAny(store.withPendingSends())) {
      store
          .note(
              "addressed-to/" + send.id() + "/" + send.expiresAtMillis(),
              in -> new Condition.Titled(new String(in.blob(), UTF_8)))
          .ifPresent(title -> store.put(send.requiring(List.of(title))));
    }
  }
}
