package org.chainmail.device.sending;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.SendId;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.OldChain;
import org.chainmail.protocol.Encoder;

/**
 * The sends that were queued in a successor while older ones had yet to move there. It is kept as a
 * note of the sends that were ahead of them all, since no clock may decide their order.
 */
final class HeldBackSends {
  private static final String NOTE = "ahead-of-moves/";

  private HeldBackSends() {}

  static void beforeQueuing(ConversationState state) {
    OldChain.of(state.view(), state.store())
        .ifPresent(
            _ -> {
              // A part that the device has yet to read may lead to one with sends.
              boolean holdsBack = state.followsPendingSends() || state.unexaminedPart().isPresent();
              if (holdsBack != ahead(state).isPresent()) {
                note(
                    state,
                    Optional.of(state).filter(_ -> holdsBack).map(HeldBackSends::pendingIds));
              }
            });
  }

  /** In order. Call it when the older sends move, after which nothing is held back. */
  static List<Outgoing> takeAll(ConversationState state) {
    Set<SendId> ahead = ahead(state).map(ImmutableSet::copyOf).orElse(null);
    if (ahead == null) {
      return List.of();
    }
    note(state, Optional.empty());
    return pending(state).stream()
        .filter(send -> !ahead.contains(send.id()) && !send.exposed())
        .toList();
  }

  private static Optional<List<SendId>> ahead(ConversationState state) {
    return state
        .store()
        .note(
            NOTE + state.id(),
            in -> in.optional(d -> d.list(id -> SendId.startOf(id.raw(SendId.BYTES)))))
        .flatMap(ids -> ids);
  }

  private static void note(ConversationState state, Optional<List<SendId>> ahead) {
    Encoder out = new Encoder().optional(ahead, (ids, o) -> o.list(ids, SendId::write));
    state.store().putNote(NOTE + state.id(), out.toBytes());
  }

  private static List<SendId> pendingIds(ConversationState state) {
    return pending(state).stream().map(Outgoing::id).toList();
  }

  private static List<Outgoing> pending(ConversationState state) {
    return state.store().pending(state.id(), Integer.MAX_VALUE);
  }
}
