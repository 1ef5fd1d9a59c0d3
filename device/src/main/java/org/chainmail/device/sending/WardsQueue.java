package org.chainmail.device.sending;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.OldChain;
import org.chainmail.protocol.ConversationId;

/**
 * The sends that wait in a restored part and in any that may follow it, in the order in which they
 * were queued. Only the store knows that order, since no clock may decide it.
 */
record WardsQueue(List<SendId> order, DeviceStore store) {
  static WardsQueue from(ConversationId part, DeviceStore store) {
    Set<ConversationId> parts =
        store.withPendingSends().stream()
            .filter(other -> other.equals(part) || mayFollow(other, part, store))
            .collect(Collectors.toSet());
    return new WardsQueue(store.pendingInAny(parts).stream().map(Outgoing::id).toList(), store);
  }

  private static boolean mayFollow(ConversationId other, ConversationId part, DeviceStore store) {
    View view = store.view(other);
    return view == null
        || view.chain().isEmpty()
        || OldChain.of(view, store)
            .map(chain -> chain.old().id())
            .filter(before -> before.equals(part) || mayFollow(before, part, store))
            .isPresent();
  }

  /** Queues them again in that order, wherever each is now. What may have left stays in front. */
  void putLast() {
    for (SendId id : order) {
      Outgoing send = store.outgoing(id);
      if (send != null && send.isPending() && !send.exposed() && !SendOutcomes.isFounding(send)) {
        store.forget(id);
        store.put(send);
      }
    }
  }
}
