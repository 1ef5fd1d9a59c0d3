package org.chainmail.device.restoring;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.chain.StoredChain;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** Proves an order to erase to a closed shard, whose chain does not hold it. */
record ErasureProofs(ActiveConversations conversations) {
  /** {@code foundings} lead from the part to the successor that holds the order. */
  LateErasure ofSuccessorsOrder(StoredEntry order, List<Entry> foundings, ConversationId part) {
    ConversationState holder = stateOf(order.entry());
    StoredChain chain = chainOf(holder);
    Optional<LateErasure.Placed> release =
        conversations.get(part).state.view().access().charter().held()
            ? holder
                .lastOf(Kind.HOLD, chain.firstIndex(), order.index())
                .map(it -> placed(it, chain))
                .or(() -> lastHoldIn(foundings.subList(0, foundings.size() - 1)))
            : Optional.empty();
    return new LateErasure(
        foundings,
        appointments(order.entry(), order.index(), Lists.transform(foundings, this::stateOf)),
        chain.receipt(),
        placed(order, chain),
        release);
  }

  /** Placed or lifted, in the newest of these parts that has one. */
  private Optional<LateErasure.Placed> lastHoldIn(List<Entry> foundings) {
    return foundings.reversed().stream()
        .map(this::stateOf)
        .flatMap(
            part ->
                part
                    .lastOf(Kind.HOLD, part.view().origin().oldest(), part.view().head().index())
                    .stream())
        .findFirst()
        .map(stored -> placed(stored, List.of()));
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
                appointments(order.entry(), order.index(), List.of(part)),
                chain.receipt(),
                placed(order, chain),
                part.lastOf(Kind.HOLD, from, order.index()).map(it -> placed(it, chain)),
                Optional.of(notice)));
  }

  /** For the part's own order, as the witness keeps it. Empty if it is for an earlier part. */
  Optional<LateErasure> ofWitnessedOrder(Ruling order, RestoreNotice notice) {
    return Control.of(order.entry()) instanceof Control.Erase
        ? Optional.of(
            new LateErasure(
                List.of(),
                List.of(),
                order.receipt(),
                placed(order),
                Optional.empty(),
                Optional.of(notice)))
        : Optional.empty();
  }

  /** For a successor's order, with what this device knows of how its author came to rule. */
  LateErasure ofWitnessedOrder(Ruling order, List<Entry> foundings) {
    List<Entry> held =
        foundings.stream()
            .takeWhile(it -> conversations.headIndex(it.header().conversation()) >= 0)
            .toList();
    LateErasure.Placed placed = placed(order);
    return new LateErasure(
        foundings,
        appointments(order.entry(), placed.index(), Lists.transform(held, this::stateOf)),
        order.receipt(),
        placed,
        lastHoldIn(held.subList(0, Math.min(held.size(), foundings.size() - 1))));
  }

  private static LateErasure.Placed placed(Ruling ruling) {
    return new LateErasure.Placed(ruling.previous(), ruling.entry(), ruling.path());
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

  /**
   * Back from the order: each appointment of whoever made the later one, and the newest policy.
   * Before an heir's it takes every change of members, to show that no admin was left.
   */
  private static List<LateErasure.Placed> appointments(
      Entry order, long index, List<ConversationState> parts) {
    List<LateErasure.Placed> found = new ArrayList<>();
    UserId admin = order.sender().subject();
    boolean hasPolicy = false;
    boolean inherited = false;
    for (ConversationState part : parts.reversed()) {
      boolean holdsOrder = part.id().equals(order.header().conversation());
      for (RosterStep step : part.roster().steps().reversed()) {
        if (holdsOrder && step.index() > index) {
          continue;
        }
        boolean seats = Seats.addedBy(step.control()).contains(new Control.Seat(admin, true));
        inherited |= seats && step.warrant().orElse(null) instanceof Warrant.Vacancy;
        boolean appoints =
            inherited ? step.control() instanceof Control.Members : seats && step.needsAdmin();
        boolean policy = !hasPolicy && step.warrant().orElse(null) instanceof RecordsPolicy;
        admin = appoints ? step.sender() : admin;
        hasPolicy |= policy;
        if (appoints || policy) {
          part.entries(step.index(), step.index())
              .forEach(stored -> found.addFirst(placed(stored, List.of())));
        }
      }
    }
    return found;
  }

  private ConversationState stateOf(Entry entry) {
    return conversations.get(entry.header().conversation()).state;
  }

  private static StoredChain chainOf(ConversationState state) {
    return state.chain(Objects.requireNonNull(state.view().receipt()));
  }

  private static LateErasure.Placed placed(StoredEntry stored, StoredChain chain) {
    return placed(
        stored, Merkle.path(chain.tree(), stored.index(), chain.receipt().head().index() + 1));
  }

  private static LateErasure.Placed placed(StoredEntry stored, List<Hash> path) {
    return new LateErasure.Placed(
        new Head(stored.index() - 1, stored.previous()), stored.entry(), path);
  }
}
