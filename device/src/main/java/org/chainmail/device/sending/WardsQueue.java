package org.chainmail.device.sending;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.ConversationId;

/**
 * The sends that wait in a restored part and in any that may follow it, in the order in which they
 * were queued. Only the store knows that order, since no clock may decide it.
 */
record WardsQueue(List<SendId> order, DeviceStore store) {
  static WardsQueue from(ConversationState part) {
    DeviceStore store = part.store();
    Set<ConversationId> parts =
        store.withPendingSends().stream()
            .filter(other -> other.equals(part.id()) || part.parts().mayFollow(other, part.id()))
            .collect(Collectors.toSet());
    return new WardsQueue(store.pendingInAny(parts).stream().map(Outgoing::id).toList(), store);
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
