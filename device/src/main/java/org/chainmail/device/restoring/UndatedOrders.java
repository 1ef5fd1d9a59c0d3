package org.chainmail.device.restoring;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.FormerRulers;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.chain.RulingProofs;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.chain.WitnessedLosses;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Kind;

/**
 * Raises the alarm if a restored part was served erased, on an order that {@link FormerRulers}
 * voids.
 */
record UndatedOrders(DeviceStore store, OldChainExaminer examiner) {
  private static final String NOTE = "undated-order/";
  private static final String BEFORE_JOINING = "order-before-joining/";

  void check(ConversationState old) {
    View view = old.view();
    long before = view.access().erasedBefore();
    List<View> later =
        old.parts().line(old.id()).stream()
            .skip(1)
            .filter(_ -> before > 0)
            .map(store::view)
            .filter(Objects::nonNull)
            .toList();
    if (later.isEmpty()) {
      return;
    }
    FormerRulers former = FormerRulers.of(view, later, store);
    long index = former.users().isEmpty() ? 0 : furthestOrderIn(old);
    if (index == 0
        || old.entries(index, index).stream()
            .noneMatch(order -> former.users().contains(order.entry().sender().subject()))) {
      return;
    }
    if (!WitnessedLosses.of(old.id(), store).complete()) {
      examiner.examine(old.id(), old.id());
    }
    long oldest = view.origin().oldest();
    String note = NOTE + old.id() + "/" + index;
    long unchecked = store.note(note, Decoder::u64).orElse(before);
    if (index >= former.size() && oldest < unchecked) {
      store.putNote(note, new Encoder().u64(oldest).toBytes());
      firstErased(old, Math.max(oldest, rightlyErasedBefore(old, former)), unchecked)
          .ifPresent(
              erased ->
                  old.brokenLink(
                      new BrokenChain(
                          erased,
                          "it was erased on a former admin's order, which turned up only after a restore")));
    }
  }

  /**
   * 0 if it is not held. One who joined past it reads back to it before reaching what it erased.
   */
  private long furthestOrderIn(ConversationState old) {
    long verified = RulingProofs.furthestOrderIn(old.id(), store);
    long before = old.view().access().erasedBefore();
    Origin origin = old.view().origin();
    if (verified > 0 || origin.oldest() >= before) {
      return verified;
    }
    String note = BEFORE_JOINING + old.id();
    return store
        .note(note, Decoder::u64)
        .orElseGet(
            () -> {
              long found =
                  entries(old, before, origin.joined().size())
                      .filter(it -> it.entry().header().kind() == Kind.ERASE)
                      .filter(it -> new Control.Erase(before).equals(Seats.controlOf(it.entry())))
                      .mapToLong(StoredEntry::index)
                      .findFirst()
                      .orElse(0);
              store.putNote(note, new Encoder().u64(found).toBytes());
              return found;
            });
  }

  private long rightlyErasedBefore(ConversationState old, FormerRulers former) {
    return entries(old, old.view().origin().oldest(), old.view().head().index() + 1)
        .filter(
            it ->
                it.entry().header().kind() == Kind.ERASE
                    && !former.voids(it.index(), it.entry().sender().subject()))
        .mapToLong(
            it -> Seats.controlOf(it.entry()) instanceof Control.Erase order ? order.before() : 0)
        .reduce(LateErasures.before(old.id(), store), Math::max);
  }

  private static OptionalLong firstErased(ConversationState old, long from, long until) {
    return entries(old, from, until)
        .filter(it -> it.entry().isErased())
        .mapToLong(StoredEntry::index)
        .findFirst();
  }

  /** A page at a time. */
  private static Stream<StoredEntry> entries(ConversationState old, long from, long until) {
    return Stream.iterate(from, next -> next < until, next -> next + Gap.PAGE_ENTRIES)
        .flatMap(next -> old.entries(next, Math.min(until, next + Gap.PAGE_ENTRIES) - 1).stream());
  }
}
