package org.chainmail.device.restoring;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.link.Requests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.LateHold;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.ShowReceipt;

/**
 * The keeper's device tells an earlier part's shard of a hold. An admin could otherwise have that
 * part erased from a successor of her own, in which there is none.
 */
public record HoldCourier(
    UserId user,
    ActiveConversations conversations,
    WardParts wardParts,
    KnownDecrees decrees,
    Requests requests) {

  /** The parts before this one that there is a hold to tell of. */
  List<ConversationId> heldBefore(ConversationId holder) {
    return wardParts.before(holder).stream().filter(part -> holdOn(part).isPresent()).toList();
  }

  /** {@code then} hears whether the shard took it, or there was none. */
  void give(ConversationId part, Consumer<Boolean> then) {
    LateHold hold = holdOn(part).orElse(null);
    if (hold == null) {
      then.accept(true);
      return;
    }
    ShowReceipt.Builder shown = ShowReceipt.newBuilder().setLateHold(Protos.bytes(hold.encode()));
    requests.ask(
        part.shard(),
        DeviceFrame.newBuilder().setShowReceipt(shown),
        reply -> then.accept(reply.hasDone()));
  }

  private Optional<LateHold> holdOn(ConversationId part) {
    if (!decrees.policy().flatMap(RecordsPolicy::keeper).equals(Optional.of(user))) {
      return Optional.empty();
    }
    List<View> later =
        wardParts.line(part).stream()
            .skip(1)
            .flatMap(id -> Optional.ofNullable(conversations.view(id)).stream())
            .toList();
    return later.reversed().stream()
        .filter(view -> view.access().charter().held())
        .findFirst()
        .filter(_ -> LostHolds.binds(later.getLast(), wardParts.store()))
        .map(holder -> new LateHold(part, holder.id(), holder.head().index()));
  }
}
