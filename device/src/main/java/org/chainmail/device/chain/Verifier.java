package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.store.View;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.wire.relay.Delivery;
import org.jspecify.annotations.Nullable;

/** Checks signatures and receipts, and turns a clash of receipts into evidence if it can. */
public record Verifier(
    Trust trust,
    Steps steps,
    Revocations revocations,
    RelayConnection relay,
    Requests requests,
    Listeners listeners,
    Consumer<Evidence> onFork) {

  public boolean isRevoked(Hash certificate) {
    return revocations.isRevoked(certificate);
  }

  /**
   * Whether an authentic receipt can show that entries are missing. A revoked key must hold up no
   * live conversation, but what it signed for may well be what a restore has lost.
   */
  public boolean canOwe(ConversationState state, Receipt receipt) {
    return !isRevoked(receipt.node().id()) || state.isRestored();
  }

  /** The first whose entry was not signed for its position. */
  public <T> Optional<T> firstForged(
      List<T> all, Function<T, Entry> entry, Function<T, Head> head) {
    return steps
        .inBulk(all)
        .filter(it -> !entry.apply(it).isAuthentic(head.apply(it), trust))
        .findFirst();
  }

  /** Null if its node is revoked: such a receipt proves nothing, for or against. */
  public @Nullable Receipt receiptOf(ConversationId id, Delivery delivery) throws BrokenChain {
    long index = Protos.index(delivery.getIndex());
    Receipt receipt;
    try {
      receipt = Receipt.decode(delivery.getReceipt().toByteArray());
    } catch (MalformedException e) {
      throw new BrokenChain(index, "it came without a receipt that parses", e);
    }
    if (!receipt.conversation().equals(id) || !receipt.isAuthentic(trust)) {
      throw new BrokenChain(index, "no relay node signed its receipt for this conversation");
    }
    return admit(receipt) ? receipt : null;
  }

  /** For an authentic receipt. False if its node is revoked. */
  public boolean admit(Receipt receipt) {
    if (revocations.isRevoked(receipt.node().id())) {
      relay.tryAnotherNode();
      return false;
    }
    listeners.tell(listener -> listener.onReceipt(receipt));
    return true;
  }

  /** For an authentic receipt at or before the head. False if it is for another chain. */
  public static boolean fits(ConversationState state, Receipt receipt) {
    View view = state.view();
    if (receipt.head().index() == view.head().index()) {
      return receipt.statement().equals(view.chain().statement());
    }
    Hash own = state.hashAt(receipt.head().index());
    return own == null || own.equals(receipt.head().hash());
  }

  /** Freezes the conversation if the receipt and the device's own prove a fork, now or soon. */
  public void seekEvidence(ConversationState state, Receipt other) {
    View view = state.view();
    Receipt own = view.receipt();
    if (own == null) {
      return;
    }
    long ownIndex = own.head().index();
    long otherIndex = other.head().index();
    Optional<PrefixProof> proof = Optional.empty();
    if (otherIndex < ownIndex && otherIndex >= view.origin().joined().size()) {
      proof =
          Optional.ofNullable(state.hashAt(otherIndex))
              .map(
                  hash ->
                      PrefixProof.of(
                          new Head(otherIndex, hash), own.head(), state.chain(own).tree()));
    }
    if (judge(own, other, proof) instanceof Comparison.Unresolved) {
      ConversationId id = state.id();
      requests.ask(
          id.shard(),
          EntryProof.request(id, Math.min(ownIndex, otherIndex), Math.max(ownIndex, otherIndex)),
          reply -> judge(own, other, EntryProof.first(id, reply).map(EntryProof::proof)));
    }
  }

  /** Freezes the conversation if the verdict is a fork. */
  public Comparison judge(Receipt own, Receipt other, Optional<PrefixProof> proof) {
    Comparison comparison = Comparison.of(own, other, proof);
    if (comparison instanceof Comparison.Forked(Evidence evidence)
        && evidence.flaw(trust, revocations::isRevoked).isEmpty()) {
      onFork.accept(evidence);
    }
    return comparison;
  }
}
