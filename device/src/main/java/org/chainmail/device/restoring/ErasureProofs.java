package org.chainmail.device.restoring;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.Appointments;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.RulingProofs;
import org.chainmail.device.chain.StoredChain;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.RestoreNotice;

/** Proves an order to erase to a closed shard, whose chain does not hold it. */
record ErasureProofs(ActiveConversations conversations) {
  /** {@code foundings} lead from the part to the successor that holds the order. */
  LateErasure ofSuccessorsOrder(StoredEntry order, List<Entry> foundings, ConversationId part) {
    ConversationState holder = stateOf(order.entry());
    StoredChain chain = chainOf(holder);
    boolean wasHeld =
        conversations.get(part).state.view().access().charter().held()
            || foundings.stream()
                .anyMatch(
                    it -> RulingProofs.hasRelease(it.header().conversation(), holder.store()));
    Optional<LateErasure.Placed> release =
        wasHeld
            ? holder
                .lastOf(Kind.HOLD, chain.firstIndex(), order.index())
                .map(chain::placed)
                .or(() -> lastHoldIn(foundings.subList(0, foundings.size() - 1)))
                .or(() -> LostHolds.witnessedLifting(part, holder.store()))
            : Optional.empty();
    return new LateErasure(
        foundings,
        Appointments.behind(
            order, Lists.transform(foundings, it -> stateOf(it).view()), holder.store(), Map.of()),
        chain.receipt(),
        chain.placed(order),
        release);
  }

  /** Placed or lifted, in the newest of these parts that has one. */
  private Optional<LateErasure.Placed> lastHoldIn(List<Entry> foundings) {
    return foundings.reversed().stream()
        .map(this::stateOf)
        .flatMap(
            part ->
                LostHolds.witnessedLifting(part.id(), part.store())
                    .or(
                        () ->
                            part.lastOf(
                                    Kind.HOLD,
                                    part.view().origin().oldest(),
                                    part.view().head().index())
                                .map(StoredChain::signed))
                    .stream())
        .findFirst();
  }

  /** The part's own furthest order, if it is among the entries from an index on. */
  Optional<LateErasure> ofLostOrder(ConversationState part, long from, RestoreNotice notice) {
    StoredChain chain = chainOf(part);
    Control furthest = new Control.Erase(part.view().access().erasedBefore());
    Optional<StoredEntry> found = part.lastOf(Kind.ERASE, from, part.view().head().index());
    while (found.isPresent() && !Control.of(found.get().entry()).equals(furthest)) {
      found = part.lastOf(Kind.ERASE, from, found.get().index() - 1);
    }
    return found.map(
        order ->
            new LateErasure(
                List.of(),
                Appointments.behind(order, List.of(part.view()), part.store(), Map.of()),
                chain.receipt(),
                chain.placed(order),
                part.lastOf(Kind.HOLD, from, order.index()).map(chain::placed),
                Optional.of(notice)));
  }

  /**
   * For an order as the witness keeps it. {@code foundings} lead from the part to the one that
   * holds the order, and {@code notice} is needed where there are none.
   */
  static LateErasure ofWitnessedOrder(
      Ruling order, List<Entry> foundings, Optional<RestoreNotice> notice) {
    return new LateErasure(
        foundings,
        order.grounds().appointments(),
        order.receipt(),
        new LateErasure.Placed(order.previous(), order.entry(), order.path()),
        order.grounds().release(),
        notice);
  }

  /** For the part's own order. Empty if it is for an earlier part. */
  static Optional<LateErasure> ofWitnessedOrder(Ruling order, Optional<RestoreNotice> notice) {
    return Control.of(order.entry()) instanceof Control.Erase
        ? Optional.of(ofWitnessedOrder(order, List.of(), notice))
        : Optional.empty();
  }

  /** Under the newest receipt that the device has, since the first one's key may be revoked. */
  LateErasure renewed(LateErasure proof) {
    ActiveConversation holder = conversations.get(proof.receipt().conversation());
    if (proof.isInItsPart()
        || !holder.state.revocationNews().isRevoked().test(proof.receipt().node().id())) {
      return proof;
    }
    holder.gap.refresh();
    long index = proof.order().index();
    return holder.state.entries(index, index).stream()
        .filter(_ -> index > chainOf(holder.state).firstIndex())
        .map(order -> ofSuccessorsOrder(order, proof.foundings(), proof.part()))
        .findAny()
        .orElse(proof);
  }

  private ConversationState stateOf(Entry entry) {
    return conversations.get(entry.header().conversation()).state;
  }

  private static StoredChain chainOf(ConversationState state) {
    return state.chain(Objects.requireNonNull(state.view().receipt()));
  }
}
